#pragma once

#include <gtest/gtest.h>
#include <linux/capability.h>
#include <sched.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <optional>

#include "cluster/file_helpers.h"

namespace tandemfs {

// Runs `function` on a thread that keeps its user and has only the capabilities in `mask`.
inline void run_with_capabilities(uint32_t mask, const std::function<void()>& function) {
  run_in_parallel(1, [&](size_t) {
    __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
    __user_cap_data_struct sets[_LINUX_CAPABILITY_U32S_3] = {
        {.effective = mask, .permitted = mask}};
    ASSERT_EQ(syscall(SYS_capset, &header, sets), 0);
    function();
  });
}

inline void run_without_capabilities(const std::function<void()>& function) {
  run_with_capabilities(0, function);
}

// Returns the errno that `function` returns in a child process, whose new user namespace maps the
// IDs below 65536 to themselves. Returns nullopt if no such namespace can be created.
inline std::optional<int> run_in_user_namespace(const std::function<int()>& function) {
  const pid_t child = fork();
  if (child == 0) {
    _exit(unshare(CLONE_NEWUSER) == 0 && raise(SIGSTOP) == 0 ? function() : 0);
  }
  int status = 0;
  if (child < 0 || waitpid(child, &status, WUNTRACED) != child || !WIFSTOPPED(status)) {
    return std::nullopt;
  }
  const auto write_map = [&](const char* name) {
    std::ofstream map(Path("/proc") / std::to_string(child) / name);
    return (map << "0 0 65536").flush().good();
  };
  kill(child, write_map("uid_map") && write_map("gid_map") ? SIGCONT : SIGKILL);
  EXPECT_EQ(waitpid(child, &status, 0), child);
  return WIFEXITED(status) ? std::optional(WEXITSTATUS(status)) : std::nullopt;
}

}  // namespace tandemfs
