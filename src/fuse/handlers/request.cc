#include "fuse/handlers/request.h"

namespace tandemfs {
namespace {

Task<> reply_on_failure(PendingRequest pending, Task<Status> handler) {
  const Status status = co_await handler;
  fuse_req_t request = pending.release();
  if (!status) {
    fuse_reply_err(request, status.error().code);
  }
}

}  // namespace

void start_request(MountContext& context, fuse_req_t request, Task<Status> handler) {
  context.connection.bind_current_request(request);
  context.rename_guard.record_other_request(get_thread_id(request));
  context.walk_barrier.leave_directory(get_thread_id(request));
  context.requests.spawn(reply_on_failure(PendingRequest(request), std::move(handler)));
}

void start_attribute_request(MountContext& context, fuse_req_t request, NodeId node,
                             Task<Status> handler) {
  if (context.get_inode(node).is_directory) {
    context.rename_guard.record_permission_check(get_thread_id(request));
    context.requests.spawn(reply_on_failure(PendingRequest(request), std::move(handler)));
  } else {
    start_request(context, request, std::move(handler));
  }
}

void start_link_read(MountContext& context, fuse_req_t request, Task<Status> handler) {
  context.rename_guard.record_symbolic_link(get_thread_id(request));
  context.requests.spawn(reply_on_failure(PendingRequest(request), std::move(handler)));
}

}  // namespace tandemfs
