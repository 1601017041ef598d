#include "fuse/restart/shared_memory.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

#include "base/check.h"
#include "base/checksum.h"
#include "base/versions.h"

namespace tandemfs {
namespace {

constexpr size_t kFileBytes = size_t{2} << 30;

}  // namespace

// This is the file behind an anonymous mapping. A memfd could not exceed RLIMIT_FSIZE.
Result<FileDescriptor> SharedMemory::create_file() {
  void* const address =
      mmap(nullptr, kFileBytes, PROT_NONE, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (address == MAP_FAILED) {
    return make_system_error(errno, "cannot map the restart state");
  }
  const auto start = reinterpret_cast<uintptr_t>(address);
  const std::string path = fmt::format("/proc/self/map_files/{:x}-{:x}", start, start + kFileBytes);
  Result<FileDescriptor> file = FileDescriptor(open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (!*file) {
    file = make_system_error(errno, "cannot open the restart state " + path);
  }
  munmap(address, kFileBytes);
  return file;
}

uint64_t SharedMemory::compute_layout_hash() const {
  return compute_checksum(
      {reinterpret_cast<const uint8_t*>(layout_.data()), layout_.size() * sizeof(uint64_t)},
      get_versions().restart_state);
}

void* SharedMemory::map_bytes(size_t byte_count) {
  const auto offset = static_cast<off_t>(mapped_bytes_);
  const auto page_bytes = static_cast<size_t>(getpagesize());
  mapped_bytes_ += (byte_count + page_bytes - 1) / page_bytes * page_bytes;
  CHECK(mapped_bytes_ <= kFileBytes);
  void* const address =
      mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_SHARED, file_, offset);
  if (address == MAP_FAILED) {
    throw std::system_error(errno, std::generic_category(), "cannot map the restart state");
  }
  madvise(address, byte_count, MADV_DONTDUMP);
  return address;
}

}  // namespace tandemfs
