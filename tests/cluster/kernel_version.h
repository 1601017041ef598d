#pragma once

#include <sys/utsname.h>

#include <cstring>

namespace tandemfs {

inline bool is_kernel_older_than(const char* version) {
  utsname system{};
  return uname(&system) == 0 && strverscmp(system.release, version) < 0;
}

}  // namespace tandemfs
