#pragma once

#include <cstdio>
#include <memory>
#include <span>

#include "base/bytes.h"
#include "base/result.h"
#include "fs/types.h"

namespace tandemfs {

// The entries that a directory scan has found, in cookie order. Beyond a fixed amount of memory
// they go to an anonymous temporary file, so that the scan never waits for its reader.
class EntrySpool {
 public:
  // Gives the entry the cookie `min_cookie`, or the next unused one if that is taken.
  Status append_entry(std::string_view name, uint64_t inode_number, uint8_t type,
                      uint64_t min_cookie);

  // Returns up to `max_count` entries whose cookies exceed `cookie`.
  Result<std::vector<ListedEntry>> read_entries(uint64_t cookie, size_t max_count) const;

  uint64_t get_last_cookie() const { return segments_.empty() ? 0 : segments_.back().last_cookie; }
  uint64_t get_entry_count() const { return entry_count_; }

 private:
  struct Segment {
    uint64_t last_cookie = 0;
    Bytes bytes;  // Empty once the segment is in the file.
    uint64_t file_offset = 0;
    size_t byte_count = 0;
  };

  struct FileCloser {
    void operator()(std::FILE* file) const;
  };

  Status write_last_segment();

  std::vector<Segment> segments_;
  std::unique_ptr<std::FILE, FileCloser> file_;
  uint64_t file_bytes_ = 0;
  uint64_t entry_count_ = 0;
};

}  // namespace tandemfs
