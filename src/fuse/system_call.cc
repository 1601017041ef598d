#include "fuse/system_call.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <bit>
#include <climits>
#include <fstream>
#include <functional>
#include <sstream>
#include <thread>

#include "base/counter.h"
#include "fuse/blocking_call.h"

namespace tandemfs {
namespace {

using Kind = SystemCall::Kind;
using Arguments = std::array<uint64_t, 6>;

constexpr Duration kPollInterval = std::chrono::microseconds(100);
constexpr Duration kInspectionTimeout = std::chrono::seconds(1);
// A thread that has queued a request runs until it is next scheduled, at the latest.
constexpr int kMaxAttemptCount = 1000;
constexpr ptrdiff_t kMaxInspectionThreadCount = 16;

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

SystemCall::Name read_name(pid_t thread_id, uint64_t directory_argument, uint64_t address) {
  SystemCall::Name name{read_path(thread_id, address)};
  const std::filesystem::path parent = name.path.parent_path();
  if (std::ranges::all_of(parent, [](const std::filesystem::path& component) {
        return component == "." || component == "..";
      })) {
    const auto directory = static_cast<int>(directory_argument);
    const std::string path = fmt::format(
        "/proc/{0}/task/{0}/{1}/{2}", thread_id,
        directory == AT_FDCWD ? "cwd" : fmt::format("fd/{}", directory), parent.native());
    // Must send no request: after SIGKILL, a thread that waits for its own daemon never exits.
    struct statx status{};
    if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) == 0) {
      name.parent_inode_number = status.stx_ino;
    }
  }
  return name;
}

SystemCall decode_system_call(pid_t thread_id, int64_t number, const Arguments& arguments) {
  const auto decode_rename = [&](uint32_t flags) {
    return SystemCall{Kind::kRename, flags, read_name(thread_id, arguments[0], arguments[1]),
                      read_name(thread_id, arguments[2], arguments[3])};
  };
  const auto decode_open = [&](uint64_t flags, size_t path_index) {
    return SystemCall{Kind::kOpen, flags, {read_path(thread_id, arguments[path_index])}};
  };
  switch (number) {
#ifdef SYS_open  // Newer architectures have only the calls that take a directory descriptor.
    case SYS_rename:
      return {Kind::kRename, 0, read_name(thread_id, AT_FDCWD, arguments[0]),
              read_name(thread_id, AT_FDCWD, arguments[1])};
    case SYS_open:
      return decode_open(arguments[1], 0);
    case SYS_creat:
      return decode_open(O_WRONLY, 0);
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
      return decode_rename(0);
    case SYS_renameat2:
      return decode_rename(arguments[4]);
    case SYS_openat:
      return decode_open(arguments[2], 1);
    case SYS_openat2: {
      SystemCall call = decode_open(0, 1);  // The flags are the first member of struct open_how.
      read_memory(thread_id, arguments[2], &call.flags, sizeof(call.flags));
      return call;
    }
    case SYS_connect:
    case SYS_sendto:
    case SYS_sendmsg:
    case SYS_sendmmsg:
      return {Kind::kSocketSend};
    case SYS_bind:
    case SYS_fstat:
    case SYS_fchdir:
    case SYS_fchmod:
    case SYS_fchown:
    case SYS_fgetxattr:
    case SYS_flistxattr:
    case SYS_fsetxattr:
    case SYS_fremovexattr:
    case SYS_lseek:
      return {Kind::kNotRestartable};
    case SYS_newfstatat:
    case SYS_statx:
    case SYS_utimensat:
      return {read_path(thread_id, arguments[1]).empty() ? Kind::kNotRestartable : Kind::kOther};
    default:
      return {Kind::kOther};
  }
}

SystemCall read_system_call(pid_t thread_id) {
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    std::string line;
    std::getline(std::ifstream(fmt::format("/proc/{0}/task/{0}/syscall", thread_id)), line);
    if (line != "running") {
      std::istringstream fields(line);
      int64_t number = 0;
      if (!(fields >> number)) {
        return {};
      }
      Arguments arguments{};
      for (uint64_t& argument : arguments) {
        fields >> std::hex >> argument;
      }
      uint64_t stack_pointer = 0;
      uint64_t program_counter = 0;
      fields >> stack_pointer >> program_counter;
      // A 32-bit program has other call numbers. For an io_uring worker both values are 0.
      const bool is_native = std::max(stack_pointer, program_counter) > UINT32_MAX;
      return is_native ? decode_system_call(thread_id, number, arguments) : SystemCall();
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

}  // namespace tandemfs
