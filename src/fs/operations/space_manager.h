#pragma once

// Keeps the session's reservation filled ahead of demand, so that transactions allocate without a
// lock or a round trip.
//
// ENOSPC must mean that the volume is full. Every node therefore holds the space lock shared while
// it has a reservation. A node that finds nothing in the bitmaps takes that lock exclusively, which
// makes the others return their reservations. It then asks each member, by a broadcast on the lock
// of its slot allocator, to free every orphan that is not open, and searches again. A node takes
// the space lock before it opens its journal, so a closed journal shows a member that it does not
// cover yet.

#include "fs/allocation/regions.h"
#include "fs/allocation/space_monitor.h"
#include "fs/operations/context.h"
#include "fs/operations/slot_allocator_adopter.h"

namespace tandemfs {

inline constexpr ResourceId kSpaceResource = make_resource(ResourceClass::kSpace, 0);

class SpaceManager {
 public:
  // `space_guard` holds kSpaceResource in kShared.
  SpaceManager(OperationContext& session, LockGuard space_guard);
  SpaceManager(const SpaceManager&) = delete;
  SpaceManager& operator=(const SpaceManager&) = delete;
  ~SpaceManager() { session_.release_space_for_shortage = nullptr; }

  // Stops reserving, and returns all space that the node holds.
  Task<> release_all_space();

 private:
  struct KindState {
    uint64_t target_unit_count = 0;  // Doubles while refills are frequent.
    RegionCandidate candidate;
    Instant refill_time;
    Instant search_time;        // Of the last search for contiguous space.
    Instant next_attempt_time;  // Of a refill that nobody waits for.
    bool is_idle = false;       // At the last maintain_kind.
  };

  Task<> manage_reservation(LockGuard guard);
  // Returns true if a request cannot be met from the bitmaps, and false once the space lock is
  // contended.
  Task<bool> serve_while_uncontended(const LockGuard& guard);
  // Serves the requests that started by `request_time`. Returns false if one has to wait for the
  // space of a node that is being recovered or is joining.
  Task<bool> serve_exclusively(Instant request_time);
  // Requires the space lock in kExclusive. Returns whether all unused space is in the bitmaps.
  Task<bool> release_space_of_all_slot_allocators();
  // Refills until `unit_count` units are available or the reservation can take no more. Returns
  // false if the bitmaps ran out, or have only the reserve for root and that may not be used.
  Task<Result<bool>> fill_reservation(ChunkKind kind, uint64_t unit_count, bool may_use_reserve);
  // Returns false if the bitmaps cannot meet the request, unless `is_all_space_released`. With the
  // exclusive `space_guard`, an ENOSPC also answers the nodes that are queued with an equal
  // request.
  Task<bool> serve_first_request(bool is_all_space_released,
                                 const LockGuard* space_guard = nullptr);
  // Claims have filled the reservation page, or the share of `kind` in it.
  Task<> make_room_in_reservation(ChunkKind kind);
  // Refills or releases one kind. Returns when it needs attention next.
  Task<Instant> maintain_kind(ChunkKind kind);
  bool may_need_maintenance(ChunkKind kind) const;
  void reset_targets();
  Task<> follow_quarantine();
  Task<> prefetch_inode_locks();

  OperationContext& session_;
  SlotAllocator& slot_allocator_;
  SlotAllocatorService service_;
  SlotAllocatorAdopter adopter_;
  SpaceMonitor monitor_{session_};
  PerKind<KindState> kinds_;
  TaskScope scope_;
};

}  // namespace tandemfs
