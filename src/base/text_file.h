#pragma once

// Small files that are read and written whole: keys, configuration, pid files.

#include <sys/types.h>

#include <filesystem>

#include "base/result.h"

namespace tandemfs {

// Fails with EFBIG for a file above 1 MiB.
Result<std::string> read_text_file(const std::filesystem::path& path);

enum class IfExists { kFail, kReplace };

// Creates `path` with `mode`, atomically and durably.
Status write_text_file(const std::filesystem::path& path, std::string_view text, mode_t mode,
                       IfExists if_exists);

}  // namespace tandemfs
