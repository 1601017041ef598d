#pragma once

#include <filesystem>

#include "membership/mark_store.h"

namespace tandemfs {

// Keeps each mark of lock server `server_id` in a file of `directory`, and does the I/O on other
// threads. Creates the directory, and fails unless it is writable.
Result<std::unique_ptr<MarkStore>> open_file_mark_store(const std::filesystem::path& directory,
                                                        uint32_t server_id);

// For a lock server without the setting state_directory.
std::filesystem::path get_default_mark_directory();

}  // namespace tandemfs
