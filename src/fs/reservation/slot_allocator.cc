#include "fs/reservation/slot_allocator.h"

#include <algorithm>
#include <numeric>

namespace tandemfs {
namespace {

// The shares of the reservation page. The remainder holds the runs that claims divide.
constexpr PerKind<size_t> kMaxRunCounts = {{48, SlotAllocator::kMaxPageRunCount, 128}};

// The entries of an orphan table that cannot grow which open files may not take. The removal of
// closed files can then still free space.
constexpr size_t kClosedOrphanEntryCount = 16;

// The blocks that an atomic write can touch. They fit in the share even as one run each.
constexpr uint64_t kAtomicWriteUnitCount = kMaxAtomicWriteBytes / kBlockBytes + 1;
static_assert(kAtomicWriteUnitCount <= kMaxRunCounts.values.back());

// Inserts `run` in address order and merges it with its neighbors of the same kind. Runs of
// different chunks are never adjacent, because a chunk starts with its header.
void insert_run(std::vector<Run>& runs, Run run) {
  auto next = std::ranges::lower_bound(runs, run.address, {}, &Run::address);
  if (next != runs.end() && next->address == run.get_end() && next->kind == run.kind) {
    run.unit_count += next->unit_count;
    next = runs.erase(next);
  }
  if (next != runs.begin() && std::prev(next)->get_end() == run.address &&
      std::prev(next)->kind == run.kind) {
    std::prev(next)->unit_count += run.unit_count;
  } else {
    runs.insert(next, run);
  }
}

void erase_run(std::vector<Run>& runs, const Run& run) {
  const auto found = std::ranges::find(runs, run.address, &Run::address);
  CHECK(found != runs.end());
  runs.erase(found);
}

// Removes the first `unit_count` units from `run` and returns them.
Run split_run(Run& run, uint32_t unit_count) {
  const Run head{run.address, unit_count, run.kind};
  run.address = head.get_end();
  run.unit_count -= unit_count;
  return head;
}

// What the transaction of `request` already holds of the requested kind.
uint64_t count_claimed_units(const ClaimRequest& request) {
  uint64_t unit_count = 0;
  for (const Claim& claim : *request.claims) {
    unit_count += claim.run.kind == request.kind ? claim.run.unit_count : 0;
  }
  return unit_count;
}

}  // namespace

SlotAllocator::SlotAllocator(const Superblock& superblock, uint32_t slot,
                             const ReservationPage& reservation, const FreeQueuePage& free_queue,
                             OrphanTable orphan_table)
    : orphans(std::move(orphan_table)), superblock_(superblock), slot_(slot) {
  for (const Run& run : reservation.items) {
    insert_run(available_[run.kind], run);
  }
  for (const Run& run : free_queue.items) {
    insert_run(queued_, run);
  }
}

uint64_t SlotAllocator::get_available_unit_count(ChunkKind kind) const {
  return std::accumulate(available_[kind].begin(), available_[kind].end(), uint64_t{0},
                         [](uint64_t sum, const Run& run) { return sum + run.unit_count; });
}

size_t SlotAllocator::count_unreserved_entries() const {
  return orphans.get_capacity() - std::min(orphans.get_capacity(), kClosedOrphanEntryCount);
}

size_t SlotAllocator::count_reservation_runs() const {
  size_t run_count = claimed_.size();
  for (const auto& runs : available_.values) {
    run_count += runs.size();
  }
  return run_count;
}

size_t SlotAllocator::get_run_capacity(ChunkKind kind) const {
  size_t run_count = available_[kind].size() + std::ranges::count(claimed_, kind, &Run::kind);
  // Only data can be claimed short. A transaction must not wait for its own claims of metadata.
  if (kind != ChunkKind::kData && !claim_requests.empty() && claim_requests.front().kind == kind) {
    run_count -= std::ranges::count(*claim_requests.front().claims, kind,
                                    [](const Claim& claim) { return claim.run.kind; });
  }
  return std::min(kMaxRunCounts[kind] - std::min(run_count, kMaxRunCounts[kind]),
                  ReservationPage::kCapacity - count_reservation_runs());
}

void SlotAllocator::claim_units(ChunkKind kind, uint64_t unit_count, std::vector<Claim>& claims) {
  std::vector<Run>& runs = available_[kind];
  while (unit_count > 0 && !runs.empty()) {
    Run run = runs.front();
    if (unit_count < run.unit_count && has_reservation_capacity(1)) {
      run = split_run(runs.front(), static_cast<uint32_t>(unit_count));
    } else {
      runs.erase(runs.begin());
    }
    unit_count -= std::min<uint64_t>(unit_count, run.unit_count);
    claimed_.push_back(run);
    claims.push_back({run});
  }
  claim_times[kind] = get_time();
  reservation_changed.notify_all();
}

void SlotAllocator::release_claims(std::vector<Claim>& claims) {
  for (Claim& claim : claims) {
    erase_run(claimed_, claim.run);
    split_run(claim.run, claim.used_unit_count);
    if (claim.run.unit_count > 0) {
      insert_run(available_[claim.run.kind], claim.run);
    }
  }
  if (!claims.empty()) {
    reservation_changed.notify_all();
  }
  claims.clear();
}

bool SlotAllocator::can_serve_request(const ClaimRequest& request) const {
  const uint64_t available_count = get_available_unit_count(request.kind);
  if (request.kind != ChunkKind::kData) {
    return available_count > 0;
  }
  return available_count >= request.unit_count ||
         available_count + count_claimed_units(request) >= kAtomicWriteUnitCount;
}

void SlotAllocator::release_claims_of_later_requests() {
  for (ClaimRequest& request : claim_requests) {
    if (&request == &claim_requests.front()) {
      continue;
    }
    request.unit_count += count_claimed_units(request);
    release_claims(*request.claims);
  }
}

bool SlotAllocator::has_free_queue_capacity(size_t run_count) const {
  return get_queued_run_count() + run_count <= FreeQueuePage::kCapacity;
}

std::vector<Run> SlotAllocator::begin_drain() {
  draining_.insert(draining_.end(), queued_.begin(), queued_.end());
  queued_.clear();
  std::ranges::sort(draining_, {}, &Run::address);
  return draining_;
}

Bytes SlotAllocator::encode_reservation(Bytes image) const {
  CHECK(has_reservation_capacity(0));
  append_struct(image, PageHeader{.type = ReservationPage::kType});
  append_struct(image, ReservationPage::Fields{orphans.get_slot_page_count()});
  const auto append_runs = [&](std::span<const Run> runs) {
    append_bytes(image, {reinterpret_cast<const uint8_t*>(runs.data()), runs.size_bytes()});
  };
  append_runs(claimed_);
  std::ranges::for_each(available_.values, append_runs);
  return image;
}

Bytes SlotAllocator::encode_free_queue() const {
  FreeQueuePage page{{orphans.get_linked_orphan_address()}, queued_};
  page.items.insert(page.items.end(), draining_.begin(), draining_.end());
  return page.encode();
}

std::optional<size_t> SlotAllocator::find_staged_orphan(InodeId id) const {
  const auto found = staged_orphans_.find(id);
  return found != staged_orphans_.end() ? std::optional(found->second) : std::nullopt;
}

void SlotAllocator::abandon_staged_orphan(InodeId id) {
  if (const auto staged = staged_orphans_.extract(id)) {
    on_orphan_added(staged.mapped(), {get_inode_address(id), id.generation}, /*admission_hash=*/0);
  }
}

void SlotAllocator::apply_changes(std::vector<Claim>& claims, const SlotAllocatorChanges& changes,
                                  const PageWriter& write_page, Bytes image_buffer) {
  const size_t orphan_page_count = orphans.get_slot_page_count();
  const uint64_t linked_orphan_address = orphans.get_linked_orphan_address();
  if (changes.added_overflow_address) {
    orphans.add_overflow_page(*changes.added_overflow_address, write_page);
    orphan_removed.notify_all();
  }
  if (changes.orphan_link) {
    CHECK(*changes.orphan_link == linked_orphan_address);
    orphans.link_orphan(*changes.added_orphan, !changes.is_added_orphan_unloaded);
    orphan_linked.notify_all();
    if (!changes.is_added_orphan_unloaded) {
      on_orphan_added(OrphanTable::kLinkedPageIndex, *changes.added_orphan,
                      changes.orphan_admission_hash);
    }
  } else if (changes.added_orphan) {
    const size_t page_index = orphans.add_orphan(*changes.added_orphan, write_page);
    if (changes.is_added_orphan_staged) {
      staged_orphans_[get_inode_id(*changes.added_orphan)] = page_index;
    } else {
      on_orphan_added(page_index, *changes.added_orphan, changes.orphan_admission_hash);
    }
  }
  if (changes.removed_orphan) {
    staged_orphans_.erase(get_inode_id(changes.removed_orphan->second));
    orphans.remove_orphan(changes.removed_orphan->first, changes.removed_orphan->second,
                          write_page);
    orphan_removed.notify_all();
  }
  if (linked_orphan_address != 0) {
    orphans.move_linked_orphans(count_unreserved_entries(), write_page);
  }

  const bool has_used_claim =
      std::ranges::any_of(claims, [](const Claim& claim) { return claim.used_unit_count > 0; });
  release_claims(claims);
  for (const Run& run : changes.reserved) {
    insert_run(available_[run.kind], run);
  }
  if (has_used_claim || !changes.reserved.empty() ||
      orphans.get_slot_page_count() != orphan_page_count) {
    write_page(superblock_.get_reservation_address(slot_),
               encode_reservation(std::move(image_buffer)));
  }

  for (const Run& run : changes.freed) {
    insert_run(queued_, run);
  }
  for (const Run& run : changes.returned) {
    erase_run(draining_, run);
  }
  if (!changes.returned.empty()) {
    free_queue_waiters.notify_all();
  }
  // What does not fit follows in the transaction that drains the queue.
  size_t freed_count = changes.freed.size();
  for (; orphans.can_shrink() && freed_count < kMaxFreedRunCount && has_free_queue_capacity(1);
       ++freed_count) {
    insert_run(queued_, {orphans.remove_overflow_page(write_page), 1, ChunkKind::kInodes});
  }
  if (freed_count > 0 || !changes.returned.empty() ||
      orphans.get_linked_orphan_address() != linked_orphan_address) {
    write_page(superblock_.get_free_queue_address(slot_), encode_free_queue());
    free_queue_changed.notify_all();
  }
}

}  // namespace tandemfs
