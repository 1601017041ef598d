#include "fuse/coherence/confirmation_selector.h"

#include <algorithm>
#include <utility>

namespace tandemfs {

void ConfirmationSelector::record_lookup(pid_t thread_id, NodeId parent) {
  History& history = get_history(thread_id);
  history = {.lookup_parents = {parent, history.lookup_parents.front()}};
}

// A create checks its parent twice in a row. The other changes check theirs after their lookups.
ReadyOrTask<bool> ConfirmationSelector::is_getattr_confirmed(pid_t thread_id, NodeId directory) {
  History& history = get_history(thread_id);
  if (std::exchange(history.checked_directory, directory) != directory &&
      std::ranges::count(history.lookup_parents, directory) == 0) {
    history.lookup_parents = {};
    return false;
  }
  if (file_system_.is_lease_trusted()) {
    return false;
  }
  return detector_.is_checking_permission_after_walk(thread_id);
}

ReadyOrTask<bool> ConfirmationSelector::is_acl_read_confirmed(pid_t thread_id) {
  if (file_system_.is_lease_trusted()) {
    return false;
  }
  return detector_.is_checking_permission(thread_id);
}

}  // namespace tandemfs
