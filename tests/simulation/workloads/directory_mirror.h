#pragma once

#include "simulation/workloads/workload.h"

namespace tandemfs {

// Keeps a copy of the names in the workload's last subdirectory from the events of a watch, and
// lists it only when the watch says so. Once `should_stop` is true and no event has come for a
// while, fails unless the copy equals a listing. That requires that nobody changes the directory.
Task<Status> mirror_directory(FileSystem& file_system, const Workload& workload,
                              std::function<bool()> should_stop);

}  // namespace tandemfs
