#include <sys/mount.h>

#include <csignal>

#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

using ReplacedMountTest = ClusterTest;

TEST_F(ReplacedMountTest, DetachedNodeLeavesItsSuccessorMounted) {
  start_cluster({.node_count = 2});
  write_file(get_mount(0) / "marker", "");
  // This keeps node 0 running after the unmount.
  const FileDescriptor directory = open_file(get_mount(0), O_PATH);
  run_checked_command({"fusermount3", "-u", "-z", get_mount(0)});
  Subprocess successor(
      make_tandemfs_command({"mount", get_mount(0), "--config", get_config_path(), "--id", "7"}));
  EXPECT_TRUE(wait_until([&] { return std::filesystem::exists(get_mount(0) / "marker"); }));

  signal_process("node-0", SIGTERM);
  wait_for_process_exit("node-0");
  write_file(get_mount(0) / "message", "");
  EXPECT_THAT(list_names(get_mount(1)), testing::ElementsAre("marker", "message"));

  successor.send_signal(SIGTERM);
  EXPECT_EQ(successor.wait_for_exit().exit_code, 0);
  EXPECT_EQ(try_open(get_mount(0) / "marker", O_RDONLY), ENOENT);
}

}  // namespace
}  // namespace tandemfs
