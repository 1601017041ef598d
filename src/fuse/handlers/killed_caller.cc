#include "fuse/handlers/killed_caller.h"

#include <charconv>
#include <csignal>

#include "fuse/process/thread_files.h"

namespace tandemfs {
namespace {

// The kernel sends one INTERRUPT, for the first signal, and the fatal one may follow later.
constexpr Duration kSignalPollInterval = std::chrono::milliseconds(500);

Task<Status> wait_and_run_handler(FileSystem& file_system, const Request& request,
                                  Task<Status> handler) {
  while (!co_await run_with_timeout(file_system.wait_for_end_of_stall(), kSignalPollInterval)) {
    if (is_caller_killed(request)) {
      co_return make_error(EINTR);
    }
  }
  co_return co_await handler;
}

}  // namespace

// The kernel interrupts a request for any signal. A fatal one makes SIGKILL pending in each thread.
bool is_caller_killed(const Request& request) {
  if (!request.is_interrupted) {
    return false;
  }
  const std::string status = read_thread_file(request.get_thread_id(), "status");
  const std::string_view digits = find_status_value(status, "SigPnd");
  uint64_t pending_mask = 0;
  std::from_chars(digits.begin(), digits.end(), pending_mask, 16);
  return (pending_mask >> (SIGKILL - 1) & 1) != 0;
}

Task<Status> run_after_stall(FileSystem& file_system, const Request& request,
                             Task<Status> handler) {
  return file_system.is_stalled() ? wait_and_run_handler(file_system, request, std::move(handler))
                                  : std::move(handler);
}

}  // namespace tandemfs
