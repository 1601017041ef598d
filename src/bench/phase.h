#pragma once

#include <functional>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "bench/run_state.h"

namespace tandemfs::bench {

using Worker = std::function<void(size_t mount_index, size_t thread_index)>;

// Runs `worker` on `thread_count` threads for each of `mount_indexes`, with the mount as their
// working directory. Each mount, or with has_process_per_cpu each CPU, has its own process, which
// keeps the descriptor table and the address space locks uncontended. Calls `poll` about every 10
// ms until all have exited.
Status run_on_mounts(RunState& state, const std::vector<size_t>& mount_indexes, size_t thread_count,
                     const Worker& worker, const std::function<void()>& poll);

// Calls `process_item` once for each item below `item_count`, on any of the mounts, and shows
// progress under `label`. Fails at the first error.
Status distribute_items(
    RunState& state, const std::vector<size_t>& mount_indexes, std::string_view label,
    uint64_t item_count,
    const std::function<Status(size_t mount_index, uint64_t item)>& process_item);

// Returns a `poll` function that shows `done_count` out of `total_count` once a second.
std::function<void()> create_progress_printer(const RunState& state, std::string_view label,
                                              const std::atomic<uint64_t>& done_count,
                                              uint64_t total_count);

}  // namespace tandemfs::bench
