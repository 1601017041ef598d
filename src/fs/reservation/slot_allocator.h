#pragma once

// A slot's reservation, free queue and orphan table, held in memory by the node that has the
// slot's slot allocator lock. Transactions change it only at their commit, so they need no further
// lock.
//
// A reserved unit is available, or claimed by a transaction in progress. The reservation page
// lists both, so a crash returns the claims of unfinished transactions.

#include <array>
#include <functional>
#include <map>

#include "base/result.h"
#include "format/space_pages.h"
#include "format/superblock.h"
#include "fs/reservation/orphan_table.h"
#include "fs/resource.h"
#include "runtime/wait.h"

namespace tandemfs {

inline constexpr std::array kUnitKinds = {ChunkKind::kInodes, ChunkKind::kPages, ChunkKind::kData};

// A longer write continues when the reservation is too fragmented for one transaction.
inline constexpr uint64_t kMaxAtomicWriteBytes = 256 * kKibibyte;

// One value for each of kUnitKinds.
template <typename T>
struct PerKind {
  std::array<T, kUnitKinds.size()> values{};

  T& operator[](ChunkKind kind) { return values[static_cast<size_t>(kind) - 1]; }
  const T& operator[](ChunkKind kind) const { return values[static_cast<size_t>(kind) - 1]; }
};

struct Claim {
  Run run;
  uint32_t used_unit_count = 0;  // From the start of the run.
};

// What one transaction does to the slot allocator, apart from using its claims.
struct SlotAllocatorChanges {
  std::vector<Run> reserved;  // Taken from the bitmaps.
  std::vector<Run> freed;
  std::vector<Run> returned;  // Runs of begin_drain that the bitmaps have taken back.
  std::optional<Orphan> added_orphan;
  uint64_t orphan_admission_hash = 0;     // Its InodeFields::creation_admission_hash, or 0.
  bool is_added_orphan_staged = false;    // See SlotAllocator::find_staged_orphan.
  std::optional<uint64_t> orphan_link;    // If it is a linked one: InodeFields::get_orphan_link.
  bool is_added_orphan_unloaded = false;  // A linked one for which no collection starts.
  bool moves_linked_orphans = false;      // Any other change does so too.
  std::optional<std::pair<size_t, Orphan>> removed_orphan;  // With its page index.
  std::optional<uint64_t> added_overflow_address;  // Of a new overflow page of the orphan table.

  bool empty() const {
    return reserved.empty() && freed.empty() && returned.empty() && !added_orphan &&
           !removed_orphan && !added_overflow_address && !moves_linked_orphans;
  }
};

// A transaction's wait for units. The reservation manager completes it.
struct ClaimRequest : ListHook {
  ChunkKind kind = ChunkKind::kFree;
  uint64_t unit_count = 0;
  std::vector<Claim>* claims = nullptr;  // Receives at most unit_count units.
  Instant start_time;
  bool may_use_reserve = true;
  Status status;
  Event completed;
};

class SlotAllocator {
 public:
  // The most runs that one transaction may free. An atomic write may replace 65 extents.
  static constexpr size_t kMaxFreedRunCount = 84;
  // The most runs of pages in the reservation, apart from the claims of the first request.
  static constexpr size_t kMaxPageRunCount = 32;

  SlotAllocator(const Superblock& superblock, uint32_t slot, const ReservationPage& reservation,
                const FreeQueuePage& free_queue, OrphanTable orphan_table);

  static ResourceId get_resource(const Superblock& superblock, uint32_t slot) {
    return make_resource(ResourceClass::kSlotAllocator,
                         superblock.get_journal_header_address(slot));
  }
  ResourceId get_resource() const { return get_resource(superblock_, slot_); }

  bool empty() const {
    return count_reservation_runs() + get_queued_run_count() + get_orphan_count() == 0 &&
           !orphans.has_overflow_pages() && orphans.get_linked_orphan_address() == 0;
  }

