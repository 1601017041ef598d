#include "fuse/vectored_write.h"

#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <bit>
#include <climits>
#include <functional>

#include "fs/ledger.h"
#include "fuse/blocking_call.h"
#include "fuse/system_call.h"
#include "fuse/thread_files.h"

namespace tandemfs {
namespace {

constexpr size_t kMaxRequestPageCount = 256;
// A segment can add two partial pages to the 64 pages of kMaxAtomicWriteBytes.
constexpr size_t kMaxUnsplitSegmentCount = 96;
// A fault in the caller's memory can take any time.
constexpr Duration kMemoryReadTimeout = std::chrono::seconds(10);
constexpr ptrdiff_t kMaxThreadCount = 16;

std::counting_semaphore<> memory_read_slots(kMaxThreadCount);

bool is_vectored_write_at(pid_t thread_id, const SystemCallRegisters& call, uint64_t offset) {
  if (call.is_32_bit ||
      (call.number == SYS_pwritev2 && (call.arguments[5] & kWriteFlagAppend) != 0)) {
    return false;
  }
  if (call.number == SYS_writev ||
      (call.number == SYS_pwritev2 && call.arguments[3] == UINT64_MAX)) {
    return find_file_position(thread_id, call.arguments[0]) == offset;
  }
  return (call.number == SYS_pwritev || call.number == SYS_pwritev2) && call.arguments[3] == offset;
}

// Returns an empty value if the segments are unreadable or exceed `max_bytes`.
Bytes read_segments(pid_t thread_id, uint64_t address, size_t segment_count, uint64_t max_bytes) {
  std::vector<iovec> segments(segment_count);
  const iovec local_array{segments.data(), segment_count * sizeof(iovec)};
  const iovec remote_array{std::bit_cast<void*>(address), local_array.iov_len};
  if (std::cmp_not_equal(process_vm_readv(thread_id, &local_array, 1, &remote_array, 1, 0),
                         local_array.iov_len)) {
    return {};
  }
  size_t byte_count = 0;
  for (const iovec& segment : segments) {
    if (segment.iov_len > max_bytes - byte_count) {
      return {};
    }
    byte_count += segment.iov_len;
  }
  Bytes data(byte_count);
  const iovec buffer{data.data(), byte_count};
  const ssize_t read_count =
      process_vm_readv(thread_id, &buffer, 1, segments.data(), segment_count, 0);
  return std::cmp_equal(read_count, byte_count) ? data : Bytes();
}

}  // namespace

Task<Bytes> read_split_write(pid_t thread_id, uint64_t offset, ByteSpan prefix) {
  if (thread_id == 0 || prefix.size() < kMaxRequestPageCount ||
      prefix.size() >= kMaxAtomicWriteBytes) {
    co_return {};
  }
  const auto call = parse_system_call_registers(co_await wait_for_system_call_text(thread_id));
  rlimit size_limit{};
  if (!call || call->arguments[2] <= kMaxUnsplitSegmentCount || call->arguments[2] > IOV_MAX ||
      !is_vectored_write_at(thread_id, *call, offset) ||
      prlimit(thread_id, RLIMIT_FSIZE, nullptr, &size_limit) != 0 || size_limit.rlim_cur < offset) {
    co_return {};
  }
  auto read =
      std::bind_front(read_segments, thread_id, call->arguments[1], call->arguments[2],
                      std::min<uint64_t>(kMaxAtomicWriteBytes, size_limit.rlim_cur - offset));
  Bytes data = (co_await run_blocking_call(memory_read_slots, get_time() + kMemoryReadTimeout,
                                           std::move(read)))
                   .value_or(Bytes());
  if (data.size() <= prefix.size() || !std::equal(prefix.begin(), prefix.end(), data.begin())) {
    co_return {};
  }
  co_return data;
}

}  // namespace tandemfs
