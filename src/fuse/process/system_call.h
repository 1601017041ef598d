#pragma once

// A LOOKUP does not say which system call it serves. procfs does, for a thread that is blocked.
// Reading it takes a thread and several system calls, so only rare paths do it.

#include <sys/types.h>

#include <filesystem>
#include <optional>

#include "fuse/process/thread_files.h"
#include "runtime/task.h"

namespace tandemfs {

inline constexpr uint64_t kWriteFlagAppend = 0x10;    // RWF_APPEND.
inline constexpr uint64_t kWriteFlagNoAppend = 0x20;  // RWF_NOAPPEND, of Linux 6.9.

struct SystemCall {
  enum class Kind : uint8_t {
    // An io_uring worker, most calls of a 32-bit program, or a thread to which a security module
    // denies access.
    kUnknown,
    kOther,
    kRename,
    kWrite,
  };

  Kind kind = Kind::kUnknown;
  uint64_t flags = 0;  // Of kRename. For kWrite, 0 or one of the two constants above.
  // Of kWrite: the bytes that the whole call writes. Unknown for AIO, splices and 32-bit programs.
  std::optional<uint64_t> byte_count;
  // Of kRename, without trailing slashes.
  std::filesystem::path source;
  std::filesystem::path target;
  int target_directory = -1;  // Of kRename: the caller's descriptor, or AT_FDCWD.
  // False only if the paths are known to have no component "..".
  bool may_have_parent_component = true;
  std::optional<int64_t> number;  // It can be known even if `kind` is kUnknown.
};

// Of the calls of a 32-bit program, translates only renames, writes, splices and execve, on x86.
std::optional<int64_t> find_native_number(const SystemCallRegisters& call);

// Requires that the thread is waiting, or about to wait, for an unanswered request.
Task<SystemCall> inspect_system_call(pid_t thread_id);

}  // namespace tandemfs
