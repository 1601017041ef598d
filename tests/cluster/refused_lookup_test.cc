// Linux 6.1 and 6.12 unhash a dentry whose revalidation fails, and detach the mounts below it.

#include <atomic>
#include <thread>

#include "cluster/hidden_callers.h"

namespace tandemfs {
namespace {

using RefusedLookupTest = ClusterTest;

TEST_F(RefusedLookupTest, MountsSurviveWalksThatRaceAChangeOfTheMode) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "mounting requires root";
  }
  start_cluster({.node_count = 2, .lock_server_count = 1});
  const std::array<std::string, 2> files = {"home/box/mounted/file", "home/mounted/file"};
  run_in_parallel(1, [&](size_t) {
    for (const std::string& file : files) {
      create_directories((get_mount(0) / file).parent_path());
      mount_private_tmpfs((get_mount(0) / file).parent_path());
      write_file(get_mount(0) / file, "");
    }
    const FileDescriptor root = open_file(get_mount(0), O_PATH);
    std::atomic<bool> is_finished = false;
    run_in_parallel(1 + files.size(), [&](size_t thread) {
      if (thread < files.size()) {
        run_as_user({1000, 1000, {}}, [&] {
          while (!is_finished) {
            ASSERT_THAT(get_errno(faccessat(root.get(), files[thread].c_str(), F_OK, AT_EACCESS)),
                        testing::AnyOf(0, EACCES));
          }
        });
        return;
      }
      for (int round = 0; round < 40; ++round) {
        EXPECT_EQ(chmod((get_mount(1) / "home").c_str(), round % 2 == 0 ? 0700 : 0755), 0);
      }
      is_finished = true;
    });
    for (const std::string& file : files) {
      EXPECT_EQ(try_open(get_mount(0) / file, O_RDONLY), 0) << file;
    }
  });
}

}  // namespace
}  // namespace tandemfs
