#pragma once

// The change summaries of one shard. A query is answered by a round that starts after it: the
// server probes every holder of the lock, and each sends its unreported changes or releases.
//
// Invariant: while a summary's gap_id stays the same, each change of its period is either in it or
// unreported on a node that the server records as a holder, unless it preceded the gap.

#include <map>

#include "lock/change_summary.h"
#include "lock/shard_callbacks.h"
#include "runtime/task_scope.h"

namespace tandemfs {

class ServerChangeSummaries {
 public:
  // Beyond this, the least recently used summary without a query is dropped, which causes a gap.
  static constexpr size_t kMaxSummaryCount = 1024;

  // `list_holders` returns the holders in kShared or kExclusive.
  ServerChangeSummaries(uint32_t shard_epoch, HolderFunction list_holders, SendFunction send_frame);

  // Handles kPeriodStart, kChanges or kSummaryQuery.
  void handle_frame(uint32_t slot, const ResourceFrame& frame);
  // The node has released `resource`, after sending all its changes.
  void handle_release(uint32_t slot, ResourceId resource);
  // Call it before the holds of `slots` are erased: their changes may have been lost.
  void record_gaps(const NodeSet& slots);
  void drop_queries(const NodeSet& slots);
  void notify_shard_open() { shard_opened_.notify_all(); }

 private:
  using QueryIdsBySlot = std::map<uint32_t, uint64_t>;

  struct Entry : ListHook {
    ResourceId resource = 0;
    CollectedChanges changes;
    Instant last_change_time;
    bool is_collecting = false;     // run_rounds is using the entry.
    QueryIdsBySlot round_queries;   // Those that the current round answers.
    QueryIdsBySlot queued_queries;  // Those that arrived after its start.
    Instant round_start_time;
    uint64_t probe_id = 0;  // Of the current round; 0 if it must be repeated.
    NodeSet probed_nodes;   // Those that have not answered it.
    WaitQueue round_finished;
  };

  uint64_t generate_id() { return ++last_id_; }
  Entry& find_or_create_entry(ResourceId resource);
  static void record_answer(Entry& entry, uint32_t slot);
  void handle_changes(uint32_t slot, const ResourceFrame& frame);
  Task<NodeSet> wait_for_holders(ResourceId resource);
  Task<> run_rounds(Entry& entry);
  void send_probes(Entry& entry, const NodeSet& holders);
  void answer_queries(Entry& entry);

  // Ids start with the shard epoch, so none repeats after a change of the shard's owner.
  uint64_t last_id_;
  HolderFunction list_holders_;
  SendFunction send_frame_;
  IntrusiveList<Entry> lru_list_;  // Least recently used first.
  std::map<ResourceId, Entry> entries_;
  WaitQueue shard_opened_;
  TaskScope tasks_;
};

}  // namespace tandemfs
