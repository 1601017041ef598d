// A lookup of the control directory of SizeChannel takes the root's i_rwsem.

#include <sys/mount.h>
#include <sys/sendfile.h>

#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

using ControlDirectoryTest = FaultFixture;

// A remount drops the dentry of the control directory, as memory pressure does.
TEST_F(ControlDirectoryTest, LinkInTheRootCausesNoTimeoutOfASizeUpdate) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "mount requires root";
  }
  start_cluster({.node_count = 2, .lock_server_count = 1});
  const Path local = get_mount(0);
  const FileDescriptor writer = open_file(get_mount(1) / "file", O_CREAT | O_WRONLY);
  const FileDescriptor reader = open_file(local / "file", O_RDONLY);
  const FileDescriptor sink = open_file("/dev/null", O_WRONLY);
  const std::vector<std::function<void()>> calls = {
      [&] {
        EXPECT_EQ(ftruncate(writer.get(), 20000), 0);
        EXPECT_EQ(ftruncate(writer.get(), 5000), 0);
      },
      [&] {
        // A fill whose update times out gives EINTR.
        off_t offset = 0;
        EXPECT_THAT(get_errno(sendfile(sink.get(), reader.get(), &offset, 20000)),
                    testing::AnyOf(0, EINTR));
      },
      [&] {
        EXPECT_EQ(
            mount(nullptr, local.c_str(), nullptr, MS_REMOUNT | MS_NOSUID | MS_NODEV, nullptr), 0);
      },
      [&] {
        EXPECT_EQ(link((local / "file").c_str(), (local / "link").c_str()), 0);
        EXPECT_EQ(unlink((local / "link").c_str()), 0);
      }};
  const auto deadline = std::chrono::steady_clock::now() + 3s;
  run_in_parallel(calls.size(), [&](size_t index) {
    while (std::chrono::steady_clock::now() < deadline && !HasFailure()) {
      calls[index]();
    }
  });
  EXPECT_INTERMITTENT_BUG(183, query_counter("node-0", "fuse.size_update_timeouts") == 0);
}

}  // namespace
}  // namespace tandemfs
