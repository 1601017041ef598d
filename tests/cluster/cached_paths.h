#pragma once

// The kernel's cache of directories, with the clock mode `continuous`.

#include <linux/openat2.h>
#include <sys/syscall.h>

#include "cluster/local_cluster.h"

namespace tandemfs {

// Whether the kernel resolves `path` without a request. It then has the entry of each component,
// and the attributes of each parent.
inline bool is_cached(const Path& path, int directory = AT_FDCWD) {
  const open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = RESOLVE_CACHED};
  return static_cast<bool>(FileDescriptor(
      static_cast<int>(syscall(SYS_openat2, directory, path.c_str(), &how, sizeof(how)))));
}

// Uses the directory `path` until is_cached is true.
inline void cache_directory(const Path& path) {
  const auto use_directory = [&] {
    for (int count = 0; count < 20; ++count) {
      get_status(path);
    }
    return is_cached(path);
  };
  ASSERT_TRUE(wait_until(use_directory)) << path;
}

}  // namespace tandemfs
