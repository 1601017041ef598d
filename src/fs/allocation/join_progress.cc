#include "fs/allocation/join_progress.h"

#include "fs/buffer/block_io.h"
#include "journal/journal_area.h"

namespace tandemfs {
namespace {

constexpr size_t kRestoredReferencesPerBatch = 256;

ResourceId get_restoration_resource(const Superblock& superblock, uint32_t slot) {
  return make_resource(ResourceClass::kSpace, superblock.get_journal_header_address(slot));
}

Task<> restore_references(TransactionContext& session, LockGuard guard) {
  guard.return_when_idle();
  const std::vector<ResourceId> resources = session.node.references.get_referenced_resources();
  const auto restore = [&](ResourceId resource) -> Task<> {
    (co_await session.locks->acquire(resource, LockMode::kShared)).return_when_idle();
  };
  TaskScope scope;
  for (size_t index = 0; index < resources.size(); ++index) {
    scope.spawn(restore(resources[index]));
    if ((index + 1) % kRestoredReferencesPerBatch == 0) {
      co_await scope.join();
    }
  }
  co_await scope.join();
}

}  // namespace

Task<> start_restoring_references(TransactionContext& session) {
  LockGuard guard = co_await session.locks->acquire(
      get_restoration_resource(session.superblock, session.node.options.node_id),
      LockMode::kExclusive);
  session.scope.spawn(restore_references(session, std::move(guard)));
}

Task<bool> have_all_nodes_joined(TransactionContext& session) {
  const View& view = session.node.membership->get_view_tracker().get_view();
  for (uint32_t slot = 0; slot < session.superblock.slot_count; ++slot) {
    if (slot == session.node.options.node_id || view.nodes[slot].state == NodeState::kAbsent) {
      continue;
    }
    if (view.nodes[slot].state != NodeState::kActive) {
      co_return false;
    }
    const JournalArea area(*session.device, session.superblock, slot);
    const Result<JournalHeader> header = co_await area.read_header();
    if (!header && header.error().code == ENOTCONN) {
      co_await wait_for_cancellation();
    }
    // A damaged header must not block every call that deserves ENOSPC.
    if (header && header->state != JournalState::kOpen) {
      co_return false;
    }
  }
  co_return true;
}

Task<> wait_for_restored_references(TransactionContext& session) {
  while (!co_await have_all_nodes_joined(session)) {
    co_await sleep_for(session.node.options.cluster.lease / 40);
  }
  const View& view = session.node.membership->get_view_tracker().get_view();
  for (uint32_t slot = 0; slot < session.superblock.slot_count; ++slot) {
    if (slot != session.node.options.node_id && view.nodes[slot].state != NodeState::kAbsent) {
      const ResourceId resource = get_restoration_resource(session.superblock, slot);
      (co_await session.locks->acquire(resource, LockMode::kShared)).return_when_idle();
    }
  }
}

}  // namespace tandemfs
