// The disk under the block server fails operations, hangs or fills up.

#include <sys/mount.h>

#include "known_bugs/disk_fault_fixture.h"

namespace tandemfs {
namespace {

namespace fs = std::filesystem;
using enum DiskOperation;
using testing::AnyOf;

using DiskFaultTest = DiskFaultFixture;

TEST_F(DiskFaultTest, UnwritableInodeBlocksNoOtherNode) {
  start_cluster_on_disk();
  fs::create_directory(get_mount(1) / "unrelated");
  const uint64_t address = get_status(get_mount(0) / "file").st_ino * kSectorBytes;
  disk->inject_fault({.operation = kWrite, .begin = address, .end = address + kSectorBytes});
  start_call([this] { return get_errno(chmod((get_mount(0) / "file").c_str(), 0600)); });
  ASSERT_TRUE(wait_for_failed_operation());
  const int result =
      wait_for_result(start_call([this] {
                        for (int index = 0; index < 100; ++index) {
                          write_file(get_mount(1) / "unrelated" / std::to_string(index), "data");
                          std::this_thread::sleep_for(20ms);
                        }
                        return 0;
                      }),
                      2s + kHangTimeout);
  EXPECT_INTERMITTENT_BUG(69, result != kStillBlocked);
}

class FullImageFilesystemTest : public FaultFixture {
 protected:
  void SetUp() override {
    FaultFixture::SetUp();
    if (IsSkipped()) {
      return;
    }
    fs::create_directory(image_directory);
    ASSERT_EQ(mount("tmpfs", image_directory.c_str(), "tmpfs", 0, "size=32M"), 0);
    run_checked_command(
        make_tandemfs_command({"mkfs", image_directory / "image", "--size", "256M"}));
    fs::create_symlink(image_directory / "image", get_image_path());
    start_cluster({.node_count = 2, .lock_server_count = 1});
    write_file(get_mount(0) / "file", "data");
    ASSERT_EQ(try_write_file(image_directory / "filler", std::string(32 * kMebibyte, 'x')), ENOSPC);
    const BackgroundCall writer = start_call(
        [this] { return try_write_file(get_mount(0) / "large", std::string(kMebibyte, 'x')); });
    ASSERT_NE(wait_for_result(writer, 2s), 0);
  }

  void TearDown() override {
    kill_cluster();
    if (fs::remove(get_image_path())) {
      stop_cluster();
    }
    umount2(image_directory.c_str(), MNT_DETACH);
    FaultFixture::TearDown();
  }

  const Path image_directory = get_directory() / "storage";
};

TEST_F(FullImageFilesystemTest, ReadersContinue) {
  const int result = wait_for_result(start_read(get_mount(1) / "file"));
  ASSERT_THAT(result, AnyOf(0, kStillBlocked));
  EXPECT_INTERMITTENT_BUG(31, result == 0);
}

TEST_F(FullImageFilesystemTest, StatusFailsWhileTheWriterHangs) {
  int success_count = 0;
  for (int attempt = 0; attempt < 10 && success_count == 0; ++attempt) {
    const ProcessResult status =
        run_command(make_tandemfs_command({"status", "--config", get_config_path()}));
    ASSERT_THAT(status.exit_code, AnyOf(0, 1));
    success_count += status.exit_code == 0 ? 1 : 0;
  }
  EXPECT_INTERMITTENT_BUG(128, success_count == 0);
}

}  // namespace
}  // namespace tandemfs
