#include "fs/transaction/context.h"

#include "base/planted_bug.h"
#include "fs/buffer/block_io.h"

namespace tandemfs {

void NodeContext::request_dereference(ResourceId resource) const {
  if (options.on_inode_unlinked) {
    std::ranges::for_each(references.list_referenced_inodes(resource), options.on_inode_unlinked);
  }
}

Task<> TransactionContext::confirm_admission() const {
  if (is_bug_planted(PlantedBug::kSkipAdmissionConfirmation) ||
      is_bug_planted(PlantedBug::kIgnoreLeaseExpiry)) {
    co_return;
  }
  if (!co_await device->confirm_registration()) {
    co_await wait_for_cancellation();
  }
}

}  // namespace tandemfs
