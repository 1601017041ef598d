#include "fs/transaction/context.h"

#include "base/planted_bug.h"
#include "fs/transaction/wait_latencies.h"

namespace tandemfs {

void NodeContext::request_dereference(ResourceId resource) const {
  if (options.on_inode_unlinked) {
    std::ranges::for_each(references.list_referenced_inodes(resource), options.on_inode_unlinked);
  }
}

Task<> TransactionContext::confirm_admission() const {
  const Instant start_time = get_time();
  if (start_time < node.membership->get_trusted_lease_end() ||
      is_bug_planted(PlantedBug::kSkipAdmissionConfirmation)) {
    co_return;
  }
  co_await confirmation_batcher->confirm_registration();
  ping_wait_latency.record(get_time() - start_time);
  node.membership->record_ping_wait(start_time);
}

}  // namespace tandemfs
