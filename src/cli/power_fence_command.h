#pragma once

#include <string>
#include <vector>

#include "net/event_loop.h"

namespace tandemfs {

// Fails unless the first element of `command` is a file that this process may execute.
Status validate_power_fence_command(const std::vector<std::string>& command,
                                    std::string_view setting_name = "power_fence_command");

// Runs `command` without shell expansion, with `target` as a further argument and with this
// process's standard error as its output. Fails unless it exits with status 0. Cancellation kills
// its process group, and so does `timeout`, even while this process is paused.
Task<Status> run_power_fence_command(EventLoop& loop, std::vector<std::string> command,
                                     std::string target, Duration timeout);

}  // namespace tandemfs
