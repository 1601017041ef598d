// State that the kernel keeps in its own inode.

#include <sys/inotify.h>

#include "cluster/fifo_race.h"
#include "cluster/hidden_callers.h"
#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

using testing::AnyOf;

class KernelInodeTest : public ClusterTest {
 protected:
  void SetUp() override { start_cluster({.node_count = 2, .lock_server_count = 1}); }
};

TEST_F(KernelInodeTest, WatchReportsAWriteThroughAHardLink) {
  write_file(get_mount(0) / "file", "");
  std::filesystem::create_hard_link(get_mount(0) / "file", get_mount(0) / "link");
  const FileDescriptor watch(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  ASSERT_GE(inotify_add_watch(watch.get(), (get_mount(0) / "file").c_str(), IN_CLOSE_WRITE), 0);
  write_file(get_mount(0) / "link", "data");
  std::array<char, 4096> events{};
  const int error = get_errno(read(watch.get(), events.data(), events.size()));
  ASSERT_THAT(error, AnyOf(0, EAGAIN));
  EXPECT_KNOWN_BUG(197, error == 0);
}

}  // namespace
}  // namespace tandemfs
