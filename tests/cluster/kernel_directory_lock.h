#pragma once

#include <dirent.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <boost/noncopyable.hpp>
#include <fstream>
#include <thread>

#include "cluster/local_cluster.h"

namespace tandemfs {

// Holds the kernel's lock of a directory, through a getdents call whose page fault stays
// unresolved.
class KernelDirectoryLock : boost::noncopyable {
 public:
  explicit KernelDirectoryLock(const Path& path)
      : directory_(open_file(path, O_DIRECTORY)),
        faults_(static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC))),
        buffer_(mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) {
    uffdio_api api{.api = UFFD_API};
    uffdio_register range{.range = {std::bit_cast<uintptr_t>(buffer_), kSize},
                          .mode = UFFDIO_REGISTER_MODE_MISSING};
    if (ioctl(faults_.get(), UFFDIO_API, &api) != 0 ||
        ioctl(faults_.get(), UFFDIO_REGISTER, &range) != 0) {
      throw std::system_error(errno, std::generic_category(), "userfaultfd");
    }
    reader_ = std::jthread([this] { EXPECT_GT(getdents64(directory_.get(), buffer_, kSize), 0); });
    uffd_msg fault{};
    EXPECT_EQ(TEMP_FAILURE_RETRY(read(faults_.get(), &fault, sizeof(fault))), sizeof(fault));
  }

  ~KernelDirectoryLock() {
    faults_ = FileDescriptor();
    reader_.join();
    munmap(buffer_, kSize);
  }

 private:
  static constexpr size_t kSize = 65536;

  FileDescriptor directory_;
  FileDescriptor faults_;
  void* buffer_;
  std::jthread reader_;
};

// Sends no request.
inline Path get_path(const FileDescriptor& file) {
  return std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file.get()));
}

// Waits until `thread_count` threads of `process` have `state`, and `frame` in their kernel stacks.
// The state is 'D' in a wait for a kernel lock, and 'S' in one for a request.
inline bool wait_for_thread(char state, std::string_view frame, const std::string& process = "self",
                            ptrdiff_t thread_count = 1) {
  const auto contains = [](const Path& path, std::string_view text) {
    std::string content;  // Stays empty if the thread has exited.
    std::getline(std::ifstream(path), content, '\0');
    return content.find(text) != std::string::npos;
  };
  const auto is_match = [&](const std::filesystem::directory_entry& thread) {
    return contains(thread.path() / "stat", std::string(") ") + state) &&
           contains(thread.path() / "stack", frame);
  };
  return wait_until([&] {
    return std::ranges::count_if(std::filesystem::directory_iterator("/proc/" + process + "/task"),
                                 is_match) >= thread_count;
  });
}

}  // namespace tandemfs
