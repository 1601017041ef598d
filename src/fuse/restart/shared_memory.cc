#include "fuse/restart/shared_memory.h"

#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

namespace tandemfs {

void* SharedMemory::map_bytes(size_t byte_count) {
  const auto offset = static_cast<off_t>(mapped_bytes_);
  const auto page_bytes = static_cast<size_t>(getpagesize());
  mapped_bytes_ += (byte_count + page_bytes - 1) / page_bytes * page_bytes;
  const auto end_offset = static_cast<off_t>(mapped_bytes_);
  if (lseek(file_, 0, SEEK_END) < end_offset && ftruncate(file_, end_offset) != 0) {
    throw std::system_error(errno, std::generic_category(),
                            "cannot extend the restart state, which counts against ulimit -f");
  }
  void* const address =
      mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_SHARED, file_, offset);
  if (address == MAP_FAILED) {
    throw std::system_error(errno, std::generic_category(), "cannot map the restart state");
  }
  madvise(address, byte_count, MADV_DONTDUMP);
  return address;
}

}  // namespace tandemfs
