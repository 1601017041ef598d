// The filesystem under a sparse image fills up.

#include <sys/mount.h>

#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

namespace fs = std::filesystem;

class FullImageFilesystemTest : public FaultFixture,
                                public testing::WithParamInterface<std::string> {
 protected:
  void TearDown() override {
    kill_cluster();
    if (fs::remove(get_image_path())) {
      stop_cluster();
    }
    umount2(image_directory.c_str(), MNT_DETACH);
    FaultFixture::TearDown();
  }

  // Returns the first error, or kStillBlocked.
  int write_files_until_error(size_t file_bytes) {
    const BackgroundCall writer = start_call([this, file_bytes] {
      int error = 0;
      for (size_t index = file_bytes; error == 0; ++index) {
        error = try_write_file(get_mount(0) / std::to_string(index), std::string(file_bytes, 'x'));
      }
      return error;
    });
    return wait_for_result(writer, 120s);
  }

  const Path image_directory = get_directory() / "storage";
};

INSTANTIATE_TEST_SUITE_P(Modes, FullImageFilesystemTest,
                         testing::Values("group_sync", "intent_log"),
                         [](const auto& info) { return info.param; });

TEST_P(FullImageFilesystemTest, WritersGetEnospcAndReadersContinue) {
  fs::create_directory(image_directory);
  ASSERT_EQ(mount("tmpfs", image_directory.c_str(), "tmpfs", 0, "size=64M"), 0);
  run_checked_command(make_tandemfs_command({"mkfs", image_directory / "image", "--size", "256M"}));
  fs::create_symlink(image_directory / "image", get_image_path());
  run_checked_command(
      make_tandemfs_command({"cluster", "up", get_directory(), "--nodes", "2", "--lock-servers",
                             "1", "--durability-mode", GetParam()}));
  write_file(get_mount(0) / "file", "data");
  ASSERT_EQ(try_write_file(image_directory / "filler", std::string(64 * kMebibyte, 'x')), ENOSPC);
  for (const size_t file_bytes : {kMebibyte, 16 * kKibibyte, size_t{0}}) {
    ASSERT_EQ(write_files_until_error(file_bytes), ENOSPC);
    ASSERT_EQ(wait_for_result(start_read(get_mount(1) / "file"), 60s), 0);
  }
  const auto run_status = [this] {
    return run_command(make_tandemfs_command({"status", "--config", get_config_path()}));
  };
  const ProcessResult status = run_status();
  EXPECT_EQ(status.exit_code, 1);
  EXPECT_THAT(status.error_output, testing::HasSubstr("the filesystem under the image is full"));
  fs::remove(image_directory / "filler");
  EXPECT_THAT(run_status().error_output, testing::Not(testing::HasSubstr("is full")));
  const std::string data = generate_data(kMebibyte, 1);
  write_file(get_mount(0) / "last", data);
  EXPECT_TRUE(read_file(get_mount(1) / "last") == data);
  kill_cluster();
  EXPECT_EQ(run_fsck().exit_code, 0);
}

}  // namespace
}  // namespace tandemfs
