#pragma once

#include "counters.h"
#include "file_system_fixture.h"
#include "membership/membership_client.h"

namespace tandemfs {

// A member of a simulated cluster that has a lock client and no filesystem, so that a test can give
// the lock servers state that no node would.
class LockPeer final : LockOwner {
 public:
  // Unmounts the node `node_id`, and joins with its id.
  LockPeer(SimulatedCluster& cluster, uint32_t node_id) : simulator_(cluster.get_simulator()) {
    cluster.request_unmount(node_id);
    CHECK(simulator_.run_until(
        [&] { return cluster.find_process({Role::kNode, node_id}) == nullptr; }));
    SimulatedProcess& process = simulator_.get_main_process();
    const Scheduler::Activation activation(process);
    membership_ =
        MembershipClient::create(process, cluster.get_config(), node_id, nullptr, nullptr);
    const Registration admission = simulator_.run(membership_->join()).value();
    locks_ = LockClient::create(process, cluster.get_config(), membership_->get_view_tracker(),
                                admission, *this, {});
  }

  // Calls `action` with a guard of `resource`, and then returns the lock to its server.
  void use_lock(ResourceId resource, LockMode mode,
                const std::function<void(const LockGuard&)>& action) {
    {
      const LockGuard guard = simulator_.run(locks_->acquire(resource, mode));
      action(guard);
      guard.return_when_idle();
    }
    simulator_.run_for(std::chrono::milliseconds(20));
  }

 private:
  bool is_dirty(ResourceId /*resource*/) override { return false; }
  Task<> write_back(ResourceId /*resource*/) override { co_return; }
  bool is_referenced(ResourceId /*resource*/) override { return false; }
  void request_dereference(ResourceId /*resource*/) override {}
  std::optional<uint64_t> validate_value(ResourceId /*resource*/, ByteSpan /*value*/) override {
    return 0;
  }
  Task<> wait_until_durable(uint64_t /*sequence*/) override { co_return; }

  Simulator& simulator_;
  std::unique_ptr<MembershipClient> membership_;
  std::unique_ptr<LockClient> locks_;
};

}  // namespace tandemfs
