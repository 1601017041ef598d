#pragma once

// Selects a spanning tree from the names of directories, which damage may have turned into any
// graph. Directories are identified by an index.

#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace tandemfs {

struct DirectoryName {
  size_t parent_index = 0;
  size_t child_index = 0;
  std::string name;
  bool is_preferred = false;  // The child states this parent.
};

inline constexpr size_t kNoName = SIZE_MAX;

// Returns, for each directory, the index in `names` of the name that it keeps. The root has
// kNoName, and so has the top of each part that is unreachable from it.
std::vector<size_t> select_directory_names(size_t directory_count, size_t root_index,
                                           std::span<const DirectoryName> names);

}  // namespace tandemfs
