// State that the kernel keeps without asking the node.

#include <sys/xattr.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "cluster/hidden_callers.h"
#include "cluster/random_directory_changes.h"
#include "known_bugs/known_bug.h"

namespace tandemfs {
namespace {

using std::filesystem::create_directories;
using testing::AnyOf;

class KernelDirectoryStateTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 2, .lock_server_count = 1});
    local = get_mount(0);
    remote = get_mount(1);
    create_directories(local / "a/inner");
    create_directories(local / "b/inner");
  }

  Path local;
  Path remote;
};

TEST_F(KernelDirectoryStateTest, WorkingDirectoryHasNoOldPathOnAPausedNode) {
  Path path;
  run_in_parallel(1, [&](size_t) {
    ASSERT_EQ(unshare(CLONE_FS), 0);
    std::filesystem::current_path(local / "a");
    pause_process("node-0");
    EXPECT_EQ(try_rename(remote / "a", remote / "c"), 0);
    std::error_code error;
    path = std::filesystem::current_path(error);
    signal_process("node-0", SIGCONT);
  });
  EXPECT_KNOWN_BUG(30, path != local / "a");
}

TEST_F(KernelDirectoryStateTest, DescriptorHasNoOldAclOnAPausedNode) {
  const FileDescriptor directory = open_file(local / "a", O_DIRECTORY);
  const auto try_read_acl = [&] {
    return get_errno(fgetxattr(directory.get(), "system.posix_acl_access", nullptr, 0));
  };
  ASSERT_EQ(try_read_acl(), ENODATA);
  pause_process("node-0");
  run_checked_command({"setfacl", "-m", "u:1000:r", remote / "a"});
  const std::jthread resumer([&] {
    std::this_thread::sleep_for(std::chrono::seconds(1));
    signal_process("node-0", SIGCONT);
  });
  const int error = try_read_acl();
  ASSERT_THAT(error, AnyOf(0, ENODATA));
  EXPECT_INTERMITTENT_BUG(58, error == 0);
}

// No further request follows the lookup of the last component for O_PATH.
TEST_F(KernelDirectoryStateTest, MountSurvivesAnExchangeDuringLookups) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "mounting requires root";
  }
  bool is_mounted = true;
  run_in_parallel(1, [&](size_t) {
    mount_private_tmpfs(local / "a/inner");
    write_file(local / "a/inner/file", "");
    const std::jthread walker([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        ASSERT_EQ(try_open(local / "a", O_PATH), 0);
      }
    });
    for (int round = 0; round < 20 && is_mounted; ++round) {
      ASSERT_EQ(try_rename(remote / "a", remote / "b", RENAME_EXCHANGE), 0);
      is_mounted = std::filesystem::exists(local / (round % 2 == 0 ? "b" : "a") / "inner/file");
    }
  });
  EXPECT_INTERMITTENT_BUG(59, is_mounted);
}

// The first move uses the call's only restart.
TEST_F(KernelDirectoryStateTest, DirectoryStaysUsableIfARemovalRacesSeveralMoves) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(15);
  std::atomic<size_t> stale_count = 0;
  run_in_parallel(8, [&](size_t thread) {
    for (uint64_t seed = thread; stale_count == 0 && std::chrono::steady_clock::now() < deadline;
         seed += 8) {
      std::vector<FileDescriptor> descriptors;
      change_random_directories(get_mount(thread % 2), seed, descriptors);
      stale_count += std::ranges::count_if(descriptors, [](const FileDescriptor& directory) {
        struct stat status{};
        return get_errno(fstat(directory.get(), &status)) == ESTALE;
      });
    }
  });
  EXPECT_INTERMITTENT_BUG(55, stale_count == 0);
}

}  // namespace
}  // namespace tandemfs
