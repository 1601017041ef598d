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
// - The locks of an absent node stay held until NodeEntry::retains_file_locks is 0, and are then
//   *expired*. They block nobody, and the first answer that contradicts one erases its owner. An
//   owner that is still recorded, as held or as expired, has therefore held its locks throughout,
//   as far as anybody can tell, and kReclaim restores them.
// - Expired locks of the previous epoch are adopted only for a file that this epoch has neither
//   granted, nor found free, nor had reported as held.
// - A record from kPropose covers only the time since then. Its node must verify the time before.
// - A deadlock is reported only after the nodes of all its owners have answered a probe that
//   followed its last request. The record may lag behind an interrupted wait or a close.
//
// As on Linux, a request conflicts only with held locks. Waiters are served in arrival order.
//
// Users choose the number of holders and waiters, and the server's thread also renews leases. No
// step therefore compares every request with every holder, and deadlock searches run one at a time.

#include <bitset>
#include <functional>
#include <list>
#include <set>

#include "lock/range_set.h"
#include "lock/segment_index.h"
#include "runtime/task_scope.h"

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

  // These four answer no request until process_all_requests.
  void replace_holds(uint32_t slot, std::span<const FileLockMessage> holds);
  // No request waits any longer for a report or a kConfirmHold from `slots`.
  void record_absence(const Slots& slots);
  void expire_holds(const Slots& slots);
  void drop_requests(const Slots& slots);
  void process_all_requests();

  // Returns the ranges of each owner. Those of an active node count as expired on the next server
  // until the node reports there, because it may already be paused or cut off.
  std::vector<std::vector<ExpiredHold>> list_holds();
  void adopt_expired_holds(std::span<const ExpiredHold> holds);

 private:
  using OwnerId = SegmentIndex::OwnerId;

  struct Holder {
    RangeSet ranges;
    uint32_t process_id = 0;
    bool has_announced_close = false;
    // The last Request::sequence before the latest kProbe, and before the latest confirmed one.
    uint64_t probed_sequence = 0;
    uint64_t confirmed_sequence = 0;
  };
  enum class RequestState : uint8_t {
    kNew,
    kAwaitingDeadlockSearch,
    kAwaitingConfirmation,
    kBlocked
  };
  struct Request {
    uint32_t slot = 0;
    FileLockMessage message;
    Instant arrival_time;
    uint64_t sequence = 0;
    RequestState state = RequestState::kNew;
    // For kAwaitingConfirmation: whose kConfirmHold repeats the search, and its least sequence.
    OwnerId probed_owner{};
    uint64_t cycle_sequence = 0;

    OwnerId get_owner() const { return {slot, message.lock.owner}; }
  };
  struct Conflict {
    OwnerId owner;
    RangeSet::Segment segment;
  };
  using HolderChange = std::function<void(Holder&)>;

  // The holders of one file.
  class HolderTable {
   public:
    bool empty() const { return holders_.empty(); }
    bool contains(OwnerId owner) const { return holders_.contains(owner); }
    Holder& get_holder(OwnerId owner) { return holders_.at(owner); }
    // `change` may alter only the bytes of `range`. A holder without ranges is not kept.
    void change_holder(OwnerId owner, ByteRange range, const HolderChange& change);
    Holder take_holder(OwnerId owner);
    std::vector<OwnerId> list_owners(const Slots& slots) const;
    std::optional<Conflict> find_conflict(const Request& request) const;
    // Whether a segment of `owner` excludes `lock`.
    bool has_conflict(OwnerId owner, const FileLock& lock) const;
    // As SegmentIndex::visit_new_overlaps, for the segments of any owner that exclude `lock`.
    void visit_new_conflicts(const FileLock& lock, uint64_t search_id,
                             const SegmentIndex::Visitor& visitor) const;

   private:
    std::map<OwnerId, Holder> holders_;
    std::map<FileLockType, SegmentIndex, std::greater<>> indexes_;
  };
  struct File {
    HolderTable holders;
    HolderTable expired_holders;
    std::list<Request> requests;  // By arrival time.

    bool is_idle() const { return holders.empty() && expired_holders.empty() && requests.empty(); }
  };

  static constexpr size_t kKeyHashCount = size_t{1} << 16;

  static size_t hash_key(FileLockKey key) {
    return hash_resource(key.inode_number) / kShardCount % kKeyHashCount;
  }
  static void raise_expired_lock(File& file, uint32_t slot, const FileLock& lock);
  static void erase_expired_conflicts(File& file, const Request& request);

  bool is_open() const;
  void change_holder(File& file, OwnerId owner, ByteRange range, const HolderChange& change);
  void block_request(Request& request);
  Task<> search_for_deadlocks();
  // Returns false if no request of the file awaits a search.
  bool search_next_request(FileLockKey key);
  const std::set<FileLockKey>& list_contended_files();
  // Returns the blocked requests that can be in a cycle with a request for `key`, by owner.
  std::multimap<OwnerId, const Request*> list_blocked_requests(FileLockKey key);
  std::vector<const Request*> find_cycle(const Request& request);
  // Whether the nodes have confirmed `cycle`. If not, asks them, and `request` awaits the answer.
  bool verify_cycle(std::span<const Request* const> cycle, Request& request);
  void schedule_search(Request& request);
  // Applies to the requests in state kAwaitingConfirmation that satisfy `predicate`.
  void repeat_searches(const std::function<bool(const Request&)>& predicate);
  void raise_lock(File& file, uint32_t slot, const FileLock& lock);
  void answer_reclaim(File& file, const Request& request);
  void confirm_hold(File& file, const Request& confirmation);
  // Whether `owner` is known to have held its locks after request `sequence`. If not, asks its
  // node.
  bool verify_hold(FileLockKey key, OwnerId owner, uint64_t sequence);
  void erase_requests(File& file, const std::function<bool(Request&)>& predicate);
  // Returns false if the request must go on waiting.
  bool answer_request(File& file, Request& request);
  void erase_idle_files();

  ReplySender send_reply_;
  Slots unreported_nodes_;
  Slots absent_nodes_;  // Until their next report.
  std::map<FileLockKey, File> files_;
  // The ranges and requests of each slot that has had any.
  std::map<uint32_t, size_t> item_counts_;
  // Includes each file with a request that awaits a search. search_for_deadlocks runs unless empty.
  std::set<FileLockKey> unsearched_files_;
  // Includes each key that has a request in a state other than kNew.
  std::set<FileLockKey> contended_files_;
  // The number of keys under which each owner holds locks. None is 0.
  std::map<OwnerId, size_t> held_file_counts_;
  // By hash_key: the files that have been granted, found free or reported as held.
  std::bitset<kKeyHashCount> used_keys_;
  uint64_t last_sequence_ = 0;
  uint64_t last_search_id_ = 0;
  TaskScope search_scope_;
};

}  // namespace tandemfs
