#include "fuse/coherence/split_append_gate.h"

#include <functional>

#include "fuse/process/blocking_call.h"
#include "fuse/process/thread_map.h"
#include "fuse/process/write_call.h"

namespace tandemfs {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(1);

bool is_gate_closed = false;
// Of each thread's latest split append. No request shows its end.
ThreadMap<uint64_t> call_numbers;
std::counting_semaphore<> thread_slots(4);

}  // namespace

Task<> begin_split_append(pid_t thread_id, uint64_t call_number) {
  while (is_gate_closed) {
    co_await sleep_for(kPollInterval);
  }
  call_numbers[thread_id] = call_number;
}

// A thread without a request can be in execve, where reading its count waits for this daemon.
Task<> suspend_split_appends(Instant deadline) {
  is_gate_closed = true;
  while (call_numbers.begin() != call_numbers.end()) {
    const auto [thread_id, call_number] = *call_numbers.begin();
    const std::optional<std::optional<uint64_t>> call_count = co_await run_blocking_call(
        thread_slots, deadline, std::bind_front(read_write_call_count, thread_id));
    if (!call_count) {
      co_return;
    }
    if (*call_count == call_number) {
      co_await sleep_for(kPollInterval);
    } else {
      call_numbers.erase(thread_id);
    }
  }
}

void resume_split_appends() { is_gate_closed = false; }

}  // namespace tandemfs
