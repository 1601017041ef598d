#pragma once

// Two nodes that use one file through the kernel's cached pages and size.

#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>

#include <cstring>

#include "cluster/local_cluster.h"

namespace tandemfs {

inline constexpr size_t kPageBytes = 4096;

class Mapping {
 public:
  Mapping(const FileDescriptor& file, size_t length, int protection, int flags)
      : length_(length),
        address_(static_cast<char*>(mmap(nullptr, length, protection, flags, file.get(), 0))) {
    if (address_ == MAP_FAILED) {
      throw std::system_error(errno, std::generic_category(), "mmap");
    }
  }
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;
  ~Mapping() { munmap(address_, length_); }

  char* get_address() const { return address_; }
  std::string load(size_t offset, size_t length) const { return {address_ + offset, length}; }
  // Returns nullopt where `load` would raise SIGBUS.
  std::optional<std::string> try_load(size_t offset, size_t length) const {
    const FileDescriptor copy(memfd_create("copy", MFD_CLOEXEC));
    return try_write(copy, {address_ + offset, length}) == 0 ? std::optional(read_contents(copy))
                                                             : std::nullopt;
  }
  void store(size_t offset, std::string_view data) const {
    std::ranges::copy(data, address_ + offset);
  }
  // `offset` is a multiple of the page size.
  bool is_resident(size_t offset) const {
    unsigned char flags = 0;
    EXPECT_EQ(mincore(address_ + offset, 1, &flags), 0);
    return (flags & 1) != 0;
  }

 private:
  size_t length_;
  char* address_;
};

inline std::string send_file(const FileDescriptor& file, off_t offset = 0) {
  const FileDescriptor copy(memfd_create("copy", MFD_CLOEXEC));
  EXPECT_GE(sendfile(copy.get(), file.get(), &offset, 16 * kMebibyte), 0);
  return read_contents(copy);
}

// Sends no request.
inline int get_kernel_size(const FileDescriptor& file) {
  int byte_count = -1;
  EXPECT_EQ(ioctl(file.get(), FIONREAD, &byte_count), 0);
  return byte_count;
}

// Sends no lookup.
inline FileDescriptor reopen_file(const FileDescriptor& file, int flags) {
  return open_file("/proc/self/fd/" + std::to_string(file.get()), flags);
}

class PageCacheTest : public ClusterTest {
 protected:
  void SetUp() override { start_cluster({.node_count = 2, .lock_server_count = 1}); }

  FileDescriptor open_on(size_t node, int flags = O_RDWR, const std::string& name = "file") {
    return open_file(get_mount(node) / name, flags);
  }
  pid_t get_notifier_id(const std::string& process_name) const {
    const std::string daemon =
        std::to_string(std::stoi(read_file(get_directory() / "run" / (process_name + ".pid"))));
    return std::stoi(read_file("/proc/" + daemon + "/task/" + daemon + "/children"));
  }
  void create_file(std::string_view content) { write_file(get_mount(0) / "file", content); }
};

}  // namespace tandemfs
