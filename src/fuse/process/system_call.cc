#include "fuse/process/system_call.h"

#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <bit>
#include <climits>
#include <functional>

#include "base/counter.h"
#include "fuse/process/blocking_call.h"
#include "fuse/process/kernel_stack.h"
#include "fuse/process/thread_files.h"

namespace tandemfs {
namespace {

using Kind = SystemCall::Kind;
using Arguments = std::array<uint64_t, 6>;

constexpr Duration kInspectionTimeout = std::chrono::seconds(1);
constexpr ptrdiff_t kMaxInspectionThreadCount = 16;
constexpr uint64_t kMaxControlBlockCount = 4096;
constexpr uint64_t kWriteFlagMask = kWriteFlagAppend | kWriteFlagNoAppend;

std::counting_semaphore<> inspection_thread_slots(kMaxInspectionThreadCount);

Counter inspection_count("fuse.inspected_system_calls");

// Stops at the first unmapped page, and leaves the rest of the `length` bytes zero.
void read_memory(pid_t thread_id, uint64_t address, void* output, size_t length) {
  const iovec local{output, length};
  const iovec remote{std::bit_cast<void*>(address), length};
  process_vm_readv(thread_id, &local, 1, &remote, 1, 0);
}

std::filesystem::path read_path(pid_t thread_id, uint64_t address) {
  char buffer[PATH_MAX + 1] = {};
  read_memory(thread_id, address, buffer, PATH_MAX);
  const std::string_view path(buffer);
  return path.substr(0, path.find_last_not_of('/') + 1);
}

// `arguments` are those of renameat2.
SystemCall decode_rename(pid_t thread_id, const Arguments& arguments) {
  return {.kind = Kind::kRename,
          .flags = static_cast<uint32_t>(arguments[4]),
          .source = read_path(thread_id, arguments[1]),
          .target = read_path(thread_id, arguments[3]),
          .target_directory = static_cast<int>(arguments[2])};
}

// `arguments` are those of writev.
uint64_t sum_segment_bytes(pid_t thread_id, const Arguments& arguments) {
  std::vector<iovec> segments(std::min<uint64_t>(arguments[2], IOV_MAX));
  read_memory(thread_id, arguments[1], segments.data(), segments.size() * sizeof(iovec));
  uint64_t byte_count = 0;
  for (const iovec& segment : segments) {
    byte_count += segment.iov_len;
  }
  return byte_count;
}

// The request may be for any of the writes, so they must agree.
SystemCall decode_io_submit(pid_t thread_id, uint64_t block_count, uint64_t array_address) {
  if (block_count > kMaxControlBlockCount) {
    return {};
  }
  std::vector<uint64_t> addresses(block_count);
  read_memory(thread_id, array_address, addresses.data(), block_count * sizeof(uint64_t));
  SystemCall call;
  for (const uint64_t address : addresses) {
    iocb block{};
    read_memory(thread_id, address, &block, sizeof(block));
    if (block.aio_lio_opcode == IOCB_CMD_PWRITE || block.aio_lio_opcode == IOCB_CMD_PWRITEV) {
      const uint64_t flags = block.aio_rw_flags & kWriteFlagMask;
      if (call.kind == Kind::kWrite && call.flags != flags) {
        return {};
      }
      call = {Kind::kWrite, flags};
    }
  }
  return call;
}

SystemCall decode_system_call(pid_t thread_id, int64_t number, const Arguments& arguments) {
  switch (number) {
#ifdef SYS_open  // Newer architectures have only the calls that take a directory descriptor.
    case SYS_rename:
      return decode_rename(thread_id, {static_cast<uint64_t>(AT_FDCWD), arguments[0],
                                       static_cast<uint64_t>(AT_FDCWD), arguments[1]});
#endif
    case SYS_renameat:
      return decode_rename(thread_id, {arguments[0], arguments[1], arguments[2], arguments[3]});
    case SYS_renameat2:
      return decode_rename(thread_id, arguments);
    case SYS_write:
    case SYS_pwrite64:
      return {.kind = Kind::kWrite, .byte_count = arguments[2]};
    case SYS_writev:
    case SYS_pwritev:
      return {.kind = Kind::kWrite, .byte_count = sum_segment_bytes(thread_id, arguments)};
    case SYS_sendfile:
    case SYS_splice:
    case SYS_copy_file_range:
      return {Kind::kWrite};
    case SYS_pwritev2:
      return {Kind::kWrite, arguments[5] & kWriteFlagMask, sum_segment_bytes(thread_id, arguments)};
    case SYS_io_submit:
      return decode_io_submit(thread_id, arguments[1], arguments[2]);
    default:
      return {Kind::kOther};
  }
}

// Returns the indexes of a call's path arguments, or none if they are unknown.
std::vector<size_t> list_path_arguments(int64_t number) {
  switch (number) {
#ifdef SYS_open
    case SYS_rename:
    case SYS_link:
      return {0, 1};
    case SYS_open:
    case SYS_stat:
    case SYS_lstat:
    case SYS_access:
    case SYS_mkdir:
    case SYS_rmdir:
    case SYS_unlink:
#endif
    case SYS_chdir:
      return {0};
    case SYS_openat:
    case SYS_openat2:
    case SYS_newfstatat:
    case SYS_statx:
    case SYS_faccessat:
    case SYS_mkdirat:
    case SYS_mknodat:
    case SYS_unlinkat:
      return {1};
    case SYS_renameat:
    case SYS_renameat2:
    case SYS_linkat:
      return {1, 3};
    default:
      return {};
  }
}

bool may_have_parent_component(pid_t thread_id, int64_t number, const Arguments& arguments) {
  const std::vector<size_t> indexes = list_path_arguments(number);
  return indexes.empty() || std::ranges::any_of(indexes, [&](size_t index) {
           const std::filesystem::path path = read_path(thread_id, arguments[index]);
           return path.empty() || std::count(path.begin(), path.end(), "..") != 0;
         });
}

SystemCall read_system_call(pid_t thread_id, int64_t number, const Arguments& arguments) {
  SystemCall result = decode_system_call(thread_id, number, arguments);
  result.may_have_parent_component = may_have_parent_component(thread_id, number, arguments);
  return result;
}

}  // namespace

std::optional<int64_t> find_native_number(const SystemCallRegisters& call) {
  if (!call.is_32_bit) {
    return call.number;
  }
#ifdef __x86_64__
  // The numbers of <asm/unistd_32.h>, whose macros have the names of the native ones.
  for (const auto& [number, native_number] : {std::pair{38, SYS_rename},
                                              {302, SYS_renameat},
                                              {353, SYS_renameat2},
                                              {11, SYS_execve},
                                              {358, SYS_execveat},
                                              {4, SYS_write},
                                              {146, SYS_writev},
                                              {181, SYS_pwrite64},
                                              {334, SYS_pwritev},
                                              {379, SYS_pwritev2},
                                              {187, SYS_sendfile},
                                              {239, SYS_sendfile},
                                              {313, SYS_splice},
                                              {377, SYS_copy_file_range}}) {
    if (call.number == number) {
      return native_number;
    }
  }
#endif
  return std::nullopt;
}

// The event loop must not read a caller's memory: a fault in a mapped file would wait for it.
Task<SystemCall> inspect_system_call(pid_t thread_id) {
  inspection_count.add();
  const auto registers = co_await read_request_registers(thread_id);
  const auto number = registers ? find_native_number(*registers) : std::nullopt;
  if (!number) {
    co_return {};
  }
  const std::optional<SystemCall> call = co_await run_blocking_call(
      inspection_thread_slots, get_time() + kInspectionTimeout,
      std::bind_front(read_system_call, thread_id, *number, registers->arguments));
  SystemCall result = call.value_or(SystemCall());
  // A 64-bit thread whose code and stack are below 4 GiB passes for 32-bit, and its stat for a
  // write.
  if (registers->is_32_bit) {
    result.byte_count.reset();
  } else {
    result.number = number;
  }
  co_return result;
}

}  // namespace tandemfs
