// A mount that no path of the node leads to, or that its helper threads fail to open.

#include <sys/mount.h>
#include <sys/resource.h>

#include <boost/scope_exit.hpp>

#include "cluster/cached_paths.h"
#include "cluster/mapping_fixture.h"
#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

class UnreachableMountTest : public FaultFixture {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 2, .lock_server_count = 1});
    write_file(get_mount(0) / "file", "old");
  }

  // Meanwhile node 1 can open no descriptor, so that its helpers cannot make their mount.
  void run_with_failing_helpers(const std::function<void()>& function) {
    const pid_t process_id = get_process_id("node-1");
    rlimit original{};
    ASSERT_EQ(prlimit(process_id, RLIMIT_NOFILE, nullptr, &original), 0);
    const rlimit lowered{STDERR_FILENO + 1, original.rlim_max};
    ASSERT_EQ(prlimit(process_id, RLIMIT_NOFILE, &lowered, nullptr), 0);
    BOOST_SCOPE_EXIT_ALL(&) { prlimit(process_id, RLIMIT_NOFILE, &original, nullptr); };
    function();
  }
};

TEST_F(UnreachableMountTest, FailedHelperGivesEioInsteadOfAnOldMode) {
  const FileDescriptor file = open_file(get_mount(1) / "file", O_RDONLY);
  run_with_failing_helpers([&] {
    ASSERT_EQ(chmod((get_mount(0) / "file").c_str(), 0400), 0);
    struct stat status{};
    EXPECT_EQ(get_errno(fstat(file.get(), &status)), EIO);
  });
  EXPECT_EQ(get_status(file).st_mode, S_IFREG | 0400);
}

TEST_F(UnreachableMountTest, ReadsStayRightAfterAFailedUpdateOfTheSize) {
  const FileDescriptor writer = open_file(get_mount(0) / "file", O_WRONLY);
  const FileDescriptor reader = open_file(get_mount(1) / "file", O_RDONLY);
  run_with_failing_helpers([&] {
    write_range(writer, 3, "new");
    EXPECT_EQ(get_kernel_size(reader), 6);
    ASSERT_EQ(ftruncate(writer.get(), 2), 0);
    EXPECT_EQ(read_range(reader, 0, 6), "ol");
  });
}

TEST_F(UnreachableMountTest, RemovalWaitsForTheExpiryAfterAFailedRevocation) {
  std::filesystem::create_directory(get_mount(1) / "directory");
  cache_directory(get_mount(1) / "directory");
  run_with_failing_helpers([&] {
    EXPECT_EQ(get_errno(rmdir((get_mount(0) / "directory").c_str())), 0);
    EXPECT_EQ(try_open(get_mount(1) / "directory", O_PATH), ENOENT);
  });
}

TEST_F(UnreachableMountTest, RemoteChangeOfTheModeFailsNoLookup) {
  const FileDescriptor root = open_file(get_mount(1), O_PATH);
  const FileDescriptor file = open_file(get_mount(1) / "file", O_RDONLY);
  ASSERT_EQ(mount("cover", get_mount(1).c_str(), "tmpfs", 0, nullptr), 0);
  BOOST_SCOPE_EXIT_ALL(&) { EXPECT_EQ(umount2(get_mount(1).c_str(), MNT_DETACH), 0); };
  ASSERT_EQ(chmod((get_mount(0) / "file").c_str(), 0400), 0);
  EXPECT_EQ(get_status(file).st_mode, S_IFREG | 0400);
  EXPECT_EQ(get_errno(faccessat(root.get(), "file", R_OK, 0)), 0);
}

TEST_F(UnreachableMountTest, SizeInTheKernelFollowsATruncation) {
  const FileDescriptor writer = open_file(get_mount(0) / "file", O_WRONLY);
  const FileDescriptor reader = open_file(get_mount(1) / "file", O_RDONLY);
  ASSERT_EQ(mount("cover", get_mount(1).c_str(), "tmpfs", 0, nullptr), 0);
  BOOST_SCOPE_EXIT_ALL(&) { EXPECT_EQ(umount2(get_mount(1).c_str(), MNT_DETACH), 0); };
  write_range(writer, 3, "new");
  EXPECT_EQ(get_kernel_size(reader), 6);
  ASSERT_EQ(ftruncate(writer.get(), 2), 0);
  EXPECT_EQ(get_kernel_size(reader), 2);
  EXPECT_EQ(read_range(reader, 0, 6), "ol");
}

TEST_F(UnreachableMountTest, NodeServesALazilyUnmountedFileUntilItsClose) {
  {
    const FileDescriptor file = open_file(get_mount(1) / "file", O_RDONLY);
    ASSERT_EQ(umount2(get_mount(1).c_str(), MNT_DETACH), 0);
    for (const uid_t uid : {5001, 5002}) {
      ASSERT_EQ(chown((get_mount(0) / "file").c_str(), uid, 0), 0);
      EXPECT_EQ(get_status(file).st_uid, uid);
      crash_node_process("node-1");
    }
    EXPECT_EQ(get_status(file).st_uid, 5002);
  }
  EXPECT_TRUE(wait_until_node_is_absent(1));
  restart_processes();  // For the teardown.
}

}  // namespace
}  // namespace tandemfs
