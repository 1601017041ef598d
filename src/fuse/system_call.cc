#include "fuse/system_call.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/aio_abi.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <bit>
#include <climits>
#include <functional>
#include <thread>

#include "base/counter.h"
#include "fuse/blocking_call.h"
#include "fuse/mount_root.h"
#include "fuse/thread_files.h"

namespace tandemfs {
namespace {

using Kind = SystemCall::Kind;
using Arguments = std::array<uint64_t, 6>;

constexpr Duration kPollInterval = std::chrono::microseconds(100);
constexpr Duration kInspectionTimeout = std::chrono::seconds(1);
// A thread that has queued a request runs until it is next scheduled, at the latest.
constexpr int kMaxAttemptCount = 1000;
// A walk can block on a lock that the inspected thread holds.
constexpr Duration kWalkTimeout = std::chrono::milliseconds(250);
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

// Repeats the thread's walk to the parent of `path`. A symbolic link could lead the daemon
// elsewhere.
std::optional<uint64_t> find_parent_inode_number(pid_t thread_id, int directory,
                                                 const std::filesystem::path& path) {
  const std::string relative_start =
      directory == AT_FDCWD ? "cwd" : fmt::format("fd/{}", directory);
  FileDescriptor parent =
      open_thread_file(thread_id, path.is_absolute() ? "root" : relative_start, O_PATH);
  if (const std::filesystem::path parent_path = path.parent_path().relative_path();
      !parent_path.empty()) {
    parent = resolve_path(parent, parent_path);
  }
  struct statx status{};
  const int result =
      statx(parent.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status);
  return result == 0 ? std::optional(status.stx_ino) : std::nullopt;
}

bool has_named_parent(const std::filesystem::path& path) {
  return std::ranges::any_of(path.parent_path(), [](const std::filesystem::path& component) {
    return component != "." && component != "..";
  });
}

// `arguments` are those of renameat2.
SystemCall decode_rename(pid_t thread_id, const Arguments& arguments) {
  SystemCall call{Kind::kRename,
                  static_cast<uint32_t>(arguments[4]),
                  {read_path(thread_id, arguments[1])},
                  {read_path(thread_id, arguments[3])}};
  for (const auto& [name, directory] :
       {std::pair{&call.source, arguments[0]}, {&call.target, arguments[2]}}) {
    name->directory = static_cast<int>(directory);
    if (!has_named_parent(name->path)) {
      name->parent_inode_number = find_parent_inode_number(thread_id, name->directory, name->path);
    }
  }
  return call;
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
    case SYS_mkdir:
    case SYS_mknod:
    case SYS_symlink:
    case SYS_link:
#endif
    case SYS_mkdirat:
    case SYS_mknodat:
    case SYS_symlinkat:
    case SYS_linkat:
      return {Kind::kCreation};
    case SYS_renameat:
      return decode_rename(thread_id, {arguments[0], arguments[1], arguments[2], arguments[3]});
    case SYS_renameat2:
      return decode_rename(thread_id, arguments);
    case SYS_write:
    case SYS_writev:
    case SYS_pwrite64:
    case SYS_pwritev:
    case SYS_sendfile:
    case SYS_splice:
    case SYS_copy_file_range:
      return {Kind::kWrite};
    case SYS_pwritev2:
      return {Kind::kWrite, arguments[5] & kWriteFlagMask};
    case SYS_io_submit:
      return decode_io_submit(thread_id, arguments[1], arguments[2]);
    case SYS_bind:
      return {Kind::kBind};
    case SYS_fstat:
    case SYS_fchdir:
    case SYS_fchmod:
    case SYS_fchown:
    case SYS_fgetxattr:
    case SYS_flistxattr:
    case SYS_fsetxattr:
    case SYS_fremovexattr:
    case SYS_lseek:
      return {Kind::kWithoutPath};
    case SYS_newfstatat:
    case SYS_statx:
    case SYS_utimensat:
      return {read_path(thread_id, arguments[1]).empty() ? Kind::kWithoutPath : Kind::kOther};
    default:
      return {Kind::kOther};
  }
}

// Of the calls of a 32-bit program, translates only the renames on x86.
std::optional<int64_t> find_native_number(const SystemCallRegisters& call) {
  if (!call.is_32_bit) {
    return call.number;
  }
#ifdef __x86_64__
  // The numbers of <asm/unistd_32.h>, whose macros have the names of the native ones.
  for (const auto& [number, native_number] :
       {std::pair{38, SYS_rename}, {302, SYS_renameat}, {353, SYS_renameat2}}) {
    if (call.number == number) {
      return native_number;
    }
  }
#endif
  return std::nullopt;
}

SystemCall read_system_call(pid_t thread_id) {
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    if (const std::string text = read_thread_file(thread_id, "syscall");
        text != kRunningThreadText) {
      const auto call = parse_system_call_registers(text);
      const auto number = call ? find_native_number(*call) : std::nullopt;
      return number ? decode_system_call(thread_id, *number, call->arguments) : SystemCall();
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return {};
}

}  // namespace

// The event loop must not read a caller's memory: a fault in a mapped file would wait for it.
Task<SystemCall> inspect_system_call(pid_t thread_id) {
  if (thread_id == 0) {
    co_return {};
  }
  inspection_count.add();
  const std::optional<SystemCall> call =
      co_await run_blocking_call(inspection_thread_slots, get_time() + kInspectionTimeout,
                                 std::bind_front(read_system_call, thread_id));
  co_return call.value_or(SystemCall());
}

Task<> resolve_parent(pid_t thread_id, SystemCall::Name& name) {
  const auto number = co_await run_blocking_call(
      inspection_thread_slots, get_time() + kWalkTimeout,
      std::bind_front(find_parent_inode_number, thread_id, name.directory, name.path));
  name.parent_inode_number = number.value_or(std::nullopt);
}

}  // namespace tandemfs
