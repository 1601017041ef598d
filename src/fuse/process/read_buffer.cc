#include "fuse/process/read_buffer.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <bit>
#include <climits>
#include <iterator>
#include <mutex>
#include <sstream>

#include "base/counter.h"
#include "fuse/process/blocking_call.h"
#include "fuse/process/kernel_stack.h"
#include "fuse/process/system_call.h"
#include "fuse/process/thread_files.h"

namespace tandemfs {
namespace {

// A store blocks only if the caller has replaced its buffer's mapping during the call.
constexpr ptrdiff_t kMaxThreadCount = 1024;

std::counting_semaphore<> memory_write_slots(kMaxThreadCount);

Counter refused_read_count("fuse.refused_reads_into_unknown_buffers");

// Returns the fields of a stat file that follow the command name.
std::vector<std::string> read_stat_fields(pid_t thread_id, std::string_view name) {
  const std::string text = read_thread_file(thread_id, name);
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  return {std::istream_iterator<std::string>(fields), std::istream_iterator<std::string>()};
}

// Only another thread's page fault copies a page of the buffer. The fault counts of the process
// include those of its exited threads.
bool may_have_faults_of_other_threads(pid_t thread_id) {
  constexpr size_t kMinorFaultIndex = 7;
  constexpr size_t kMajorFaultIndex = 9;
  constexpr size_t kThreadCountIndex = 17;
  const std::vector<std::string> thread = read_stat_fields(thread_id, "stat");
  if (thread.size() <= kThreadCountIndex || thread[kThreadCountIndex] != "1") {
    return true;
  }
  const std::vector<std::string> process = read_stat_fields(thread_id, "../../stat");
  return process.size() != thread.size() || process[kMinorFaultIndex] != thread[kMinorFaultIndex] ||
         process[kMajorFaultIndex] != thread[kMajorFaultIndex];
}

bool is_vectored_read(const SystemCallRegisters& call) {
  return call.number == SYS_readv || call.number == SYS_preadv || call.number == SYS_preadv2;
}

bool is_plain_read(const SystemCallRegisters& call) {
  return !call.is_32_bit &&
         (call.number == SYS_read || call.number == SYS_pread64 || is_vectored_read(call));
}

// Every other call that reads a file, such as execve, sendfile or finit_module, has a buffer that
// a fork does not copy.
bool may_have_user_buffer(const SystemCallRegisters& call) {
  const std::optional<int64_t> number = find_native_number(call);
  return !number || is_plain_read(call) || number == SYS_io_submit || number == SYS_io_uring_enter;
}

tl::unexpected<Error> refuse_read(pid_t thread_id) {
  refused_read_count.add();
  static std::once_flag warning_flag;
  std::call_once(warning_flag, [=] {
    spdlog::warn(
        "a read by thread {} gets EOPNOTSUPP, because a fork could make it miss its buffer; reads "
        "by io_uring, and threaded ones by AIO, 32-bit programs or overlayfs, need Linux 6.12",
        thread_id);
  });
  return make_error(EOPNOTSUPP);
}

std::optional<uint64_t> find_start_offset(pid_t thread_id, const SystemCallRegisters& call) {
  if (call.number == SYS_read || call.number == SYS_readv ||
      (call.number == SYS_preadv2 && call.arguments[3] == UINT64_MAX)) {
    return find_file_position(thread_id, call.arguments[0]);
  }
  return call.arguments[3];
}

std::vector<iovec> read_segments(const FileDescriptor& memory, const SystemCallRegisters& call) {
  if (!is_vectored_read(call)) {
    return {{std::bit_cast<void*>(call.arguments[1]), call.arguments[2]}};
  }
  std::vector<iovec> segments(std::min<uint32_t>(call.arguments[2], IOV_MAX));
  const size_t size = segments.size() * sizeof(iovec);
  const auto address = static_cast<off_t>(call.arguments[1]);
  return std::cmp_equal(pread(memory.get(), segments.data(), size, address), size)
             ? segments
             : std::vector<iovec>();
}

// `request` expires before the caller can leave its call.
bool store_data(const DirectRead& read, const SystemCallRegisters& call, const Bytes& data,
                const std::weak_ptr<void>& request) {
  const FileDescriptor memory = open_thread_file(read.thread_id, "mem", O_RDWR);
  const auto descriptor = static_cast<uint32_t>(call.arguments[0]);
  const std::optional<uint64_t> start_offset = find_start_offset(read.thread_id, call);
  const std::vector<iovec> segments = read_segments(memory, call);
  // A stacked filesystem may read other data than its caller gets. After the call, the thread ID
  // may belong to another program, whereas `memory` keeps its address space.
  if (identify_file(AT_FDCWD, fmt::format("/proc/{}/fd/{}", read.thread_id, descriptor)) !=
          std::pair(read.device, read.inode_number) ||
      !start_offset || *start_offset > read.offset || request.expired()) {
    return false;
  }
  uint64_t skipped_count = read.offset - *start_offset;
  ByteSpan rest = data;
  for (const iovec& segment : segments) {
    const size_t start = std::min(skipped_count, segment.iov_len);
    const size_t size = std::min(segment.iov_len - start, rest.size());
    const auto address = static_cast<off_t>(std::bit_cast<uintptr_t>(segment.iov_base) + start);
    if (size != 0 && std::cmp_not_equal(pwrite(memory.get(), rest.data(), size, address), size)) {
      return false;
    }
    skipped_count -= start;
    rest = rest.subspan(size);
  }
  return true;
}

}  // namespace

Task<Status> fill_read_buffer(DirectRead read, ByteSpan data) {
  if (data.empty() || !may_have_faults_of_other_threads(read.thread_id)) {
    co_return {};
  }
  const auto call = co_await read_request_registers(read.thread_id);
  if (call && !may_have_user_buffer(*call)) {
    co_return {};
  }
  if (!call || !is_plain_read(*call)) {
    co_return refuse_read(read.thread_id);
  }
  const auto request = std::make_shared<char>();
  // After a timeout, the thread could overwrite a buffer that has been reused.
  const std::optional<bool> is_stored = co_await run_blocking_call(
      memory_write_slots, Instant::max(),
      std::bind_front(store_data, read, *call, Bytes(data.begin(), data.end()),
                      std::weak_ptr<void>(request)));
  co_return is_stored.value_or(false) ? Status() : refuse_read(read.thread_id);
}

}  // namespace tandemfs
