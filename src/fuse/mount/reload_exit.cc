#include "fuse/mount/reload_exit.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "fuse/coherence/split_append_gate.h"

namespace tandemfs {
namespace {

constexpr Duration kLockPollInterval = std::chrono::microseconds(200);
constexpr Duration kWriteBufferTimeout = std::chrono::seconds(2);
// Is within the time after which the supervisor gives the reload up.
constexpr Duration kSplitAppendTimeout = std::chrono::seconds(5);

// A successor would lack the content of write buffers.
Task<bool> may_exit(FileSystem* file_system, ExitRequest request, Duration timeout) {
  if (file_system == nullptr) {
    co_return true;
  }
  const bool has_no_buffers = co_await file_system->suspend_write_buffering(timeout);
  co_return request == ExitRequest::kForced || has_no_buffers;
}

// Returns if the request has been withdrawn.
Task<> serve_exit_request(std::atomic<ExitRequest>& shared_request, FileSystem* file_system) {
  for (ExitRequest request{}; (request = shared_request) != ExitRequest::kNone;
       co_await sleep_for(kLockPollInterval)) {
    if (!co_await may_exit(file_system, request, kWriteBufferTimeout)) {
      continue;
    }
    if (file_system != nullptr) {
      co_await suspend_split_appends(get_time() + kSplitAppendTimeout);
      co_await file_system->suspend_membership();
    }
    // A write may have been buffered before the session ended.
    if (co_await may_exit(file_system, request, Duration::zero()) &&
        shared_request.compare_exchange_strong(request, ExitRequest::kAccepted)) {
      spdlog::info("exiting for a reload");
      std::_Exit(EXIT_SUCCESS);
    }
    if (file_system != nullptr) {
      file_system->resume_membership();
      resume_split_appends();
    }
  }
  if (file_system != nullptr) {
    file_system->resume_write_buffering();
  }
}

}  // namespace

Task<> exit_on_reload(EventLoop& loop, SupervisorLink& link, FileSystem* file_system) {
  const std::unique_ptr<Poller::Watcher> watcher = loop.watch_input(link.message_socket.get());
  while (true) {
    char byte = 0;
    while (recv(link.message_socket.get(), &byte, 1, MSG_DONTWAIT) > 0) {
    }
    if (link.get_exit_request() == ExitRequest::kNone) {
      co_await watcher->wait_for_event();
    } else {
      co_await serve_exit_request(link.get_exit_request(), file_system);
    }
  }
}

}  // namespace tandemfs
