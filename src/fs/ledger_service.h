#pragma once

// The background work that turns a ledger's orphans and free queue back into free space. A node
// runs it for its own ledger, and for those of absent nodes.

#include "fs/session.h"

namespace tandemfs {

// Reads the ledger of `slot`. The caller holds the ledger's lock exclusively, and keeps it for the
// lifetime of the Ledger.
Task<Result<std::unique_ptr<Ledger>>> load_ledger(Session& session, uint32_t slot);

class LedgerService {
 public:
  LedgerService(Session& session, Ledger& ledger);

  // Finishes the truncations, frees the orphans that no node references, and returns their space
  // and the reservation to the bitmaps. `is_shortage` ends the grace period after a node's failure.
  Task<> release_all_space(bool is_shortage);

  // Returns the available units of `kind` to the free queue, unless read errors have filled that.
  Task<> release_reservation(ChunkKind kind);

  // Waits until the orphan table and the free queue are empty.
  Task<> wait_until_empty();

 private:
  Task<> collect_orphan(size_t page_index, Orphan orphan);
  Task<> wait_until_unreferenced(InodeId id);
  // Counts an orphan as referenced until `wait` ends.
  template <typename T>
  Task<> wait_as_referenced(Task<T> wait);
  Task<> grow_orphan_table();
  // The period lasts until the nodes that have rejoined within it have restored their references.
  Task<> wait_for_grace_period();
  Task<> advance_restored_epoch();
  Task<> sweep_orphans();
  Task<> drain_free_queue();
  // Returns the count of the runs that stay in the free queue.
  Task<size_t> return_queued_runs();
  Task<> wait_for_drain();
  // False also if there are too many to ask about.
  Task<bool> are_all_orphans_open();
  Task<> wait_for_orphans();

  Session& session_;
  Ledger& ledger_;
  Event is_urgent_;
  bool is_shortage_ = false;
  // The members of the view with this epoch have restored their references.
  uint32_t restored_epoch_ = 0;
  Event needs_restored_epoch_;
  WaitQueue grace_period_changed_;
  WaitQueue release_started_;
  // The entries of the orphan table whose transactions are running.
  size_t freeing_count_ = 0;
  // The orphans that no node references, by address, each waiting for the next sweep.
  std::map<uint64_t, WaitQueue> unreferenced_orphans_;
  Event has_unreferenced_orphans_;
  uint64_t started_drain_count_ = 0;
  uint64_t finished_drain_count_ = 0;
  WaitQueue drain_finished_;
  WaitQueue growth_needed_;
  TaskScope scope_;
};

}  // namespace tandemfs
