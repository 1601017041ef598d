#pragma once

// Directory streams that are read only in part.

#include <dirent.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include "base/bytes.h"
#include "cluster/file_helpers.h"

namespace tandemfs {

// Reads at least `min_count` names, or all that remain, with a small buffer.
inline std::vector<std::string> read_names(const FileDescriptor& directory,
                                           size_t min_count = SIZE_MAX) {
  std::vector<std::string> names;
  alignas(dirent64) std::array<char, sizeof(dirent64)> buffer{};
  for (ssize_t byte_count = 1; byte_count > 0 && names.size() < min_count;) {
    byte_count = getdents64(directory.get(), buffer.data(), buffer.size());
    EXPECT_EQ(get_errno(byte_count), 0);
    for (ssize_t offset = 0; offset < byte_count;) {
      const auto* const entry = reinterpret_cast<const dirent64*>(&buffer[offset]);
      names.emplace_back(entry->d_name);
      offset += entry->d_reclen;
    }
  }
  return names;
}

// Returns streams of `path` that have returned "." and "..". Their passes exceed the 16 MiB that a
// node keeps in memory for its next process.
inline std::vector<FileDescriptor> fill_listing_table(const Path& path) {
  for (int index = 0; index < 100; ++index) {
    write_file(path / fmt::format("{:0255}", index), "");
  }
  std::vector<FileDescriptor> directories;
  for (int index = 0; index < 700; ++index) {
    EXPECT_EQ(read_names(directories.emplace_back(open_file(path, O_RDONLY)), 1).size(), 2);
  }
  return directories;
}

// The default leaves the node process space for its log, but not for the passes of
// fill_listing_table.
inline void limit_listing_file(pid_t process_id, rlim_t max_bytes = kMebibyte) {
  const rlimit limit{max_bytes, max_bytes};
  ASSERT_EQ(prlimit(process_id, RLIMIT_FSIZE, &limit, nullptr), 0);
}

}  // namespace tandemfs
