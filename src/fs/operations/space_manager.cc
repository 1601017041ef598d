#include "fs/operations/space_manager.h"

#include <set>

#include "base/counter.h"
#include "fs/allocation/join_progress.h"
#include "fs/operations/context.h"

namespace tandemfs {
namespace {

using std::chrono::seconds;

Counter shortage_count("fs.space_shortages");
Counter full_reservation_count("fs.full_reservation_pages");

constexpr PerKind<uint64_t> kMinTargetUnitCounts = {{32, 4, 32}};
constexpr PerKind<uint64_t> kMaxTargetUnitCounts = {{1024, 128, 4096}};
constexpr Duration kFrequentRefillInterval = seconds(1);
// An unused reservation is returned after this time, so that an idle volume reports its space.
constexpr Duration kIdleTimeout = seconds(3);
// How often a node that allocates from fragments reads the whole region table for better space. A
// larger table is read less often, so that this takes at most 50 KiB/s.
constexpr Duration kSearchInterval = seconds(10);
constexpr uint64_t kRegionsPerSearchInterval = 1024;
constexpr uint64_t kPrefetchedInodeCount = 32;

Task<> watch_contention(const LockGuard& guard, bool& is_contended, WaitQueue& waiters) {
  co_await guard.wait_until_contended();
  is_contended = true;
  waiters.notify_all();
}

// Waits for the next change of the reservation after which `condition` holds. Each delivery makes
// two changes, and few need anything.
auto wait_for_change(SlotAllocator& slot_allocator, auto condition,
                     Instant deadline = Instant::max()) {
  return slot_allocator.reservation_changed.wait_for_condition(
      [condition, has_changed = false]() mutable {
        return std::exchange(has_changed, true) && condition();
      },
      deadline);
}

// Whether a request fails does not depend on its unit count: it takes any unit that is left.
std::string make_shortage_key(const ClaimRequest& request) {
  return {static_cast<char>(request.kind), static_cast<char>(request.may_use_reserve)};
}

// The lock of the inode that the slot allocator will supply after `index` others.
ResourceId get_upcoming_inode(const SlotAllocator& slot_allocator, uint64_t index) {
  auto run = slot_allocator.get_available_runs(ChunkKind::kInodes).begin();
  for (; index >= run->unit_count; ++run) {
    index -= run->unit_count;
  }
  return make_resource(ResourceClass::kFile, run->address + index * kSectorBytes);
}

}  // namespace

SpaceManager::SpaceManager(OperationContext& session, LockGuard space_guard)
    : session_(session),
      slot_allocator_(*session.slot_allocator),
      service_(session, slot_allocator_),
      adopter_(session) {
  for (const ChunkKind kind : kUnitKinds) {
    kinds_[kind].candidate.region = session.node.space_hints.last_found_region.value_or(
        session.node.options.node_id % session.superblock.get_region_count());
    slot_allocator_.claim_times[kind] = get_time();
  }
  session.release_space_for_shortage =
      std::bind_front(&SlotAllocatorService::release_space_for_shortage, &service_);
  scope_.spawn(follow_quarantine());
  scope_.spawn(manage_reservation(std::move(space_guard)));
  scope_.spawn(prefetch_inode_locks());
  scope_.spawn(monitor_.follow_nearly_full_volume());
}

void SpaceManager::reset_targets() {
  for (KindState& state : kinds_.values) {
    state.target_unit_count = 0;
  }
}

Task<> SpaceManager::release_all_space() {
  scope_.close();
  co_await service_.release_all_space();
}

Task<> SpaceManager::manage_reservation(LockGuard guard) {
  for (;;) {
    const bool is_short = co_await serve_while_uncontended(guard);
    reset_targets();
    // Only for requests made before this time will all nodes have returned everything.
    const Instant request_time = get_time();
    co_await service_.release_unused_space();
    guard = {};
    const bool is_deferred = is_short && !co_await serve_exclusively(request_time);
    guard = co_await session_.locks->acquire(kSpaceResource, LockMode::kShared);
    if (is_deferred) {
      co_await sleep_for(session_.node.options.cluster.lease / 40);
    }
  }
}

Task<bool> SpaceManager::serve_while_uncontended(const LockGuard& guard) {
  bool is_contended = false;
  TaskScope watcher;
  watcher.spawn(watch_contention(guard, is_contended, slot_allocator_.reservation_changed));
  for (;;) {
    while (!slot_allocator_.claim_requests.empty()) {
      if (!co_await serve_first_request(false)) {
        co_return true;
      }
      if (is_contended) {
        co_return false;
      }
    }
    Instant deadline = Instant::max();
    for (const ChunkKind kind : kUnitKinds) {
      deadline = std::min(deadline, co_await maintain_kind(kind));
    }
    if (is_contended) {
      co_return false;
    }
    if (slot_allocator_.claim_requests.empty() && deadline > get_time()) {
      const auto has_work = [&] {
        return is_contended || !slot_allocator_.claim_requests.empty() ||
               std::ranges::any_of(kUnitKinds,
                                   [this](ChunkKind kind) { return may_need_maintenance(kind); });
      };
      co_await wait_for_change(slot_allocator_, has_work, deadline);
    }
  }
}

Task<bool> SpaceManager::release_space_of_all_slot_allocators() {
  const View& view = session_.node.membership->get_view_tracker().get_view();
  const uint32_t epoch = view.epoch;
  bool is_complete = co_await have_all_nodes_joined(session_);
  const auto run_release = [&](Task<bool> release) -> Task<> {
    if (!co_await release) {
      is_complete = false;
    }
  };
  TaskScope releases;
  for (uint32_t slot = 0; slot < session_.superblock.slot_count; ++slot) {
    if (slot != session_.node.options.node_id && view.nodes[slot].state == NodeState::kActive) {
      releases.spawn(run_release(session_.request_space_release(slot)));
    }
  }
  releases.spawn(run_release(service_.release_space_for_shortage()));
  releases.spawn(run_release(adopter_.release_absent_space(/*is_shortage=*/true)));
  co_await releases.join();
  // A member that has left or failed meanwhile has not answered.
  co_return is_complete&& view.epoch == epoch;
}

Task<bool> SpaceManager::serve_exclusively(Instant request_time) {
  shortage_count.add();
  IntrusiveList<ClaimRequest>& requests = slot_allocator_.claim_requests;
  const auto has_earlier_request = [&] {
    return !requests.empty() && requests.front().start_time <= request_time;
  };
  const std::string key = has_earlier_request() ? make_shortage_key(requests.front()) : "";
  const LockGuard guard = co_await session_.locks->acquire_unless_overwritten(kSpaceResource, key);
  if (!guard) {
    // While these requests waited, another node made all return their space and found none.
    monitor_.expire_estimate();
    while (has_earlier_request() && make_shortage_key(requests.front()) == key &&
           slot_allocator_.get_available_unit_count(requests.front().kind) == 0) {
      ClaimRequest& request = requests.front();
      request.status = make_error(ENOSPC);
      request.unlink();
      request.completed.set();
    }
    co_return true;
  }
  const bool is_all_space_released = co_await release_space_of_all_slot_allocators();
  monitor_.expire_estimate();
  // A later request may fail only because this node has reserved the rest for an earlier one.
  for (const LockGuard* first_guard = &guard; has_earlier_request(); first_guard = nullptr) {
    if (!co_await serve_first_request(is_all_space_released, first_guard)) {
      co_return false;
    }
  }
  co_return true;
}

Task<bool> SpaceManager::serve_first_request(bool is_all_space_released,
                                             const LockGuard* space_guard) {
  const ChunkKind kind = slot_allocator_.claim_requests.front().kind;
  const uint64_t unit_count = slot_allocator_.claim_requests.front().unit_count;
  const bool may_use_reserve = slot_allocator_.claim_requests.front().may_use_reserve;
  if (!is_all_space_released) {
    kinds_[kind].target_unit_count =
        std::max(kinds_[kind].target_unit_count, kMinTargetUnitCounts[kind]);
  }
  const Result<bool> is_filled = co_await fill_reservation(kind, unit_count, may_use_reserve);
  if (is_filled && !*is_filled && !is_all_space_released) {
    co_return false;
  }
  // The request may have been cancelled meanwhile.
  if (slot_allocator_.claim_requests.empty() ||
      slot_allocator_.claim_requests.front().kind != kind ||
      slot_allocator_.claim_requests.front().may_use_reserve != may_use_reserve) {
    co_return true;
  }
  ClaimRequest& request = slot_allocator_.claim_requests.front();
  const bool is_exhausted = !is_filled || !*is_filled;
  if (is_exhausted ? slot_allocator_.get_available_unit_count(kind) > 0 &&
                         (may_use_reserve || !slot_allocator_.has_reserve_units)
                   : slot_allocator_.can_serve_request(request)) {
    slot_allocator_.claim_units(kind, request.unit_count, *request.claims);
  } else if (!is_filled) {
    request.status = tl::unexpected(is_filled.error());
  } else if (!*is_filled || request.claims->size() == ReservationPage::kCapacity) {
    request.status = make_error(ENOSPC);
    if (!*is_filled && space_guard != nullptr) {
      space_guard->record_overwrite(make_shortage_key(request));
    }
  } else {
    co_await make_room_in_reservation(kind);
    co_return true;
  }
  request.unlink();
  request.completed.set();
  co_return true;
}

// A transaction that waits for one kind keeps its claims of the others, so the waiting ones alone
// can fill the page. The other holders of claims finish or join the queue by themselves, given
// time.
Task<> SpaceManager::make_room_in_reservation(ChunkKind kind) {
  full_reservation_count.add();
  co_await sleep_for(std::chrono::milliseconds(1));
  const auto is_blocked = [&] {
    return !slot_allocator_.claim_requests.empty() &&
           slot_allocator_.claim_requests.front().kind == kind &&
           !slot_allocator_.can_serve_request(slot_allocator_.claim_requests.front()) &&
           slot_allocator_.get_run_capacity(kind) == 0;
  };
  if (is_blocked()) {
    slot_allocator_.release_claims_of_later_requests();
  }
  for (const ChunkKind other_kind : kUnitKinds) {
    if (other_kind != kind && is_blocked() && !slot_allocator_.has_reservation_capacity(1)) {
      co_await service_.release_reservation(other_kind);
    }
  }
}

Task<Result<bool>> SpaceManager::fill_reservation(ChunkKind kind, uint64_t unit_count,
                                                  bool may_use_reserve) {
  if (slot_allocator_.has_reserve_units && !may_use_reserve) {
    if (co_await monitor_.estimate_unreserved_bytes() == 0) {
      co_return false;
    }
    slot_allocator_.has_reserve_units = false;
  }
  KindState& state = kinds_[kind];
  std::set<uint64_t> failed_regions;
  Error last_error;
  while (slot_allocator_.get_available_unit_count(kind) < unit_count &&
         slot_allocator_.get_run_capacity(kind) > 0) {
    const uint64_t unreserved_count =
        co_await monitor_.estimate_unreserved_bytes() / get_unit_bytes(kind);
    const uint64_t available_count = slot_allocator_.get_available_unit_count(kind);
    if (available_count >= unit_count) {
      break;
    }
    if (unreserved_count == 0 && !may_use_reserve) {
      co_return false;
    }
    const Instant now = get_time();
    if (now - std::exchange(state.refill_time, now) < kFrequentRefillInterval) {
      state.target_unit_count = std::min(2 * state.target_unit_count, kMaxTargetUnitCounts[kind]);
    }
    const auto interval_count = static_cast<int64_t>(
        divide_rounding_up(session_.superblock.get_region_count(), kRegionsPerSearchInterval));
    if (now - state.search_time > interval_count * kSearchInterval) {
      state.candidate.choice = ChunkChoice::kContiguous;
    }
    uint64_t missing_count = std::max(unit_count, state.target_unit_count) - available_count;
    if (!may_use_reserve) {
      // Other nodes have the same estimate.
      const uint64_t share = unreserved_count / session_.superblock.slot_count;
      missing_count = std::min(
          {missing_count, unreserved_count, std::max(share, unit_count - available_count)});
    }
    slot_allocator_.has_reserve_units |= missing_count > unreserved_count;
    const Result<bool> has_reserved =
        co_await reserve_units(session_, state.candidate, kind, missing_count);
    if (has_reserved && *has_reserved) {
      monitor_.record_taken_bytes(missing_count * get_unit_bytes(kind));
      continue;
    }
    if (!has_reserved) {
      last_error = has_reserved.error();
      // ENOSPC is that of the filesystem under the image, which no other region avoids.
      if (last_error.code == ENOSPC) {
        co_return tl::unexpected(last_error);
      }
      failed_regions.insert(state.candidate.region);
    }
    if (state.candidate.choice == ChunkChoice::kContiguous) {
      state.search_time = now;
    }
    const auto candidate = CO_TRY(
        co_await find_region(session_, state.candidate.region + 1, kind, state.candidate.choice,
                             session_.node.options.node_id, failed_regions));
    if (!candidate && !failed_regions.empty()) {
      co_return tl::unexpected(last_error);
    }
    if (!candidate) {
      co_return false;
    }
    state.candidate = *candidate;
    session_.node.space_hints.last_found_region = candidate->region;
  }
  co_return true;
}

bool SpaceManager::may_need_maintenance(ChunkKind kind) const {
  const KindState& state = kinds_[kind];
  const uint64_t available_count = slot_allocator_.get_available_unit_count(kind);
  // An idle kind has no deadline, and gets one when it has units again.
  return state.is_idle ? available_count > 0 : 2 * available_count < state.target_unit_count;
}

Task<Instant> SpaceManager::maintain_kind(ChunkKind kind) {
  KindState& state = kinds_[kind];
  const Instant now = get_time();
  const uint64_t available_count = slot_allocator_.get_available_unit_count(kind);
  const Instant idle_time = slot_allocator_.claim_times[kind] + kIdleTimeout;
  state.is_idle = now >= idle_time;
  if (state.is_idle) {
    state.target_unit_count = 0;
    if (available_count > 0) {
      co_await service_.release_reservation(kind);
    }
    co_return Instant::max();
  }
  if (2 * available_count < state.target_unit_count && now >= state.next_attempt_time) {
    const auto is_filled =
        co_await fill_reservation(kind, state.target_unit_count / 2 + 1,
                                  /*may_use_reserve=*/slot_allocator_.has_reserve_units);
    if (!is_filled || !*is_filled) {
      state.next_attempt_time = now + kFrequentRefillInterval;
    }
  }
  co_return idle_time;
}

// The reservation may lie in a chunk with a corrupt header, where each new page would be
// quarantined after the next crash. The drain drops such runs, and no refill uses that chunk.
Task<> SpaceManager::follow_quarantine() {
  Event& has_grown = session_.node.space_hints.has_quarantine_grown;
  while (co_await has_grown.wait()) {
    has_grown.reset();
    for (const ChunkKind kind : kUnitKinds) {
      co_await service_.release_reservation(kind);
    }
  }
}

Task<> SpaceManager::prefetch_inode_locks() {
  const auto count_upcoming = [this] {
    return std::min(slot_allocator_.get_available_unit_count(ChunkKind::kInodes),
                    kPrefetchedInodeCount);
  };
  // Requests a batch once half of the previous one has been used.
  const auto needs_batch = [&] {
    const uint64_t count = count_upcoming();
    return count > 0 && session_.locks->get_cached_mode(
                            get_upcoming_inode(slot_allocator_, count / 2)) != LockMode::kExclusive;
  };
  for (;;) {
    co_await wait_for_change(slot_allocator_, needs_batch);
    for (uint64_t index = 0; index < count_upcoming(); ++index) {
      session_.locks->prefetch(get_upcoming_inode(slot_allocator_, index), LockMode::kExclusive);
    }
  }
}

}  // namespace tandemfs
