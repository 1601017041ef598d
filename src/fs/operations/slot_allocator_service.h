#pragma once

// The background work that turns a slot allocator's orphans and free queue back into free space. A
// node runs it for its own slot allocator, and for those of absent nodes.

#include <list>

#include "format/inode_pages.h"
#include "fs/operations/context.h"
#include "fs/operations/slot_allocator_loader.h"

namespace tandemfs {

class SlotAllocatorService {
 public:
  SlotAllocatorService(OperationContext& session, SlotAllocator& slot_allocator);

  // Finishes the truncations, frees the orphans that no node references, and returns their space
  // and the reservation to the bitmaps. It waits only briefly for references.
  Task<> release_all_space();
  // The same, but it waits for every orphan that is not open. Returns false if it has kept one for
  // a node that is rejoining. It must not wait for that node, which needs the space lock.
  Task<bool> release_space_for_shortage();
  // Returns the reservation and the free queue to the bitmaps.
  Task<> release_unused_space();

  // Returns the available units of `kind` to the free queue, unless read errors have filled that.
  Task<> release_reservation(ChunkKind kind);

  // Waits until the orphan table and the free queue are empty.
  Task<> wait_until_empty();

 private:
  // The progress of one collect_orphan.
  struct Collection {
    enum class State : uint8_t { kWaiting, kFreeing, kFailed };

    InodeId inode;
    uint64_t admission_hash = 0;  // InodeFields::creation_admission_hash, or 0 if it is unknown.
    State state = State::kWaiting;
    bool is_pinned = false;  // A node that is absent, but connected, may have the inode open.
    WaitQueue attempt_finished;
  };

  Task<> collect_orphan(uint64_t collection_id, size_t page_index, Orphan orphan);
  Task<> wait_until_unreferenced(Collection& collection);
  // Counts an orphan as referenced until `wait` ends.
  template <typename T>
  Task<> wait_as_referenced(Task<T> wait);
  Task<> grow_orphan_table();
  // Loads the linked orphans, starts their collections and moves them into the table.
  Task<> drain_linked_orphans();
  Task<Status> load_linked_orphans();
  // Whether orphans that are not loaded will be, without a change of any node's references.
  bool has_pending_unloaded_orphans() const;
  // Whether a node that has lost its locks may be about to restore its references.
  bool is_in_grace_period() const;
  // Whether no node has been admitted or expelled since the creation of the orphan's inode. Every
  // node that has it open then holds its lock, so no grace period applies to it.
  bool is_younger_than_admissions(const Collection& collection) const;
  // Waits for the end of that period, and then for each node that may have the orphan open.
  Task<> wait_for_absent_nodes(Collection& collection);
  // Returns after one read if the orphan is younger than the absence of the node.
  Task<> wait_for_connected_node(Collection& collection);
  // Returns early if space is short, or too many orphans wait already.
  Task<> wait_for_overdue_node(InodeId id);
  // Whether View::is_reclaim_paused is `reason`, and no grace period is in effect.
  bool is_reclaim_paused_for(uint8_t reason) const;
  // Has statfs count the orphan as free whenever no member references it. Never returns.
  Task<> report_retained_space(InodeId id);
  // Returns zeros if the inode is unreadable.
  Task<InodeFields> read_orphan(InodeId id);
  Task<> advance_restored_epoch();
  Task<> sweep_orphans();
  Task<> drain_free_queue();
  // Returns the count of the runs that stay in the free queue.
  Task<size_t> return_queued_runs();
  Task<> wait_for_drain();
  void begin_release();
  void end_release();
  // Waits until the orphan is found open or pinned, or an attempt to free it has finished. Returns
  // false, without waiting, if a grace period applies to it.
  Task<bool> wait_for_collection(uint64_t collection_id);
  Task<> wait_for_orphans();

  OperationContext& session_;
  SlotAllocator& slot_allocator_;
  std::map<uint64_t, Collection> collections_;  // By id.
  uint64_t last_collection_id_ = 0;
  // The calls of release_all_space and release_space_for_shortage in progress.
  size_t release_count_ = 0;
  size_t shortage_count_ = 0;  // Those of the latter.
  size_t retained_count_ = 0;  // The orphans that wait for an overdue node.
  Event is_urgent_;            // Set while release_count_ > 0.
  // The members of the view with this epoch have restored their references.
  uint32_t restored_epoch_ = 0;
  Event needs_restored_epoch_;
  WaitQueue grace_period_changed_;
  WaitQueue release_started_;
  // The calls of read_orphan. Only the first runs, which bounds the memory.
  std::list<WaitQueue> inode_readers_;
  // The entries of the orphan table whose transactions are running.
  size_t freeing_count_ = 0;
  // The orphans that no node references, by address, each waiting for the next sweep.
  std::map<uint64_t, WaitQueue> unreferenced_orphans_;
  Event has_unreferenced_orphans_;
  bool has_link_read_failed_ = false;  // The latest attempt.
  uint64_t next_link_ = 0;             // Of the orphan that was loaded last.
  uint64_t started_drain_count_ = 0;
  uint64_t finished_drain_count_ = 0;
  WaitQueue drain_finished_;
  WaitQueue growth_needed_;
  TaskScope scope_;
};

}  // namespace tandemfs
