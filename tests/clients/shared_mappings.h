#pragma once

#include <sys/mman.h>

#include "cluster/file_helpers.h"

namespace tandemfs {

// False on kernels before Linux 6.6.
inline bool supports_shared_mappings(const Path& mount) {
  const FileDescriptor file = open_file(mount / "mapped", O_RDWR | O_CREAT);
  void* const address = mmap(nullptr, 1, PROT_READ, MAP_SHARED, file.get(), 0);
  return address == MAP_FAILED ? errno != ENODEV : munmap(address, 1) == 0;
}

}  // namespace tandemfs
