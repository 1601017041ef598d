#pragma once

// The files of /proc/TID, for a thread that has sent a request.

#include <fcntl.h>

#include <array>
#include <optional>
#include <span>
#include <string>

#include "base/file_descriptor.h"
#include "runtime/task.h"

namespace tandemfs {

bool is_own_thread(pid_t thread_id);

// Returns the device and the inode number from the kernel's cache, whatever the filesystem.
std::optional<std::pair<dev_t, uint64_t>> identify_file(int directory, const std::string& path);

// Returns an empty descriptor on failure.
FileDescriptor open_thread_file(pid_t thread_id, std::string_view name, int flags = O_RDONLY);

// These return the current content, which is empty on failure.
std::string read_thread_file(const FileDescriptor& file);
std::string read_thread_file(pid_t thread_id, std::string_view name);
// The same for a content that fits into `buffer`.
std::string_view read_thread_file(const FileDescriptor& file, std::span<char> buffer);
// The same for a file of many records, where a short read does not mean the end.
std::string read_thread_table(pid_t thread_id, std::string_view name);

// The kernel advances the position only when a call returns.
std::optional<uint64_t> find_file_position(pid_t thread_id, uint32_t descriptor);

// Whether the thread is in the node's user namespace. Returns false if that is unknown.
bool is_in_own_user_namespace(pid_t thread_id);
// The same for the mount namespace of the calling thread.
bool is_in_own_mount_namespace(pid_t thread_id);

// Returns the value of the line `key` in the content of "status", or an empty string.
std::string_view find_status_value(std::string_view status, std::string_view key);
// Returns a mask of the capabilities in the thread's own user namespace.
uint64_t parse_effective_capabilities(std::string_view status);

// Returns 0 if the thread has exited, or the kernel has no scheduler statistics.
uint64_t read_cpu_time_ns(pid_t thread_id);

// Also returns once the thread has used 5 ms of CPU time. Returns false at once if the kernel has
// no scheduler statistics.
Task<bool> wait_until_thread_sleeps(pid_t thread_id);

// The content of "syscall" until the thread has begun to wait.
inline constexpr std::string_view kRunningThreadText = "running\n";
// Returns the first other content. Requires an unanswered synchronous request of the thread. There
// is no timeout, because a busy machine can delay the thread for any time.
Task<std::string> wait_for_system_call_text(pid_t thread_id);

struct SystemCallRegisters {
  int64_t number = 0;
  std::array<uint64_t, 6> arguments{};
  bool is_32_bit = false;  // Such a program has other call numbers.
};

// Parses the content of "syscall". Returns nullopt for an io_uring worker or a kernel thread.
std::optional<SystemCallRegisters> parse_system_call_registers(std::string_view text);
// Parses less, and also returns nullopt if the stack pointer may be that of a 32-bit program.
std::optional<int64_t> parse_system_call_number(std::string_view text);

}  // namespace tandemfs
