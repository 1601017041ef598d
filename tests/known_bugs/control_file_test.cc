#include <sys/inotify.h>

#include "cluster/local_cluster.h"
#include "known_bugs/known_bug.h"

namespace tandemfs {
namespace {

using ControlFileTest = ClusterTest;

TEST_F(ControlFileTest, PreloadedRenameReportsNoWrittenFile) {
  start_cluster({.node_count = 1, .lock_server_count = 1, .serves_rename_ioctl = true});
  write_file(get_mount(0) / "source", "message");
  const FileDescriptor events(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  ASSERT_GE(inotify_add_watch(events.get(), get_mount(0).c_str(), IN_CLOSE_WRITE), 0);
  run_checked_command({"env", std::string("LD_PRELOAD=") + TANDEMFS_PRELOAD_LIBRARY, "mv",
                       get_mount(0) / "source", get_mount(0) / "target"});
  ASSERT_EQ(read_file(get_mount(0) / "target"), "message");
  char buffer[4096];
  const int error = get_errno(read(events.get(), buffer, sizeof(buffer)));
  EXPECT_KNOWN_BUG(167, error == EAGAIN);
}

}  // namespace
}  // namespace tandemfs
