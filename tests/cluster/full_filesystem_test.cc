// The filesystem that holds a sparse image runs out of space.

#include <sys/mount.h>

#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

using testing::HasSubstr;

class FullFilesystemTest : public ClusterTest {
 protected:
  void SetUp() override {
    std::filesystem::create_directory(image_directory);
    ASSERT_EQ(mount("tmpfs", image_directory.c_str(), "tmpfs", 0, "size=64M"), 0);
    run_checked_command(
        make_tandemfs_command({"mkfs", image_directory / "image", "--size", "256M"}));
    std::filesystem::create_symlink(image_directory / "image", get_image_path());
    run_checked_command(
        make_tandemfs_command({"cluster", "up", get_directory(), "--nodes", "1", "--lock-servers",
                               "1", "--clock-mode=stoppable", "--durability-mode", "intent_log"}));
  }

  void TearDown() override {
    EXPECT_NO_THROW(stop_cluster());
    EXPECT_EQ(run_fsck().exit_code, 0);
    umount2(image_directory.c_str(), MNT_DETACH);
    ClusterTest::TearDown();
  }

  void fill_filesystem() const {
    ASSERT_NE(try_write_file(filler_path, std::string(64 * kMebibyte, 'x')), 0);
    ASSERT_EQ(get_free_bytes(image_directory), 0);
  }

  void deliver_file(const std::string& name) const {
    write_file(get_mount(0) / "temporary", body);
    ASSERT_EQ(try_rename(get_mount(0) / "temporary", get_mount(0) / name), 0);
  }

  const Path image_directory = get_directory() / "storage";
  const Path filler_path = image_directory / "filler";
  const std::string body = generate_data(32 * kKibibyte, 1);
};

TEST_F(FullFilesystemTest, KilledServerRestartsAndServesFromItsLog) {
  fill_filesystem();
  deliver_file("first");
  kill_processes(list_process_names());
  restart_processes();
  EXPECT_EQ(read_file(get_mount(0) / "first"), body);
  deliver_file("second");
  std::filesystem::remove(filler_path);
  stop_cluster();
  EXPECT_THAT(run_fsck().output, HasSubstr("\n2 files"));
  EXPECT_FALSE(std::filesystem::exists(image_directory / "image.log"));
}

TEST_F(FullFilesystemTest, ServerStartsWithoutSpaceForANewLog) {
  deliver_file("first");
  stop_cluster();
  fill_filesystem();
  std::filesystem::resize_file(filler_path, std::filesystem::file_size(filler_path) - kMebibyte);
  restart_processes();
  EXPECT_THAT(read_log("block"), HasSubstr("using group_sync"));
  EXPECT_EQ(read_file(get_mount(0) / "first"), body);
}

}  // namespace
}  // namespace tandemfs
