// A volume whose previous cluster had a lease that exceeds the start timeout of `cluster up`.

#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

using LongLeaseTest = ClusterTest;

// Bug 984. It waits for that lease.
TEST_F(LongLeaseTest, ClusterWithTheDefaultLeaseStartsOnARestoredVolume) {
  write_file(get_config_path(), "lease = '70s'\n");
  start_cluster({.node_count = 1, .lock_server_count = 1, .volume_size = "64M"});
  write_file(get_mount(0) / "message", "body");
  stop_cluster();
  run_checked_command(make_tandemfs_command({"restore", get_image_path()}));
  run_checked_command(make_tandemfs_command({"cluster", "up", get_directory(), "--lease=2s"}));
  EXPECT_EQ(read_file(get_mount(0) / "message"), "body");
}

}  // namespace
}  // namespace tandemfs
