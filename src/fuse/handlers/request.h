#pragma once

// What every libfuse callback and request handler needs.

#include <functional>

#include "fuse/handlers/adapter.h"

namespace tandemfs {

inline FuseAdapter& get_adapter(fuse_req_t request) {
  return *static_cast<FuseAdapter*>(fuse_req_userdata(request));
}

// Can be 0 only for the requests that CallerFilter serves for any caller.
inline pid_t get_thread_id(fuse_req_t request) { return fuse_req_ctx(request)->pid; }

// `handler` is a member of FuseAdapter, or a function with FuseAdapter& as its first parameter.
// It returns Task<Status>, and replies if and only if it succeeds.
template <typename Handler, typename... Arguments>
void start_handler(Handler handler, fuse_req_t request, Arguments&&... arguments) {
  FuseAdapter& adapter = get_adapter(request);
  adapter.start_request(
      request, std::invoke(handler, adapter, request, std::forward<Arguments>(arguments)...));
}

inline Status reply_with_success(fuse_req_t request) {
  fuse_reply_err(request, 0);
  return {};
}

}  // namespace tandemfs
