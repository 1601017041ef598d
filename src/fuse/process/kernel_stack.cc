#include "fuse/process/kernel_stack.h"

#include "fuse/process/thread_files.h"
#include "runtime/wait.h"

namespace tandemfs {
namespace {

constexpr Duration kPollInterval = std::chrono::microseconds(100);

}  // namespace

// A running thread's stack is empty or truncated. A signal can wake the thread during a read.
Task<std::optional<KernelStack>> KernelStack::read_stack(pid_t thread_id) {
  while (true) {
    co_await wait_for_system_call_text(thread_id);
    std::string text = read_thread_file(thread_id, "stack");
    if (read_thread_file(thread_id, "syscall") != kRunningThreadText &&
        text == read_thread_file(thread_id, "stack")) {
      const bool has_symbols = text.find(" fuse_") != std::string::npos;
      co_return has_symbols ? std::optional(KernelStack(std::move(text))) : std::nullopt;
    }
    co_await sleep_for(kPollInterval);
  }
}

// The compiler may append a suffix such as ".part.0".
bool KernelStack::has_frame(const std::string& function) const {
  return text_.find(' ' + function + '+') != std::string::npos ||
         text_.find(' ' + function + '.') != std::string::npos;
}

}  // namespace tandemfs
