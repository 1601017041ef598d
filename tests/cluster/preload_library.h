#pragma once

#include <dlfcn.h>

#include <cstdio>

#include "cluster/file_helpers.h"

namespace tandemfs {

// Calls the preload library's renameat2, and returns 0 or errno.
inline int try_preloaded_rename(const Path& source, const Path& target, unsigned flags = 0) {
  static const auto function = reinterpret_cast<decltype(&renameat2)>(
      dlsym(dlopen(TANDEMFS_PRELOAD_LIBRARY, RTLD_NOW), "renameat2"));
  return get_errno(function(AT_FDCWD, source.c_str(), AT_FDCWD, target.c_str(), flags));
}

}  // namespace tandemfs
