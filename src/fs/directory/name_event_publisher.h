#pragma once

// The writer's side of name_event_protocol.h, for one session.

#include <deque>
#include <map>

#include "fs/directory/name_event_protocol.h"
#include "fs/transaction/context.h"

namespace tandemfs {

class NameEventPublisher {
 public:
  // `deliver_locally` takes a batch, and returns whether this node is a subscriber.
  NameEventPublisher(TransactionContext& session, std::function<bool(ByteSpan)> deliver_locally)
      : session_(session), deliver_locally_(std::move(deliver_locally)) {}

  // Keeps the session reachable for announcements. Never returns.
  Task<> receive_announcements();
  Task<> handle_announcement(InodeId directory);

  // Directly follows the commit of the change. Never waits.
  void record_change(InodeId directory, std::string_view name, bool is_addition) {
    if (!directories_.empty()) {
      record_watched_change(directory, name, is_addition);
    }
  }

  // The same for the removal of `directory` itself. It counts as a loss, since each rescan checks
  // that the directory exists.
  void record_removal(InodeId directory);

 private:
  struct Batch {
    Bytes message = Bytes(sizeof(WatchMessageHeader));
    Instant start_time = get_time();
    uint64_t last_sequence = 0;  // Of the journal.
  };
  struct WatchedDirectory {
    std::deque<Batch> batches;
    bool has_loss = false;
    uint64_t announcement_count = 0;
    uint64_t taken_batch_count = 0;
    uint64_t delivered_batch_count = 0;
    WaitQueue state_changed;
  };

  void record_watched_change(InodeId directory, std::string_view name, bool is_addition);
  Task<> publish_changes(InodeId id, std::shared_ptr<WatchedDirectory> directory);
  // Returns whether the batch has had a subscriber.
  Task<bool> publish_batch(InodeId id, WatchedDirectory& directory);

  TransactionContext& session_;
  std::function<bool(ByteSpan)> deliver_locally_;
  std::map<InodeId, std::shared_ptr<WatchedDirectory>> directories_;
};

}  // namespace tandemfs
