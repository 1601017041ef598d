#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

using GrowthSizeTest = ClusterTest;

// The size of a partition is a multiple of 512 bytes only.
TEST_F(GrowthSizeTest, GrowthNeedsNoMoreThanTheGivenSize) {
  constexpr uint64_t kDeviceBytes = 2 * kGibibyte + 512;
  start_cluster({.node_count = 1, .volume_size = "1G"});
  run_checked_command(make_tandemfs_command(
      {"grow", "--config", get_config_path(), "--size", std::to_string(kDeviceBytes)}));
  EXPECT_EQ(get_status(get_image_path()).st_size, 2 * kGibibyte);
}

}  // namespace
}  // namespace tandemfs
