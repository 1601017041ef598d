// The last of the free space is for root.

#include <sys/statvfs.h>

#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

using testing::HasSubstr;

constexpr uid_t kUserId = 5001;

class RootReserveTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 2, .lock_server_count = 1, .volume_size = "64M"});
    ASSERT_EQ(chmod(get_mount(0).c_str(), 0777), 0);
  }

  struct statvfs query_space() const {
    struct statvfs space{};
    EXPECT_EQ(statvfs(get_mount(0).c_str(), &space), 0);
    return space;
  }

  static void fill_file(const Path& path) {
    const FileDescriptor file = open_file(path, O_WRONLY | O_CREAT);
    const std::string data(64 * kKibibyte, 'x');
    while (write(file.get(), data.data(), data.size()) > 0) {
    }
    EXPECT_EQ(errno, ENOSPC);
  }

  int try_write_as_user(size_t node, const std::string& name) const {
    int error = 0;
    run_as_user({kUserId, kUserId}, [&] {
      error = try_write_file(get_mount(node) / name, std::string(kMebibyte / 4, 'x'));
    });
    return error;
  }
};

TEST_F(RootReserveTest, RootWritesOnAVolumeThatUsersHaveFilled) {
  EXPECT_FALSE(query_status()["space"]["is_nearly_full"]);
  const struct statvfs empty = query_space();
  EXPECT_NEAR(empty.f_bfree - empty.f_bavail, empty.f_blocks / 20.0, 1);
  run_in_parallel(2, [&](size_t node) {
    run_as_user({kUserId, kUserId}, [&] { fill_file(get_mount(node) / std::to_string(node)); });
  });
  const nlohmann::json status = query_status();
  EXPECT_TRUE(status["space"]["is_nearly_full"]);
  EXPECT_THAT(status["hints"].dump(), HasSubstr("the volume is nearly full"));
  EXPECT_THAT(read_log("node-0") + read_log("node-1"), HasSubstr("the volume is nearly full"));
  EXPECT_GT(get_status(get_mount(0) / "0").st_size + get_status(get_mount(0) / "1").st_size,
            empty.f_bavail * kBlockBytes - kMebibyte);

  write_file(get_mount(0) / "root", std::string(kMebibyte, 'x'));
  // Node 0 has now reserved more of the reserve than root has used.
  EXPECT_EQ(try_write_as_user(0, "refused"), ENOSPC);
  fill_file(get_mount(1) / "rest");
  EXPECT_LT(query_space().f_bfree * kBlockBytes, kMebibyte / 4);

  run_as_user({kUserId, kUserId}, [&] {
    std::filesystem::remove(get_mount(1) / "0");
    std::filesystem::remove(get_mount(1) / "1");
  });
  EXPECT_EQ(try_write_as_user(0, "first"), 0);
  EXPECT_EQ(try_write_as_user(1, "second"), 0);
}

}  // namespace
}  // namespace tandemfs
