#pragma once

#include <algorithm>
#include <random>

#include "cluster/local_cluster.h"

namespace tandemfs {

// Changes and opens directories with few names below `base`. Appends the descriptors to `output`.
// Returns the number of calls that have failed with ESTALE.
inline size_t change_random_directories(const Path& base, uint64_t seed,
                                        std::vector<FileDescriptor>& output) {
  std::mt19937 random(seed);
  const auto generate_path = [&] {
    Path path = base;
    for (size_t depth = 1 + random() % 5 / 2; depth > 0; --depth) {
      path /= std::to_string(random() % 3);
    }
    return path;
  };
  size_t stale_count = 0;
  for (int round = 0; round < 20; ++round) {
    const std::array results = {
        get_errno(mkdir(generate_path().c_str(), 0755)),
        try_rename(generate_path(), generate_path()),
        get_errno(output.emplace_back(open(generate_path().c_str(), O_PATH | O_CLOEXEC)).get()),
        get_errno(mkdir(generate_path().c_str(), 0755)),
        try_rename(generate_path(), generate_path(), round % 2 == 0 ? RENAME_EXCHANGE : 0),
        get_errno(rmdir(generate_path().c_str()))};
    EXPECT_THAT(results,
                testing::Each(testing::AnyOf(0, ENOENT, EEXIST, ENOTEMPTY, EINVAL, EBUSY, ESTALE)));
    stale_count += std::ranges::count(results, ESTALE);
  }
  return stale_count;
}

}  // namespace tandemfs
