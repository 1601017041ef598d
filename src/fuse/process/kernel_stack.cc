#include "fuse/process/kernel_stack.h"

#include <sys/syscall.h>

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

Task<std::optional<SystemCallRegisters>> read_request_registers(pid_t thread_id) {
  const auto registers = parse_system_call_registers(co_await wait_for_system_call_text(thread_id));
  if (!registers) {
    co_return std::nullopt;
  }
  const std::optional<KernelStack> stack = co_await KernelStack::read_stack(thread_id);
  co_return stack && stack->is_running_task_work() ? SystemCallRegisters{SYS_io_uring_enter}
                                                   : *registers;
}

Task<bool> is_walking_for_rename(pid_t thread_id) {
  if (is_own_thread(thread_id)) {
    co_return false;
  }
  const std::optional<KernelStack> stack = co_await KernelStack::read_stack(thread_id);
  co_return stack && stack->is_walking_path() && stack->is_renaming();
}

}  // namespace tandemfs
