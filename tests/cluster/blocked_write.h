#pragma once

#include <linux/userfaultfd.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/syscall.h>

#include <atomic>
#include <thread>

#include "cluster/mapping_fixture.h"

namespace tandemfs {

// A write of `prefix_bytes` zero bytes and one more, at offset 0 or by O_APPEND. Until this object
// is destroyed, it holds the file's i_rwsem in a page fault on the last byte. Without a prefix,
// that is before its first request. `prefix_bytes` is a multiple of the page size. The call must
// return `expected_bytes`, by default its length.
class BlockedWrite {
 public:
  static bool is_permitted() { return static_cast<bool>(open_fault_handler()); }

  explicit BlockedWrite(const FileDescriptor& file, size_t prefix_bytes = 0,
                        std::optional<size_t> expected_bytes = std::nullopt)
      : buffer_(FileDescriptor(), prefix_bytes + kPageBytes, PROT_READ,
                MAP_PRIVATE | MAP_ANONYMOUS) {
    uffdio_api api{.api = UFFD_API};
    uffdio_register region{
        .range = {std::bit_cast<uintptr_t>(buffer_.get_address()) + prefix_bytes, kPageBytes},
        .mode = UFFDIO_REGISTER_MODE_MISSING};
    EXPECT_EQ(ioctl(fault_handler_.get(), UFFDIO_API, &api), 0);
    EXPECT_EQ(ioctl(fault_handler_.get(), UFFDIO_REGISTER, &region), 0);
    writer_ = std::jthread([this, &file, expected_bytes, length = prefix_bytes + 1] {
      EXPECT_EQ(pwrite(file.get(), buffer_.get_address(), length, 0),
                expected_bytes.value_or(length));
    });
    pollfd fault{.fd = fault_handler_.get(), .events = POLLIN};
    EXPECT_EQ(poll(&fault, 1, 60'000), 1);
  }

 private:
  static FileDescriptor open_fault_handler() {
    return FileDescriptor(static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC | O_NONBLOCK)));
  }

  const Mapping buffer_;
  std::jthread writer_;
  const FileDescriptor fault_handler_ = open_fault_handler();  // Its close ends the fault.
};

// Truncates a file that the mount `local` has open through the mount `remote`. Meanwhile a link
// holds the i_rwsem of the root of `local`. A remount drops the unused dentries, as
// memory pressure does.
inline void truncate_while_root_is_locked(const Path& local, const Path& remote) {
  write_file(remote / "file", "data");
  const FileDescriptor file = open_file(local / "file", O_RDONLY);
  const FileDescriptor source = open_file(local / "source", O_WRONLY | O_CREAT);
  std::atomic<pid_t> thread_id = 0;
  std::jthread linker;
  const BlockedWrite write(source);
  linker = std::jthread([&] {
    thread_id = gettid();
    EXPECT_EQ(linkat(AT_FDCWD, (local / "source").c_str(), AT_FDCWD, (local / "link").c_str(), 0),
              0);
  });
  // The waits for its requests are interruptible, and that for i_rwsem is not.
  EXPECT_TRUE(wait_until([&] {
    return thread_id != 0 &&
           read_file(Path("/proc") / std::to_string(thread_id) / "stat").find(") D ") !=
               std::string::npos;
  }));
  EXPECT_EQ(mount(nullptr, local.c_str(), nullptr, MS_REMOUNT | MS_NOSUID | MS_NODEV, nullptr), 0);
  EXPECT_EQ(truncate((remote / "file").c_str(), 1), 0);
}

}  // namespace tandemfs
