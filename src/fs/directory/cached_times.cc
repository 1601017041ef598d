#include "fs/directory/cached_times.h"

namespace tandemfs {

bool has_cached_times(const Directory& directory) {
  const auto& session = directory.get_transaction().get_session();
  const LockGuard guard =
      session.locks->try_acquire(directory.get_root_resource(), LockMode::kShared);
  if (!guard || !guard.get_cache().value ||
      guard.get_cache().visible_sequence > session.journal->get_durable_sequence()) {
    return false;
  }
  const auto root = DirectoryView::decode(*guard.get_cache().value, directory.get_root_resource());
  return root && root->sharing_state != kInSharedPeriod;
}

}  // namespace tandemfs
