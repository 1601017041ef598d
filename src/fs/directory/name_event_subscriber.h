#pragma once

// The watcher's side of name_event_protocol.h, for one session.

#include <boost/unordered/unordered_flat_map.hpp>

#include "fs/directory/name_event_publisher.h"
#include "fs/directory/name_event_queue.h"

namespace tandemfs {

class NameEventSubscriber {
 public:
  NameEventSubscriber(TransactionContext& session, NameEventPublisher& publisher)
      : session_(session), publisher_(publisher) {}

  // Fills `queue` until it is cancelled or fails. ENOENT means that `directory` has been removed.
  Task<Status> run_watch(InodeId directory, NameEventQueue& queue);
  // Implements LockOwner::handle_broadcast_message.
  Task<bool> handle_message(ResourceId resource, Bytes message);
  // Returns whether the batch's directory is watched.
  bool handle_batch(ByteSpan message);

 private:
  struct Watch {
    NameEventQueue& queue;
    Event needs_announcement;
  };
  struct LatestChange {
    uint64_t version = 0;
    NameEvent::Kind kind{};
  };
  using ChangesByName = boost::unordered_flat_map<uint64_t, LatestChange>;  // By the name's hash.
  struct Subscription {
    void deliver_change(std::string_view name, LatestChange change);
    void request_announcements();

    std::vector<Watch*> watches;
    std::map<uint16_t, uint64_t> last_batch_ids;  // By the sender's slot.
    // A change moves to older_changes, and is then forgotten, each after kEventOrderWindow or more.
    ChangesByName recent_changes;
    ChangesByName older_changes;
    Instant rotation_time = get_time();
    uint64_t hash_seed = generate_random();
  };

  Task<> follow_admissions(Watch& watch) const;

  TransactionContext& session_;
  NameEventPublisher& publisher_;
  std::map<InodeId, Subscription> subscriptions_;
};

}  // namespace tandemfs
