#include "fuse/process/write_call.h"

#include <fmt/format.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <bit>
#include <climits>
#include <functional>

#include "base/checksum.h"
#include "fuse/process/blocking_call.h"
#include "fuse/process/kernel_stack.h"
#include "fuse/process/procfs_process.h"
#include "fuse/process/system_call.h"
#include "fuse/process/thread_files.h"

namespace tandemfs {
namespace {

// A page fault in the caller's memory can take any time.
constexpr Duration kReadTimeout = std::chrono::seconds(10);
constexpr ptrdiff_t kMaxThreadCount = 64;

std::counting_semaphore<> data_thread_slots(kMaxThreadCount);
std::counting_semaphore<> stack_thread_slots(kMaxThreadCount);

bool read_memory(pid_t thread_id, std::span<const iovec> segments, iovec output) {
  return std::cmp_equal(
      process_vm_readv(thread_id, &output, 1, segments.data(), segments.size(), 0), output.iov_len);
}

// `Word` is the type of the caller's pointers. Returns no segment if the array is unreadable.
template <typename Word>
std::vector<iovec> read_segment_array(pid_t thread_id, const WriteCall& call) {
  std::vector<std::array<Word, 2>> entries(std::min<uint64_t>(call.segment_count, IOV_MAX));
  const iovec array{std::bit_cast<void*>(call.segments_address), std::span(entries).size_bytes()};
  std::vector<iovec> segments;
  if (read_memory(thread_id, {&array, 1}, {entries.data(), array.iov_len})) {
    for (const auto& [address, length] : entries) {
      segments.push_back({std::bit_cast<void*>(uintptr_t{address}), length});
    }
  }
  return segments;
}

Bytes read_segments(pid_t thread_id, const WriteCall& call, uint64_t max_bytes) {
  const std::vector<iovec> segments = call.is_32_bit
                                          ? read_segment_array<uint32_t>(thread_id, call)
                                          : read_segment_array<uint64_t>(thread_id, call);
  size_t byte_count = 0;
  for (const iovec& segment : segments) {
    if (segment.iov_len > max_bytes - byte_count) {
      return {};
    }
    byte_count += segment.iov_len;
  }
  Bytes data(byte_count);
  return read_memory(thread_id, segments, {data.data(), data.size()}) ? data : Bytes();
}

// The stack of a running thread is empty or truncated.
bool has_direct_transfer_frame(pid_t thread_id) {
  const std::string call = read_thread_file(thread_id, "syscall");
  return call == kRunningThreadText ||
         read_thread_file(thread_id, "stack").find(" fuse_direct_io") != std::string::npos ||
         read_thread_file(thread_id, "syscall") != call;
}

}  // namespace

Task<std::optional<WriteCall>> inspect_write_call(pid_t thread_id) {
  const auto registers = parse_system_call_registers(co_await wait_for_system_call_text(thread_id));
  if (!registers) {
    co_return std::nullopt;
  }
  const int64_t number = find_native_number(*registers).value_or(-1);
  const auto& [descriptor, address, count, low_offset, high_offset, flags] = registers->arguments;
  const uint64_t offset = registers->is_32_bit ? high_offset << 32 | low_offset : low_offset;
  WriteCall call{.descriptor = static_cast<uint32_t>(descriptor),
                 .flags = number == SYS_pwritev2 ? flags : 0,
                 .is_32_bit = registers->is_32_bit};
  if (number == SYS_write || number == SYS_pwrite64) {
    call.byte_count = count;
  } else if (number == SYS_writev || number == SYS_pwritev || number == SYS_pwritev2) {
    call.segments_address = address;
    call.segment_count = count;
  } else {
    co_return std::nullopt;
  }
  if (number != SYS_write && number != SYS_writev && offset != UINT64_MAX) {
    call.offset = offset;
  }
  co_return call;
}

std::optional<uint64_t> read_write_call_count(pid_t thread_id) {
  constexpr std::string_view kKey = "\nsyscw: ";
  const std::string text = read_thread_file(thread_id, "io");
  const size_t index = text.find(kKey);
  return index == std::string::npos
             ? std::nullopt
             : std::optional<uint64_t>(std::strtoull(&text[index + kKey.size()], nullptr, 10));
}

Task<std::optional<uint64_t>> identify_write_call(pid_t thread_id, uint64_t handle) {
  const std::optional<KernelStack> stack = co_await KernelStack::read_stack(thread_id);
  if (!stack || !stack->is_in_write_call()) {
    co_return std::nullopt;
  }
  const std::string registers = co_await wait_for_system_call_text(thread_id);
  const uint64_t start_ticks = read_start_ticks(thread_id);
  const std::optional<uint64_t> call_count = read_write_call_count(thread_id);
  if (registers.empty() || start_ticks == 0 || !call_count) {
    co_return std::nullopt;
  }
  const std::string text = fmt::format("{} {} {}", start_ticks, *call_count, registers);
  co_return compute_checksum(as_byte_span(text), handle);
}

Task<Bytes> read_write_call_data(pid_t thread_id, WriteCall call, uint64_t max_bytes) {
  std::optional<Bytes> data =
      co_await run_blocking_call(data_thread_slots, get_time() + kReadTimeout,
                                 std::bind_front(read_segments, thread_id, call, max_bytes));
  co_return std::move(data).value_or(Bytes());
}

// Those files wait for a lock that the thread holds in execve, where it can wait for this daemon.
Task<bool> may_be_in_direct_transfer(pid_t thread_id) {
  const std::optional<bool> result =
      co_await run_blocking_call(stack_thread_slots, get_time() + kReadTimeout,
                                 std::bind_front(has_direct_transfer_frame, thread_id));
  co_return result.value_or(false);
}

}  // namespace tandemfs
