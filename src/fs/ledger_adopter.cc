#include "fs/ledger_adopter.h"

#include "base/counter.h"

namespace tandemfs {
namespace {

Counter adoption_count("fs.ledgers_adopted");

Task<> close_when_contended(const LockGuard& guard, TaskScope& scope) {
  co_await guard.wait_until_contended();
  scope.close();
}

}  // namespace

LedgerAdopter::LedgerAdopter(Session& session) : session_(session) { scope_.spawn(watch_views()); }

bool LedgerAdopter::is_absent(uint32_t slot) const {
  const View& view = session_.node.membership->get_view_tracker().get_view();
  return view.nodes[slot].state == NodeState::kAbsent;
}

Task<> LedgerAdopter::watch_views() {
  ViewTracker& views = session_.node.membership->get_view_tracker();
  for (;;) {
    // Nodes that start together are admitted within this time, and keep their own ledgers.
    co_await sleep_for(session_.node.options.cluster.lease / 2);
    const uint32_t epoch = views.get_view().epoch;
    uint32_t lowest_slot = 0;
    while (lowest_slot < session_.node.options.node_id && is_absent(lowest_slot)) {
      ++lowest_slot;
    }
    if (lowest_slot == session_.node.options.node_id && views.get_view().is_reclaim_paused == 0) {
      co_await release_absent_space();
    }
    if (views.get_view().epoch == epoch) {
      co_await views.wait_for_change();
    }
  }
}

Task<> LedgerAdopter::release_absent_space() {
  for (uint32_t slot = 0; slot < session_.superblock.slot_count; ++slot) {
    if (is_absent(slot) && adoptions_.try_emplace(slot, false).second) {
      scope_.spawn(adopt_ledger(slot));
    }
  }
  while (!std::ranges::all_of(adoptions_, [](const auto& adoption) { return adoption.second; })) {
    co_await adoption_changed_.wait();
  }
}

Task<> LedgerAdopter::adopt_ledger(uint32_t slot) {
  // The wait lasts indefinitely if the slot's node joins first.
  const auto guard = co_await run_with_timeout(
      session_.locks->acquire(Ledger::get_resource(session_.superblock, slot),
                              LockMode::kExclusive),
      2 * session_.node.options.cluster.lease);
  if (guard) {
    guard->return_when_idle();
    if (const auto ledger = co_await load_ledger(session_, slot); ledger && !(*ledger)->empty()) {
      TaskScope work;
      TaskScope watcher;
      watcher.spawn(close_when_contended(*guard, work));
      co_await work.run(drain_ledger(slot, **ledger));
      // The ledger's next holder drains its free queue, and waits only for its own home writes.
      co_await session_.journal->write_all_home();
    }
  }
  adoptions_.erase(slot);
  adoption_changed_.notify_all();
}

Task<> LedgerAdopter::drain_ledger(uint32_t slot, Ledger& ledger) {
  adoption_count.add();
  LedgerService service(session_, ledger);
  co_await service.release_all_space();
  adoptions_[slot] = true;
  adoption_changed_.notify_all();
  co_await service.wait_until_empty();
}

}  // namespace tandemfs
