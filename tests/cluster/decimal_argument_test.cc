#include <csignal>

#include "cli/units.h"
#include "cluster/health_checks.h"
#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

using DecimalArgumentTest = ClusterTest;

TEST_F(DecimalArgumentTest, LeadingZerosDoNotMakeANumberOctal) {
  EXPECT_EQ(parse_size("0100M").value(), 100 * kMebibyte);
  start_cluster({.node_count = 1, .volume_size = "0100G"});
  EXPECT_EQ(get_status(get_image_path()).st_size, 100 * kGibibyte);

  const Path mount_point = get_directory() / "padded";
  std::filesystem::create_directory(mount_point);
  write_file(get_mount(0) / "marker", "");
  Subprocess node(
      make_tandemfs_command({"mount", mount_point, "--config", get_config_path(), "--id", "010"}));
  EXPECT_TRUE(wait_until([&] { return std::filesystem::exists(mount_point / "marker"); }));
  EXPECT_EQ(wait_for_healthy_status(get_config_path()).at("nodes").back().at("id"), 10);
  node.send_signal(SIGTERM);
  EXPECT_EQ(node.wait_for_exit().exit_code, 0);
}

}  // namespace
}  // namespace tandemfs
