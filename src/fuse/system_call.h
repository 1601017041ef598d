#pragma once

// A LOOKUP does not say which system call it serves. procfs does, for a thread that is blocked.
// Reading it takes a thread and several system calls, so only rare paths do it.

#include <sys/types.h>

#include <filesystem>

#include "runtime/task.h"

namespace tandemfs {

struct SystemCall {
  enum class Kind : uint8_t {
    kUnknown,  // The thread is outside the daemon's PID namespace, or ptrace access is denied.
    kOther,
    kRename,
    kOpen,
    kSocketSend,  // connect, or a send to an address.
    kSplice,      // sendfile, splice or copy_file_range.
  };

  Kind kind = Kind::kUnknown;
  uint64_t flags = 0;  // Of kRename and kOpen.
  // Of kRename, without trailing slashes.
  std::filesystem::path source_path;
  std::filesystem::path target_path;
};

// Requires that the thread is waiting, or about to wait, for an unanswered request.
Task<SystemCall> inspect_system_call(pid_t thread_id);

}  // namespace tandemfs
