#pragma once

// The file locks of one shard on its lock server.
//
// Invariants:
// - No two owners hold conflicting ranges.
// - The record of an owner is at least as strong as what its node believes: a request only raises
//   it, and a node lowers its own record before it sends kRetain. A report can therefore replace
//   the record whichever messages were lost.
// - No request is answered while a node that may hold locks from an earlier epoch has neither
//   reported nor been recovered.
//
// As on Linux, a request conflicts only with held locks. Waiters are served in arrival order.

#include <bitset>
#include <functional>
#include <list>

#include "lock/range_set.h"

namespace tandemfs {

class ServerFileLocks {
 public:
  using Slots = std::bitset<kMaxNodeCount>;
  using ReplySender = std::function<void(uint32_t slot, const FileLockMessage&)>;

  explicit ServerFileLocks(ReplySender send_reply) : send_reply_(std::move(send_reply)) {}

  // Fails with EPROTO for a server's operation, and for a node that exceeds its limits.
  Status handle_message(uint32_t slot, const FileLockMessage& message, bool is_shard_open);

  // These three answer no request until process_all_requests.
  void replace_holds(uint32_t slot, std::span<const FileLockMessage> holds);
  void drop_holds(const Slots& slots);
  void drop_requests(const Slots& slots);
  // Requires an open shard.
  void process_all_requests();

 private:
  using OwnerId = std::pair<uint32_t, uint64_t>;  // Slot and owner.

  struct Holder {
    RangeSet ranges;
    uint32_t process_id = 0;
    Instant close_deadline = Instant::min();
  };
  struct Request {
    uint32_t slot = 0;
    FileLockMessage message;
    bool is_blocked = false;

    OwnerId get_owner() const { return {slot, message.lock.owner}; }
  };
  struct File {
    std::map<OwnerId, Holder> holders;  // None is empty.
    std::list<Request> requests;
  };

  static std::optional<RangeSet::Segment> find_conflict(const Request& request, OwnerId owner,
                                                        const Holder& holder);
  static bool closes_cycle(const File& file, const Request& request);

  void change_ranges(File& file, uint32_t slot, const FileLock& lock,
                     void (RangeSet::*change)(ByteRange, FileLockType));
  void erase_requests(File& file, const std::function<bool(Request&)>& predicate);
  // Returns false if the request must go on waiting.
  bool answer_request(File& file, Request& request);
  void erase_idle_files();

  ReplySender send_reply_;
  std::map<FileLockKey, File> files_;
  // The ranges and requests of each slot that has had any.
  std::map<uint32_t, size_t> item_counts_;
};

}  // namespace tandemfs
