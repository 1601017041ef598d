// One node that serves several mount points.

#include "cluster/health_checks.h"
#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class MultipleMountsTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 2, .volume_size = "256M", .mounts_per_node = 3});
    const std::string first = get_mount(0);
    mounts = {first, first + ".1", first + ".2"};
  }

  std::vector<Path> mounts;
};

TEST_F(MultipleMountsTest, SeparateConnectionsShareOneNamespace) {
  EXPECT_EQ(wait_for_healthy_status(get_config_path()).at("nodes").size(), 2);
  EXPECT_NE(get_status(mounts[0]).st_dev, get_status(mounts[1]).st_dev);
  std::filesystem::create_directory(mounts[0] / "new");
  std::filesystem::create_directory(mounts[1] / "cur");
  for (uint64_t round = 0; round < select_size(200, 5000); ++round) {
    const std::string name = std::to_string(round);
    write_file(mounts[round % mounts.size()] / "new" / name, name);
    std::vector<int> results(mounts.size());
    run_in_parallel(mounts.size(), [&](size_t index) {
      results[index] = try_rename(mounts[index] / "new" / name, mounts[index] / "cur" / name,
                                  round % 2 == 0 ? 0 : RENAME_NOREPLACE);
    });
    ASSERT_THAT(results, testing::UnorderedElementsAre(0, ENOENT, ENOENT)) << "round " << round;
    ASSERT_EQ(read_file(get_mount(1) / "cur" / name), name);
  }
}

TEST_F(MultipleMountsTest, UnlinkFreesAFileThatEveryMountHasLookedUp) {
  const std::string data(get_free_bytes(mounts[0]) * 6 / 10, 'x');
  write_file(mounts[0] / "first", data);
  for (const Path& mount : mounts) {
    EXPECT_EQ(get_status(mount / "first").st_size, data.size());
  }
  ASSERT_EQ(unlink((mounts[1] / "first").c_str()), 0);
  EXPECT_TRUE(wait_until([&] { return try_write_file(mounts[2] / "second", data) == 0; }));
}

TEST_F(MultipleMountsTest, RestartRestoresEveryMountAndOneUnmountEndsAll) {
  write_file(mounts[2] / "temporary", "data");
  ASSERT_EQ(try_rename(mounts[2] / "temporary", mounts[2] / "file"), 0);
  kill_processes({"node-0"});
  restart_processes();
  for (const Path& mount : mounts) {
    EXPECT_THAT(list_names(mount), ElementsAre("file"));
  }
  run_checked_command({"fusermount3", "-u", mounts[1]});
  wait_for_process_exit("node-0");
  EXPECT_THAT(read_log("node-0"), HasSubstr("has left the cluster"));
  for (const Path& mount : mounts) {
    EXPECT_THAT(list_names(mount), IsEmpty()) << mount << " is still mounted";
  }
}

TEST_F(MultipleMountsTest, OverlappingMountPointsAreRefused) {
  const Path outer = get_directory() / "outer";
  std::filesystem::create_directories(outer / "inner");
  for (const Path& second : {outer / ".", outer / "inner"}) {
    const ProcessResult result = run_command(make_tandemfs_command(
        {"mount", "--config", get_config_path(), "--id", "2", second, outer}));
    EXPECT_EQ(result.exit_code, 1);
    EXPECT_THAT(result.error_output, HasSubstr("overlap"));
  }
}

}  // namespace
}  // namespace tandemfs
