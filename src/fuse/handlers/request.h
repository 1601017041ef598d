#pragma once

// Runs the handler of a request as a coroutine. A handler replies if and only if it succeeds.

#include <fuse_lowlevel.h>

#include <functional>

#include "fuse/handlers/context.h"

namespace tandemfs {

// A request whose coroutine may be cancelled at shutdown, in which case it fails with ENOTCONN.
struct CancelledRequestReplier {
  void operator()(fuse_req_t request) const { fuse_reply_err(request, ENOTCONN); }
};
using PendingRequest = std::unique_ptr<fuse_req, CancelledRequestReplier>;

inline MountContext& get_context(fuse_req_t request) {
  return *static_cast<MountContext*>(fuse_req_userdata(request));
}

// Can be 0 only for the requests that CallerFilter serves for any caller.
inline pid_t get_thread_id(fuse_req_t request) { return fuse_req_ctx(request)->pid; }

// Runs `handler`, and replies with its error if it fails.
void start_request(MountContext& context, fuse_req_t request, Task<Status> handler);
// For a request that can be part of a permission check, in the middle of a path walk.
void start_attribute_request(MountContext& context, fuse_req_t request, NodeId node,
                             Task<Status> handler);
// For READLINK, after which the path walk continues.
void start_link_read(MountContext& context, fuse_req_t request, Task<Status> handler);

// `handler` takes MountContext&, `request` and `arguments`, and returns Task<Status>.
template <typename Handler, typename... Arguments>
void start_handler(Handler handler, fuse_req_t request, Arguments&&... arguments) {
  MountContext& context = get_context(request);
  start_request(context, request, handler(context, request, std::forward<Arguments>(arguments)...));
}

inline Status reply_with_success(fuse_req_t request) {
  fuse_reply_err(request, 0);
  return {};
}

}  // namespace tandemfs
