#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "fs/types.h"
#include "runtime/task.h"

namespace tandemfs {

inline constexpr uint64_t kFirstNameCookie = 3;  // "." and ".." have 1 and 2.

// A pass over a directory, including "." and "..". It shows each entry that exists throughout
// the pass once, and exactly one name of each rename within the directory.
class DirectoryListing {
 public:
  virtual ~DirectoryListing() = default;

  // Returns some of the entries that directly follow `cookie`, as in packed_entries.h, and none at
  // the end. Cookie 0 starts a new pass. Any earlier cookie may be given again. One call may be in
  // progress at a time.
  virtual Task<Result<Bytes>> read_packed_entries(uint64_t cookie) = 0;
  // The same for `max_count` entries, or all that remain.
  Task<Result<std::vector<ListedEntry>>> read_entries(uint64_t cookie, size_t max_count);
};

}  // namespace tandemfs
