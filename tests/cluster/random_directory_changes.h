#pragma once

#include <fmt/format.h>

#include <random>

#include "cluster/local_cluster.h"

namespace tandemfs {

// Changes and opens directories with few names below `base`. Appends the descriptors to `output`.
// Returns a description of each call that has failed with ESTALE.
inline std::vector<std::string> change_random_directories(const Path& base, uint64_t seed,
                                                          std::vector<FileDescriptor>& output) {
  std::mt19937 random(seed);
  const auto generate_path = [&] {
    Path path = base;
    for (size_t depth = 1 + random() % 5 / 2; depth > 0; --depth) {
      path /= std::to_string(random() % 3);
    }
    return path;
  };
  std::vector<std::string> stale_calls;
  const auto check_result = [&](std::string_view call, const Path& path, int error) {
    const std::string description =
        fmt::format("thread {}: {} of {}", gettid(), call, path.string());
    EXPECT_THAT(error, testing::AnyOf(0, ENOENT, EEXIST, ENOTEMPTY, EINVAL, ESTALE)) << description;
    if (error == ESTALE) {
      stale_calls.push_back(description);
    }
  };
  const auto make_directory = [&] {
    const Path path = generate_path();
    check_result("mkdir", path, get_errno(mkdir(path.c_str(), 0755)));
  };
  const auto rename_directory = [&](unsigned flags) {
    const Path source = generate_path();
    const Path target = generate_path();
    check_result(fmt::format("rename with flags {} to {}", flags, target.string()), source,
                 try_rename(source, target, flags));
  };
  for (int round = 0; round < 20; ++round) {
    make_directory();
    rename_directory(0);
    Path path = generate_path();
    output.emplace_back(open(path.c_str(), O_PATH | O_CLOEXEC));
    check_result("open", path, get_errno(output.back().get()));
    make_directory();
    rename_directory(round % 2 == 0 ? RENAME_EXCHANGE : 0);
    path = generate_path();
    check_result("rmdir", path, get_errno(rmdir(path.c_str())));
  }
  return stale_calls;
}

}  // namespace tandemfs
