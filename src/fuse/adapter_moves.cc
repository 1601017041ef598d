// The part of FuseAdapter that serves requests on directories which another mount has moved.

#include <csignal>

#include "fuse/adapter.h"
#include "fuse/conversions.h"
#include "fuse/request.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// After this time the caller is suspected of holding a kernel lock that the helper needs. ESTALE
// makes it release that lock and start again. A second ESTALE would fail its call.
constexpr Duration kRestartDelay = 200ms;
constexpr Duration kFailureDelay = 10s;

}  // namespace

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
                                           : get_time() - kRestartDelay < last_parent_restart_time_;
  if (co_await move_follower_.wait_for_current_parent(
          id, is_restarted ? kFailureDelay : kRestartDelay)) {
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
