#include "fs/operations/slot_allocator_adopter.h"

#include "base/counter.h"
#include "fs/operations/context.h"
#include "fs/operations/slot_allocator_loader.h"
#include "fs/transaction/transaction.h"

namespace tandemfs {
namespace {

Counter adoption_count("fs.ledgers_adopted");

Task<> close_when_contended(const LockGuard& guard, TaskScope& scope) {
  co_await guard.wait_until_contended();
  scope.close();
}

}  // namespace

SlotAllocatorAdopter::SlotAllocatorAdopter(OperationContext& session) : session_(session) {
  scope_.spawn(watch_views());
}

bool SlotAllocatorAdopter::is_absent(uint32_t slot) const {
  const View& view = session_.node.membership->get_view_tracker().get_view();
  return view.nodes[slot].state == NodeState::kAbsent;
}

Task<> SlotAllocatorAdopter::watch_views() {
  ViewTracker& views = session_.node.membership->get_view_tracker();
  for (;;) {
    // Nodes that start together are admitted within this time, and keep their own slot allocators.
    co_await sleep_for(session_.node.options.cluster.lease / 2);
    const uint32_t epoch = views.get_view().epoch;
    uint32_t lowest_slot = 0;
    while (lowest_slot < session_.node.options.node_id && is_absent(lowest_slot)) {
      ++lowest_slot;
    }
    has_unreadable_slot_allocator_ = false;
    if (lowest_slot == session_.node.options.node_id &&
        views.get_view().is_reclaim_paused != kGracePeriod) {
      co_await release_absent_space(/*is_shortage=*/false);
    }
    if (views.get_view().epoch == epoch && !has_unreadable_slot_allocator_) {
      co_await views.wait_for_change();
    }
  }
}

Task<bool> SlotAllocatorAdopter::release_absent_space(bool is_shortage) {
  const uint64_t initial_interrupted_count = interrupted_adoption_count_;
  for (uint32_t slot = 0; slot < session_.superblock.slot_count; ++slot) {
    if (is_absent(slot) && adoptions_.try_emplace(slot).second) {
      scope_.spawn(adopt_slot_allocator(slot));
    }
  }
  for (auto& [slot, adoption] : adoptions_) {
    adoption.is_release_requested = true;
    adoption.is_shortage |= is_shortage;
    adoption.is_released = false;
  }
  adoption_changed_.notify_all();
  while (!std::ranges::all_of(adoptions_,
                              [](const auto& entry) { return entry.second.is_released; })) {
    co_await adoption_changed_.wait();
  }
  co_return interrupted_adoption_count_ ==
      initial_interrupted_count&& std::ranges::all_of(
          adoptions_, [](const auto& entry) { return entry.second.is_complete; });
}

Task<> SlotAllocatorAdopter::adopt_slot_allocator(uint32_t slot) {
  // The wait lasts indefinitely if the slot's node joins first.
  const auto guard = co_await run_with_timeout(
      session_.locks->acquire(SlotAllocator::get_resource(session_.superblock, slot),
                              LockMode::kExclusive),
      2 * session_.node.options.cluster.lease);
  if (guard) {
    guard->return_when_idle();
    const auto slot_allocator = co_await load_slot_allocator(session_, slot);
    has_unreadable_slot_allocator_ |= !slot_allocator && !is_corruption(slot_allocator.error());
    if (slot_allocator && !(*slot_allocator)->empty()) {
      TaskScope work;
      TaskScope watcher;
      watcher.spawn(close_when_contended(*guard, work));
      if (!co_await work.run(drain_slot_allocator(slot, **slot_allocator))) {
        ++interrupted_adoption_count_;
      }
      // The slot allocator's next holder drains its free queue, and waits only for its own home
      // writes.
      co_await session_.journal->write_all_home();
    }
  }
  adoptions_.erase(slot);
  adoption_changed_.notify_all();
}

Task<> SlotAllocatorAdopter::drain_slot_allocator(uint32_t slot, SlotAllocator& slot_allocator) {
  adoption_count.add();
  SlotAllocatorService service(session_, slot_allocator);
  Adoption& adoption = adoptions_.at(slot);
  const auto serve_request = [&]() -> Task<> {
    while (!std::exchange(adoption.is_release_requested, false)) {
      co_await adoption_changed_.wait();
    }
    if (std::exchange(adoption.is_shortage, false)) {
      adoption.is_complete = co_await service.release_space_for_shortage();
    } else {
      co_await service.release_all_space();
    }
    adoption.is_released = !adoption.is_release_requested;
    adoption_changed_.notify_all();
  };
  const auto serve_later_requests = [&]() -> Task<> {
    for (;;) {
      co_await serve_request();
    }
  };
  co_await serve_request();
  TaskScope scope;
  scope.spawn(serve_later_requests());
  co_await service.wait_until_empty();
}

}  // namespace tandemfs
