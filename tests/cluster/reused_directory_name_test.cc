// A lookup of a directory's old name that finds another inode, before the mount has followed the
// directory's move.

#include <dirent.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <future>
#include <thread>

#include "cluster/hidden_callers.h"

namespace tandemfs {
namespace {

using std::filesystem::create_directories;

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

class ReusedDirectoryNameTest : public ClusterTest {
 protected:
  void SetUp() override {
    if (!can_read_kernel_stacks()) {
      GTEST_SKIP() << "cannot read /proc/self/stack";
    }
    start_cluster({.node_count = 3, .lock_server_count = 1});
    for (const char* name : {"a", "b"}) {
      create_directories(get_parent(0) / name / "inner");
      write_file(get_parent(0) / name / "content", name);
    }
  }

  Path get_parent(size_t node) const { return get_mount(node) / "parent"; }
};

TEST_F(ReusedDirectoryNameTest, MountSurvivesALookupDuringAnExchange) {
  run_in_parallel(1, [&](size_t) {
    mount_private_tmpfs(get_parent(0) / "a/inner");
    write_file(get_parent(0) / "a/inner/file", "");
    std::future<int> exchange;
    std::future<std::string> content;
    {
      const KernelDirectoryLock lock(get_parent(0));
      const timespec old_time = get_status(get_parent(2)).st_mtim;
      exchange = std::async(std::launch::async, [&] {
        return try_rename(get_parent(1) / "a", get_parent(1) / "b", RENAME_EXCHANGE);
      });
      ASSERT_TRUE(wait_until(
          [&] { return get_status(get_parent(2)).st_mtim.tv_nsec != old_time.tv_nsec; }));
      content =
          std::async(std::launch::async, [&] { return read_file(get_parent(0) / "a/content"); });
      EXPECT_TRUE(
          wait_until([&] { return query_counter("node-0", "fuse.deferred_lookup_errors") > 0; }));
    }
    EXPECT_EQ(exchange.get(), 0);
    EXPECT_EQ(content.get(), "b");
    EXPECT_EQ(try_open(get_parent(0) / "b/inner/file", O_RDONLY), 0);
  });
}

}  // namespace
}  // namespace tandemfs
