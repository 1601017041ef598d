#pragma once

// The kernel's cache of the entries of directories.

#include <sys/stat.h>

#include "cluster/local_cluster.h"

namespace tandemfs {

// Whether the kernel resolves the directory `path` without a LOOKUP. That reply has size 0, and
// would replace the size that stat has left in the kernel's inode.
inline bool is_cached(const Path& path) {
  Path prefix;
  return std::ranges::all_of(path, [&](const Path& component) {
    prefix /= component;
    const off_t size = get_status(prefix).st_size;
    struct statx cached{};
    return statx(AT_FDCWD, prefix.c_str(), AT_STATX_DONT_SYNC, STATX_SIZE, &cached) == 0 &&
           std::cmp_equal(cached.stx_size, size);
  });
}

// Uses the directory `path` until is_cached is true.
inline void cache_directory(const Path& path) {
  // Only frequent lookups are cached. On a slow machine, one thread cannot reach their rate.
  constexpr size_t kMaxThreadCount = 32;
  size_t thread_count = 0;
  const auto use_directory = [&] {
    run_in_parallel(thread_count, [&](size_t) { get_status(path); });
    thread_count = std::min(thread_count + 8, kMaxThreadCount);
    for (int count = 0; count < 20; ++count) {
      get_status(path);
    }
    return is_cached(path);
  };
  ASSERT_TRUE(wait_until(use_directory)) << path;
}

}  // namespace tandemfs
