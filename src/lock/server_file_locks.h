#pragma once

// The file locks of one shard on its lock server.
//
// Invariants:
// - No two owners hold conflicting ranges.
// - The record of an owner is at least as strong as what its node believes: a request only raises
//   it, and a node lowers its own record before it sends kRetain. A report can therefore replace
//   the record whichever messages were lost.
// - No request but kReclaim is answered while a node that may hold locks from an earlier epoch or
//   boot has neither reported nor become absent.
// - The locks of a node that has become absent are *expired*. They block nobody, and the first
//   answer that contradicts one erases its owner. An owner that is still recorded has therefore
//   held its locks throughout, as far as anybody can tell, and kReclaim restores them.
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

  // `unreported_nodes` are the slots that may hold locks from an earlier epoch or boot.
  ServerFileLocks(ReplySender send_reply, const Slots& unreported_nodes)
      : send_reply_(std::move(send_reply)), unreported_nodes_(unreported_nodes) {}

  // Fails with EPROTO for a server's operation, and for a node that exceeds its limits.
  Status handle_message(uint32_t slot, const FileLockMessage& message);

  // The holds of `slots` stay until expire_holds, or until they expire at the slot's next report.
  void end_admissions(const Slots& slots) { readmitted_nodes_ |= slots; }

  // These three answer no request until process_all_requests.
  void replace_holds(uint32_t slot, std::span<const FileLockMessage> holds);
  void expire_holds(const Slots& slots);
  void drop_requests(const Slots& slots);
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
  // The holders of one file. A shared request examines only those that have an exclusive range.
  class HolderTable {
   public:
    // Returns false to end the search.
    using ConflictVisitor = std::function<bool(OwnerId, const Holder&, RangeSet::Segment)>;

    bool empty() const { return shared_holders_.empty() && exclusive_holders_.empty(); }
    bool contains(OwnerId owner) const {
      return shared_holders_.contains(owner) || exclusive_holders_.contains(owner);
    }
    // Returns a holder without ranges if `owner` has none, and put_holder ignores such a holder.
    Holder take_holder(OwnerId owner);
    void put_holder(OwnerId owner, Holder holder);
    std::vector<OwnerId> list_owners(const Slots& slots) const;
    void visit_conflicts(const Request& request, const ConflictVisitor& visitor) const;

   private:
    std::map<OwnerId, Holder> shared_holders_;
    std::map<OwnerId, Holder> exclusive_holders_;
  };
  struct File {
    HolderTable holders;
    HolderTable expired_holders;  // Only those of each slot's latest admission that has ended.
    std::list<Request> requests;

    bool is_idle() const { return holders.empty() && expired_holders.empty() && requests.empty(); }
  };

  static bool closes_cycle(const File& file, const Request& request);
  static void erase_expired_conflicts(File& file, const Request& request);

  bool is_open() const;
  void change_holder(File& file, OwnerId owner, const std::function<void(Holder&)>& change);
  void raise_lock(File& file, uint32_t slot, const FileLock& lock);
  void answer_reclaim(File& file, const Request& request);
  void erase_requests(File& file, const std::function<bool(Request&)>& predicate);
  // Returns false if the request must go on waiting.
  bool answer_request(File& file, Request& request);
  void erase_idle_files();

  ReplySender send_reply_;
  Slots unreported_nodes_;
  Slots readmitted_nodes_;  // Their next report is the first of a new admission.
  std::map<FileLockKey, File> files_;
  // The ranges and requests of each slot that has had any.
  std::map<uint32_t, size_t> item_counts_;
};

}  // namespace tandemfs
