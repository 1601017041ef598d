// What a transaction takes from its slot allocator and returns to it.

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/counter.h"
#include "fs/transaction/orphan_link.h"
#include "fs/transaction/transaction.h"

namespace tandemfs {
namespace {

Counter claim_wait_count("fs.waits_for_reservation");
Counter free_queue_wait_count("fs.waits_for_free_queue");
Counter orphan_table_wait_count("fs.waits_for_orphan_table");

// Each orphan that is in memory has a task. These bound the number that wait for an absent node.
constexpr size_t kMaxPinnedOrphanCount = 32768;
constexpr size_t kMaxPinnedOrphansPerSlotEntry = 8;

Task<Status> wait_for_free_queue(SlotAllocator& slot_allocator, size_t run_count) {
  free_queue_wait_count.add();
  while (!slot_allocator.has_free_queue_capacity(run_count)) {
    slot_allocator.free_queue_changed.notify_all();
    co_await slot_allocator.free_queue_waiters.wait();
    if (slot_allocator.unreturned_run_count + run_count > FreeQueuePage::kCapacity) {
      co_return make_error(EIO);
    }
  }
  co_return {};
}

// `guard` is of the inode's lock, or empty.
bool can_add_orphan(const TransactionContext& session, const SlotAllocator& slot_allocator,
                    const Orphan& orphan, const LockGuard& guard) {
  if (orphan.is_truncation != 0 || slot_allocator.has_unreserved_orphan_entry()) {
    return slot_allocator.has_orphan_capacity(orphan.is_truncation != 0);
  }
  return slot_allocator.has_orphan_capacity(/*is_truncation=*/false) && guard &&
         !guard.may_have_subscribers() &&
         !session.has_size_subscriber(get_inode_resource(get_inode_id(orphan)));
}

bool is_linkable(const SlotAllocatorChanges& changes) {
  return changes.added_orphan->is_truncation == 0 && !changes.is_added_orphan_staged;
}

// Whether the orphan could not be freed soon, and the memory for such orphans is used up. `guard`
// is as for can_add_orphan. It decides only where the orphan waits, never whether it is freed.
bool should_unload_orphan(const TransactionContext& session, const SlotAllocator& slot_allocator,
                          const Orphan& orphan, uint64_t admission_hash, const LockGuard& guard) {
  const OrphanTable& orphans = slot_allocator.orphans;
  if (orphans.referenced_count < std::min(kMaxPinnedOrphanCount, kMaxPinnedOrphansPerSlotEntry *
                                                                     orphans.get_slot_capacity())) {
    return false;
  }
  const ViewTracker& views = session.node.membership->get_view_tracker();
  if (const uint8_t reason = views.get_view().is_reclaim_paused;
      (reason == kGracePeriod || reason == kConnectedNode) &&
      admission_hash != views.get_admission_hash()) {
    return true;
  }
  // A closed file waits for a reserved entry instead, unless referenced orphans have those too.
  return orphans.has_max_capacity() && slot_allocator.is_orphan_table_pinned() &&
         !can_add_orphan(session, slot_allocator, orphan, guard) &&
         (slot_allocator.has_orphan_capacity(/*is_truncation=*/false) ||
          orphans.referenced_count >= orphans.size());
}

bool should_unload_added_orphan(Transaction& transaction) {
  const SlotAllocatorChanges& changes = transaction.slot_allocator_changes;
  return should_unload_orphan(
      transaction.get_session(), *transaction.get_session().slot_allocator, *changes.added_orphan,
      changes.orphan_admission_hash,
      transaction.get_guard(get_inode_resource(get_inode_id(*changes.added_orphan))));
}

// The table stays full only if all its inodes are open. The timeout outlasts a recovery.
Task<Status> wait_for_orphan_table(TransactionContext& session, SlotAllocator& slot_allocator,
                                   Orphan orphan, uint64_t admission_hash, bool is_linkable) {
  orphan_table_wait_count.add();
  const InodeId inode = get_inode_id(orphan);
  const Duration timeout = 10 * session.node.options.cluster.lease;
  co_await session.query_size_subscribers(inode);
  const auto can_commit = [&] {
    const LockGuard guard =
        session.locks->try_acquire(get_inode_resource(inode), LockMode::kExclusive);
    return can_add_orphan(session, slot_allocator, orphan, guard) ||
           (is_linkable &&
            (slot_allocator.orphans.may_link_orphan() ||
             should_unload_orphan(session, slot_allocator, orphan, admission_hash, guard)));
  };
  while (!can_commit()) {
    if (!co_await slot_allocator.orphan_removed.wait_for(timeout) && !can_commit()) {
      spdlog::error("cannot unlink: all {} entries of the orphan table are referenced inodes",
                    slot_allocator.get_orphan_count());
      co_return make_error(ENOSPC);
    }
  }
  co_return {};
}

}  // namespace

std::optional<uint64_t> find_orphan_link(Transaction& transaction) {
  const TransactionContext& session = transaction.get_session();
  const SlotAllocator& slot_allocator = *session.slot_allocator;
  const SlotAllocatorChanges& changes = transaction.slot_allocator_changes;
  const auto lacks_entry = [&] {
    return slot_allocator.orphans.may_link_orphan() &&
           !can_add_orphan(
               session, slot_allocator, *changes.added_orphan,
               transaction.get_guard(get_inode_resource(get_inode_id(*changes.added_orphan))));
  };
  if (is_linkable(changes) && (lacks_entry() || should_unload_added_orphan(transaction))) {
    return slot_allocator.orphans.get_linked_orphan_address();
  }
  return std::nullopt;
}

void Transaction::free_page(ResourceId resource_id, uint64_t address, ChunkKind kind) {
  const PageType type = kind == ChunkKind::kInodes ? PageType::kFreedInode : PageType::kFreedPage;
  write_image(resource_id, address, encode_empty_page(type));
  free_run({address, 1, kind});
}

void Transaction::free_available_units(ChunkKind kind) {
  const std::vector<Run>& runs = slot_allocator_->get_available_runs(kind);
  while (!runs.empty() && claims_.size() < SlotAllocator::kMaxFreedRunCount) {
    slot_allocator_->claim_units(kind, runs.front().unit_count, claims_);
  }
  for (Claim& claim : claims_) {
    claim.used_unit_count = claim.run.unit_count;
    free_run(claim.run);
  }
}

uint64_t Transaction::count_unused_units(ChunkKind kind) const {
  uint64_t unit_count = 0;
  for (const Claim& claim : claims_) {
    unit_count += claim.run.kind == kind ? claim.run.unit_count - claim.used_unit_count : 0;
  }
  return unit_count;
}

Result<uint64_t> Transaction::claim_units(ChunkKind kind, uint64_t unit_count,
                                          ReserveAccess access) {
  const uint64_t unused_count = count_unused_units(kind);
  if (unused_count >= unit_count) {
    return unit_count;
  }
  const uint64_t missing_count = unit_count - unused_count;
  if (count_claimable_units(kind, access) >= missing_count) {
    slot_allocator_->claim_units(kind, missing_count, claims_);
    return unit_count;
  }
  if (unused_count > 0 && has_short_claim_[kind]) {
    return unused_count;
  }
  precondition_ = [=, this] { return wait_for_claim(kind, missing_count, access); };
  return make_error(kRestart);
}

Task<Status> Transaction::wait_for_claim(ChunkKind kind, uint64_t unit_count,
                                         ReserveAccess access) {
  claim_wait_count.add();
  const uint64_t expected_count = count_unused_units(kind) + unit_count;
  ClaimRequest request{.kind = kind,
                       .unit_count = unit_count,
                       .claims = &claims_,
                       .start_time = get_time(),
                       .may_use_reserve = may_use_reserve(access)};
  slot_allocator_->claim_requests.push_back(request);
  slot_allocator_->reservation_changed.notify_all();
  co_await request.completed.wait();
  // A write may have claimed all free blocks as data before it needs an extent node. Its next run
  // is shorter.
  if (kind == ChunkKind::kPages && !request.status && request.status.error().code == ENOSPC &&
      count_unused_units(ChunkKind::kData) > 1) {
    const auto is_data = [](const Claim& claim) { return claim.run.kind == ChunkKind::kData; };
    std::vector<Claim> data_claims;
    std::ranges::copy_if(claims_, std::back_inserter(data_claims), is_data);
    std::erase_if(claims_, is_data);
    slot_allocator_->release_claims(data_claims);
    co_return co_await wait_for_claim(kind, unit_count, access);
  }
  // SpaceManager prefetches only the locks of unclaimed inodes. A later request would keep the
  // directory's locks, and all nodes in their queues, waiting for a round trip.
  if (kind == ChunkKind::kInodes && request.status && !claims_.empty() &&
      claims_.back().run.kind == kind) {
    session_.locks->prefetch(make_resource(ResourceClass::kFile, claims_.back().run.address),
                             LockMode::kExclusive);
  }
  has_short_claim_[kind] = count_unused_units(kind) < expected_count;
  co_return request.status;
}

Run Transaction::allocate_run(ChunkKind kind, uint64_t max_unit_count) {
  const auto claim = std::ranges::find_if(claims_, [&](const Claim& candidate) {
    return candidate.run.kind == kind && candidate.used_unit_count < candidate.run.unit_count;
  });
  CHECK(claim != claims_.end());
  const auto unit_count = static_cast<uint32_t>(
      std::min<uint64_t>(max_unit_count, claim->run.unit_count - claim->used_unit_count));
  const uint64_t address = claim->run.address + claim->used_unit_count * get_unit_bytes(kind);
  claim->used_unit_count += unit_count;
  return {address, unit_count, kind};
}

Result<uint64_t> Transaction::allocate_unit(ChunkKind kind, ReserveAccess access) {
  TRY(claim_units(kind, 1, access));
  return allocate_run(kind, 1).address;
}

bool Transaction::check_slot_allocator_capacity() {
  // Claims may have divided runs since the body read the capacity. Its next run reserves less.
  if (!slot_allocator_->has_reservation_capacity(slot_allocator_changes.reserved.size())) {
    return false;
  }
  const size_t freed_count = slot_allocator_changes.freed.size();
  CHECK(freed_count <= SlotAllocator::kMaxFreedRunCount);
  if (!slot_allocator_->has_free_queue_capacity(freed_count)) {
    // The claims stay, since a drain needs none.
    precondition_ = [=, this] { return wait_for_free_queue(*slot_allocator_, freed_count); };
  } else if (slot_allocator_changes.orphan_link) {
    slot_allocator_changes.is_added_orphan_unloaded = should_unload_added_orphan(*this);
    // Otherwise the body has stored an outdated link, and runs again.
    return slot_allocator_changes.orphan_link == find_orphan_link(*this);
  } else if (const std::optional<Orphan> orphan = slot_allocator_changes.added_orphan;
             orphan && !can_add_orphan(session_, *slot_allocator_, *orphan,
                                       get_guard(get_inode_resource(get_inode_id(*orphan))))) {
    // The table grows by a claim of its own, so no waiter may keep one.
    std::ignore = restart_after([=, this, hash = slot_allocator_changes.orphan_admission_hash,
                                 may_link = is_linkable(slot_allocator_changes)] {
      return wait_for_orphan_table(session_, *slot_allocator_, *orphan, hash, may_link);
    });
  }
  return !precondition_;
}

}  // namespace tandemfs
