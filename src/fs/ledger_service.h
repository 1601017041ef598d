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

  // Frees the orphans that no node references, and returns them and the reservation to the
  // bitmaps. Ignores the grace period after a node's failure.
  Task<> release_all_space();

  // Returns the available units of `kind` to the free queue.
  Task<> release_reservation(ChunkKind kind);

  // Waits until the orphan table and the free queue are empty.
  Task<> wait_until_empty();

 private:
  Task<> collect_orphan(size_t page_index, Orphan orphan);
  // Counts an orphan as referenced until `wait` ends.
  template <typename T>
  Task<> wait_as_referenced(Task<T> wait);
  Task<> grow_orphan_table();
  Task<> wait_for_grace_period();
  Task<> sweep_orphans();
  Task<> drain_free_queue();
  Task<> wait_for_drain();
  Task<> wait_for_orphans();

  Session& session_;
  Ledger& ledger_;
  Event is_urgent_;
  // Each step of an orphan towards being freed resets it.
  Instant next_orphan_wait_time_ = Instant::min();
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