  const std::vector<Run>& get_available_runs(ChunkKind kind) const { return available_[kind]; }
  uint64_t get_available_unit_count(ChunkKind kind) const;
  // How many more runs of `kind` the reservation page may take.
  size_t get_run_capacity(ChunkKind kind) const;
  bool has_reservation_capacity(size_t run_count) const {
    return count_reservation_runs() + run_count <= ReservationPage::kCapacity;
  }

  // Claims the lowest available units, at most `unit_count` unless a run cannot be divided.
  void claim_units(ChunkKind kind, uint64_t unit_count, std::vector<Claim>& claims);
  // Makes the unused part of each claim available again, and clears `claims`.
  void release_claims(std::vector<Claim>& claims);
  // Whether the available units meet `request`, or suffice with its claims for an atomic write.
  bool can_serve_request(const ClaimRequest& request) const;
  // Releases what the requests after the first have claimed so far. They claim it again later.
  void release_claims_of_later_requests();

  bool has_free_queue_capacity(size_t run_count) const;
  size_t get_queued_run_count() const { return queued_.size() + draining_.size(); }
  // Returns the queued runs, in address order. Later frees do not merge with them.
  std::vector<Run> begin_drain();
  // The runs of begin_drain that have not been returned.
  const std::vector<Run>& get_draining_runs() const { return draining_; }

  size_t get_orphan_count() const { return orphans.size(); }
  // Whether the table has an entry for an open file.
  bool has_unreserved_orphan_entry() const { return orphans.size() < count_unreserved_entries(); }
  // Whether referenced orphans alone leave no such entry.
  bool is_orphan_table_pinned() const {
    return orphans.referenced_count >= count_unreserved_entries();
  }
  // The last entry is for truncations, so that referenced inodes cannot block them.
  bool has_orphan_capacity(bool is_truncation) const {
    return orphans.size() + (is_truncation ? 0 : 1) < orphans.get_capacity();
  }

  // A staged orphan is a file that is about to get its first name. on_orphan_added is called for it
  // only if it is abandoned. Returns the index of its page.
  std::optional<size_t> find_staged_orphan(InodeId id) const;
  // Ignores an inode that is not staged.
  void abandon_staged_orphan(InodeId id);

  // Applies a transaction, which has checked the capacities, and emits the changed pages. An empty
  // `image_buffer` with some capacity saves an allocation.
  void apply_changes(std::vector<Claim>& claims, const SlotAllocatorChanges& changes,
                     const PageWriter& write_page, Bytes image_buffer = {});

  OrphanTable orphans;
  std::function<void(size_t page_index, Orphan, uint64_t admission_hash)> on_orphan_added;
  IntrusiveList<ClaimRequest> claim_requests;
  // The available units may be of the reserve for root, so other users must make a request.
  bool has_reserve_units = false;
  // When each kind was last claimed.
  PerKind<Instant> claim_times;
  // The runs that the last drain failed to return; 0 during a drain.
  size_t unreturned_run_count = 0;
  // Transactions that wait for room in the free queue.
  WaitQueue free_queue_waiters;
  // The start and end of a range in which every reserved block has space under a sparse image. A
  // free block may be discarded, so each new reservation empties it.
  std::pair<uint64_t, uint64_t> backed_range;

  WaitQueue reservation_changed;
  WaitQueue free_queue_changed;
  WaitQueue orphan_removed;  // Or the orphan table has grown.
  WaitQueue orphan_linked;

 private:
  size_t count_unreserved_entries() const;
  size_t count_reservation_runs() const;
  Bytes encode_reservation(Bytes image) const;
  Bytes encode_free_queue() const;

  const Superblock& superblock_;
  uint32_t slot_;
  PerKind<std::vector<Run>> available_;  // Sorted by address.
  std::vector<Run> claimed_;
  std::vector<Run> queued_;  // Sorted by address.
  std::vector<Run> draining_;
  std::map<InodeId, size_t> staged_orphans_;
};

}  // namespace tandemfs
