#pragma once

// The processes that procfs shows to the node.

#include <filesystem>
#include <memory>

#include "fs/coherence/caller_process.h"

namespace tandemfs {

// Returns the numeric names in a directory of procfs. Empty on failure.
std::set<uint32_t> list_numeric_names(const std::filesystem::path& directory);

// Omits the node's own process.
std::set<uint32_t> list_process_ids();

// Returns null if the thread has exited or is not visible. Call it before reading the files of
// procfs that decide whether to kill the process.
std::shared_ptr<CallerProcess> open_process(uint32_t thread_id);

// In clock ticks since the boot. Is 0 if the process has been reaped.
uint64_t read_start_ticks(uint32_t process_id);

// Returns the process that had `process_id` at `open_ticks`, or null if it has exited.
std::shared_ptr<CallerProcess> reopen_process(uint32_t process_id, uint64_t open_ticks);

}  // namespace tandemfs
