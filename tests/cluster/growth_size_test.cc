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

TEST_F(GrowthSizeTest, RepeatedGrowthAfterALostSuperblockWriteKeepsAllFiles) {
  start_cluster({.node_count = 1, .lock_server_count = 1, .volume_size = "16M"});
  const auto grow_volume = [this](const std::string& size) {
    return run_command(
               make_tandemfs_command({"grow", "--config", get_config_path(), "--size", size}))
        .exit_code;
  };
  const std::string old_sector = read_range(open_file(get_image_path(), O_RDONLY), 0, kSectorBytes);
  ASSERT_EQ(grow_volume("64M"), 0);
  const std::string data = generate_data(24 * kMebibyte, 1);
  write_file(get_mount(0) / "old", data);
  stop_cluster();
  write_range(open_file(get_image_path(), O_WRONLY), 0, old_sector);
  restart_processes();
  EXPECT_EQ(grow_volume("32M"), 1);
  ASSERT_EQ(grow_volume("96M"), 0);
  write_file(get_mount(0) / "new", std::string(48 * kMebibyte, 'x'));
  EXPECT_TRUE(read_file(get_mount(0) / "old") == data);
}

}  // namespace
}  // namespace tandemfs
