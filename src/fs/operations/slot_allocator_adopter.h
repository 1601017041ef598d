#pragma once

#include <map>

#include "fs/operations/context.h"
#include "fs/operations/slot_allocator_service.h"

namespace tandemfs {

// Reclaims the reservations, free queues and orphans of absent nodes. The active node with the
// lowest id does so after the grace period, and any node does when it finds no free space.
class SlotAllocatorAdopter {
 public:
  explicit SlotAllocatorAdopter(OperationContext& session);

  // Returns when the space that absent nodes hold is in the bitmaps, except referenced orphans.
  // Returns false if an orphan was kept for a rejoining node, or another node has taken a slot
  // allocator.
  Task<bool> release_absent_space(bool is_shortage);

 private:
  struct Adoption {
    bool is_release_requested = false;
    bool is_shortage = false;  // Of the requested release.
    bool is_released = false;
    bool is_complete = true;
  };

  bool is_absent(uint32_t slot) const;
  Task<> watch_views();
  Task<> adopt_slot_allocator(uint32_t slot);
  Task<> drain_slot_allocator(uint32_t slot, SlotAllocator& slot_allocator);

  OperationContext& session_;
  std::map<uint32_t, Adoption> adoptions_;   // By slot.
  uint64_t interrupted_adoption_count_ = 0;  // Another node has requested their slot allocators.
  bool has_unreadable_slot_allocator_ = false;
  WaitQueue adoption_changed_;
  TaskScope scope_;
};

}  // namespace tandemfs
