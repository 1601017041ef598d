// The part of FuseAdapter that serves requests on directories which another mount has moved.

#include <boost/scope_exit.hpp>
#include <csignal>

#include "fuse/adapter.h"
#include "fuse/conversions.h"
#include "fuse/request.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// ESTALE ends a deadlock: the caller releases its kernel locks and starts again. A second ESTALE
// would fail its call, and so needs more evidence.
constexpr Duration kRestartDelay = 200ms;
constexpr Duration kFailureDelay = 10s;
constexpr Duration kDeadlockPollInterval = 10ms;

}  // namespace

Task<Status> FuseAdapter::wait_for_other_caller(Task<Status> wait) {
  ++dependent_request_count_;
  BOOST_SCOPE_EXIT_ALL(&) { --dependent_request_count_; };
  co_return co_await wait;
}

// Counts only the time for which the helper waits for a kernel lock, no rename gets the mutex, and
// the node is working on no request whose reply could release the lock.
Task<> FuseAdapter::close_on_deadlock(TaskScope& scope, Duration delay) {
  for (Duration blocked_time{}; blocked_time < delay;) {
    const uint64_t previous_rename_count = rename_count_;
    co_await sleep_for(kDeadlockPollInterval);
    if (rename_count_ != previous_rename_count || !dentry_mover_.is_helper_blocked()) {
      blocked_time = {};
    } else if (requests_.get_task_count() == dependent_request_count_) {
      blocked_time += kDeadlockPollInterval;
    }
  }
  scope.close();
}

Task<Status> FuseAdapter::wait_for_current_parent(pid_t thread_id, NodeId id) {
  if (thread_id != 0 && tgkill(getpid(), thread_id, 0) == 0) {
    co_return {};  // It is a helper thread.
  }
  const SystemCall call = co_await inspect_system_call(thread_id);
  if (call.kind == SystemCall::Kind::kWithoutPath ||
      rename_guard_.is_rename_without_parent_step(thread_id, call)) {
    co_return {};
  }
  const bool is_restarted = thread_id != 0 ? rename_guard_.is_restarted(thread_id)
                                           : get_time() - kFailureDelay < last_parent_restart_time_;
  TaskScope wait_scope;
  TaskScope detector_scope;
  detector_scope.spawn(close_on_deadlock(wait_scope, is_restarted ? kFailureDelay : kRestartDelay));
  const std::optional<Status> status =
      co_await wait_scope.run(wait_for_other_caller(move_follower_.wait_for_current_parent(id)));
  if (status && *status) {
    co_return {};
  }
  last_parent_restart_time_ = get_time();
  rename_guard_.record_restart(thread_id);
  co_return make_error(ESTALE);
}

Task<Status> FuseAdapter::look_up_for_mover(fuse_req_t request, EntryName entry) {
  std::optional<NodeId> node = dentry_mover_.find_replayed_node(entry);
  if (node == 0) {
    co_return make_error(ENOENT);
  }
  Attributes attributes;
  if (node) {
    attributes = CO_TRY(co_await file_system_.get_inode_fields(get_inode(*node)));
    if (dentry_mover_.find_replayed_node(entry) != node) {
      co_return make_error(EINTR);  // Unlike other errors, it invalidates no dentry.
    }
    file_system_.add_reference(attributes.id);
  } else {
    const Credentials root_credentials;
    attributes =
        CO_TRY(co_await file_system_.lookup(root_credentials, get_inode(entry.parent), entry.name));
    node = dentry_mover_.select_moved_node(entry, attributes.id);
  }
  if (node == 0) {
    reply_with_entry(request, add_entry(entry, attributes));
  } else {
    ++nodes_.get_node(*node).lookup_count;
    reply_with_entry(request, {.ino = *node, .attr = convert_to_stat(attributes)});
  }
  co_return {};
}

}  // namespace tandemfs
