#include "fuse/process/thread_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <csignal>
#include <cstring>
#include <sstream>

#include "base/counter.h"
#include "runtime/wait.h"

namespace tandemfs {
namespace {

constexpr Duration kPollInterval = std::chrono::microseconds(100);

Counter read_count("fuse.procfs_reads");

// The text of the link identifies the namespace. To follow the link would allocate an inode.
std::string read_namespace_link(pid_t thread_id, std::string_view type) {
  char text[64];
  const std::string path = fmt::format("/proc/{}/ns/{}", thread_id, type);
  return {text,
          static_cast<size_t>(std::max<ssize_t>(readlink(path.c_str(), text, sizeof(text)), 0))};
}

bool is_in_own_namespace(pid_t thread_id, std::string_view type) {
  const std::string text = read_namespace_link(thread_id, type);
  return !text.empty() && text == read_namespace_link(gettid(), type);
}

}  // namespace

bool is_own_thread(pid_t thread_id) { return tgkill(getpid(), thread_id, 0) == 0; }

std::optional<std::pair<dev_t, uint64_t>> identify_file(int directory, const std::string& path) {
  struct statx status{};
  if (statx(directory, path.c_str(), AT_STATX_DONT_SYNC | AT_EMPTY_PATH, STATX_INO, &status) != 0) {
    return std::nullopt;
  }
  return std::pair(makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino);
}

FileDescriptor open_thread_file(pid_t thread_id, std::string_view name, int flags) {
  const std::string path = fmt::format("/proc/{0}/task/{0}/{1}", thread_id, name);
  return FileDescriptor(open(path.c_str(), flags | O_CLOEXEC));
}

std::string read_thread_file(const FileDescriptor& file) {
  read_count.add(file ? 1 : 0);
  std::string content;
  char buffer[4096];
  for (ssize_t byte_count = sizeof(buffer); file && byte_count == sizeof(buffer);) {
    byte_count = pread(file.get(), buffer, sizeof(buffer), std::ssize(content));
    content.append(buffer, std::max<ssize_t>(byte_count, 0));
  }
  return content;
}

std::string_view read_thread_file(const FileDescriptor& file, std::span<char> buffer) {
  read_count.add(file ? 1 : 0);
  const ssize_t byte_count = file ? pread(file.get(), buffer.data(), buffer.size(), 0) : 0;
  return {buffer.data(), static_cast<size_t>(std::max<ssize_t>(byte_count, 0))};
}

std::string read_thread_file(pid_t thread_id, std::string_view name) {
  return read_thread_file(open_thread_file(thread_id, name));
}

std::string read_thread_table(pid_t thread_id, std::string_view name) {
  const FileDescriptor file = open_thread_file(thread_id, name);
  read_count.add();
  std::string content;
  char buffer[4096];
  ssize_t byte_count = 0;
  while ((byte_count = read(file.get(), buffer, sizeof(buffer))) > 0) {
    content.append(buffer, byte_count);
  }
  return byte_count == 0 ? content : "";
}

std::optional<uint64_t> find_file_position(pid_t thread_id, uint32_t descriptor) {
  std::istringstream text(read_thread_file(thread_id, fmt::format("fdinfo/{}", descriptor)));
  std::string key;
  uint64_t position = 0;
  return text >> key >> position && key == "pos:" ? std::optional(position) : std::nullopt;
}

bool is_in_own_user_namespace(pid_t thread_id) { return is_in_own_namespace(thread_id, "user"); }

bool is_in_own_mount_namespace(pid_t thread_id) { return is_in_own_namespace(thread_id, "mnt"); }

std::string_view find_status_value(std::string_view status, std::string_view key) {
  const std::string prefix = fmt::format("\n{}:\t", key);
  const size_t index = status.find(prefix);
  status.remove_prefix(index == std::string_view::npos ? status.size() : index + prefix.size());
  return status.substr(0, status.find('\n'));
}

uint64_t parse_effective_capabilities(std::string_view status) {
  return std::strtoull(std::string(find_status_value(status, "CapEff")).c_str(), nullptr, 16);
}

uint64_t read_cpu_time_ns(pid_t thread_id) {
  return std::strtoull(read_thread_file(thread_id, "schedstat").c_str(), nullptr, 10);
}

// Unlike "stat" and "syscall", these two files take no lock that a thread holds during a request.
Task<bool> wait_until_thread_sleeps(pid_t thread_id) {
  // Far more CPU time than a thread needs to send a request or to apply a reply.
  constexpr uint64_t kMaxRunTimeNs = 5'000'000;
  if (!open_thread_file(getpid(), "schedstat")) {
    co_return false;
  }
  const auto read_sleep_count = [=]() -> std::optional<std::string> {
    const std::string status = read_thread_file(thread_id, "status");
    if (!find_status_value(status, "State").starts_with('R')) {
      return std::nullopt;
    }
    return std::string(find_status_value(status, "voluntary_ctxt_switches"));
  };
  const std::optional<std::string> sleep_count = read_sleep_count();
  const uint64_t end_time_ns = read_cpu_time_ns(thread_id) + kMaxRunTimeNs;
  while (sleep_count && read_sleep_count() == sleep_count &&
         read_cpu_time_ns(thread_id) < end_time_ns) {
    co_await sleep_for(kPollInterval);
  }
  co_return true;
}

Task<std::string> wait_for_system_call_text(pid_t thread_id) {
  while (true) {
    if (std::string text = read_thread_file(thread_id, "syscall"); text != kRunningThreadText) {
      co_return text;
    }
    co_await sleep_for(kPollInterval);
  }
}

// The text is the call's number, six arguments, the stack pointer and the program counter.
std::optional<SystemCallRegisters> parse_system_call_registers(std::string_view text) {
  SystemCallRegisters registers;
  const char* position = std::from_chars(text.begin(), text.end(), registers.number).ptr;
  const auto read_register = [&] {
    constexpr std::string_view kPrefix = " 0x";
    uint64_t value = 0;
    if (std::string_view(position, text.end()).starts_with(kPrefix)) {
      position = std::from_chars(position + kPrefix.size(), text.end(), value, 16).ptr;
    }
    return value;
  };
  std::ranges::generate(registers.arguments, read_register);
  const uint64_t stack_pointer = read_register();
  const uint64_t program_counter = read_register();
  registers.is_32_bit = std::max(stack_pointer, program_counter) <= UINT32_MAX;
  return program_counter != 0 ? std::optional(registers) : std::nullopt;
}

std::optional<int64_t> parse_system_call_number(std::string_view text) {
  constexpr ptrdiff_t kMax32BitFieldBytes = std::string_view(" 0xffffffff").size();
  int64_t number = -1;
  std::from_chars(text.begin(), text.end(), number);
  // The text ends with the stack pointer and the program counter.
  const auto find_last_space = [&](const char* end) {
    return static_cast<const char*>(memrchr(text.data(), ' ', end - text.data()));
  };
  const char* const end = find_last_space(text.end());
  const char* const start = end != nullptr ? find_last_space(end) : nullptr;
  const bool is_known = number >= 0 && start != nullptr && !text.ends_with(" 0x0\n") &&
                        end - start > kMax32BitFieldBytes;
  return is_known ? std::optional(number) : std::nullopt;
}

}  // namespace tandemfs
