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

  void create_image(CommandLine options) {
    fs::create_directory(image_directory);
    ASSERT_EQ(mount("tmpfs", image_directory.c_str(), "tmpfs", 0, "size=96M"), 0);
    options.insert(options.begin(), {"mkfs", image_directory / "image", "--size", "256M"});
    run_checked_command(make_tandemfs_command(options));
    fs::create_symlink(image_directory / "image", get_image_path());
  }

  void start_two_nodes() {
    run_checked_command(
        make_tandemfs_command({"cluster", "up", get_directory(), "--nodes", "2", "--lock-servers",
                               "1", "--clock-mode=stoppable", "--durability-mode", GetParam()}));
  }

  int fill_image_filesystem() {
    return try_write_file(image_directory / "filler", std::string(96 * kMebibyte, 'x'));
  }

  void start_third_node_without_space() {
    create_image({});
    start_two_nodes();
    write_file(get_mount(0) / "file", "data");
    stop_cluster();  // No pending discard may free space later.
    start_two_nodes();
    ASSERT_EQ(fill_image_filesystem(), ENOSPC);
    start_node(2);
    ASSERT_TRUE(wait_for_mount(2));
  }

  BackgroundCall start_rename(size_t node) {
    return start_call([mount = get_mount(node)] {
      return get_errno(rename((mount / "file").c_str(), (mount / "renamed").c_str()));
    });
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
  // The default journal of a volume of 64 GiB or more.
  create_image({"--nodes", "2", "--journal-size", "32M"});
  start_two_nodes();
  write_file(get_mount(0) / "file", "data");
  ASSERT_EQ(fill_image_filesystem(), ENOSPC);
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

TEST_P(FullImageFilesystemTest, FirstMountOfANodeReadsAndStallsNoOther) {
  ASSERT_NO_FATAL_FAILURE(start_third_node_without_space());
  EXPECT_EQ(wait_for_result(start_read(get_mount(2) / "file"), 60s), 0);
  EXPECT_EQ(wait_for_result(start_rename(0), 60s), 0);
}

TEST_P(FullImageFilesystemTest, NodeWithoutJournalSpaceGetsEnospcUntilThereIsSpace) {
  ASSERT_NO_FATAL_FAILURE(start_third_node_without_space());
  ASSERT_EQ(wait_for_result(start_rename(2), 30s), ENOSPC);
  EXPECT_EQ(wait_for_result(start_read(get_mount(1) / "file"), 60s), 0);
  fs::remove(image_directory / "filler");
  ASSERT_EQ(wait_for_result(start_rename(2), 60s), 0);
  EXPECT_EQ(read_file(get_mount(1) / "renamed"), "data");
  kill_cluster();
  EXPECT_EQ(run_fsck().exit_code, 0);
}

TEST_P(FullImageFilesystemTest, GrowthFailsAndStallsNoNode) {
  create_image({"--nodes", "2"});
  start_two_nodes();
  write_file(get_mount(0) / "file", "data");
  stop_cluster();  // No pending discard may free space later.
  start_two_nodes();
  const CommandLine grow =
      make_tandemfs_command({"grow", "--config", get_config_path(), "--size", "4G"});
  const Path filler_path = image_directory / "filler";
  ASSERT_EQ(fill_image_filesystem(), ENOSPC);
  const ProcessResult result = Subprocess(grow).wait_for_exit(60s);
  EXPECT_EQ(result.exit_code, 1);
  ASSERT_THAT(result.error_output, testing::HasSubstr("the filesystem under the image is full"));
  EXPECT_EQ(fs::file_size(get_image_path()), 256 * kMebibyte);
  ASSERT_EQ(wait_for_result(start_rename(0), 60s), 0);
  ASSERT_EQ(wait_for_result(start_read(get_mount(1) / "renamed"), 60s), 0);
  fs::remove(filler_path);
  run_checked_command(grow);
  kill_cluster();
  EXPECT_EQ(run_fsck().exit_code, 0);
}

using LostDiscardTest = FullImageFilesystemTest;

INSTANTIATE_TEST_SUITE_P(Modes, LostDiscardTest, testing::Values("group_sync"),
                         [](const auto& info) { return info.param; });

TEST_P(LostDiscardTest, EnospcDiscardsWhatACrashedNodeHadQueued) {
  create_image({"--nodes", "2"});
  write_file(get_config_path(), "discard_delay = '3600s'\n");
  start_two_nodes();
  const auto get_free_bytes = [this] { return fs::space(get_mount(0)).free; };
  const uint64_t initial_free_bytes = get_free_bytes();
  write_file(get_mount(0) / "removed", std::string(32 * kMebibyte, 'x'));
  write_file(get_mount(0) / "kept", std::string(kMebibyte, 'x'));
  const FileDescriptor file = open_file(get_mount(0) / "preallocated", O_RDWR | O_CREAT);
  ASSERT_EQ(fallocate(file.get(), 0, 0, 8 * kMebibyte), 0);
  fs::remove(get_mount(0) / "removed");
  ASSERT_TRUE(wait_until([&] { return get_free_bytes() > initial_free_bytes - 12 * kMebibyte; }));
  crash_node_process("node-0");
  ASSERT_EQ(wait_for_result(start_read(get_mount(0) / "kept"), 60s), 0);
  ASSERT_EQ(fill_image_filesystem(), ENOSPC);
  const std::string data = generate_data(8 * kMebibyte, 1);
  EXPECT_TRUE(wait_until(
      [&] { return pwrite(file.get(), data.data(), data.size(), 0) == std::ssize(data); }));
  EXPECT_EQ(read_file(get_mount(1) / "kept"), std::string(kMebibyte, 'x'));
}

}  // namespace
}  // namespace tandemfs
