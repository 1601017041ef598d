#pragma once

#include <filesystem>

#include "membership/mark_store.h"
#include "membership/view.h"

namespace tandemfs {

// Keeps each mark of lock server `server_id` in a file of `directory`, and does the I/O on other
// threads. Creates the directory, and fails unless it is writable.
//
// The cluster of a copy may use the same directory, volume and id, so addresses are part of each
// file's name, and a server writes only its own files. One that has no mark yet starts from its
// cluster's marks of other addresses, because its address may have changed. It never takes their
// final heartbeats, with which it would power off another cluster's nodes.
Result<std::unique_ptr<MarkStore>> open_file_mark_store(const std::filesystem::path& directory,
                                                        const ClusterConfig& config,
                                                        uint32_t server_id);

// For a lock server without the setting state_directory.
std::filesystem::path get_default_mark_directory();

}  // namespace tandemfs
