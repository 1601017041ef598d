// Opens the volumes that released programs wrote. tests/compatibility/make-volume describes them.

#include <fmt/format.h>

#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

constexpr int kDeliveryCount = 20;

class CompatibilityTest : public ClusterTest, public testing::WithParamInterface<const char*> {
 protected:
  void extract_volume(const std::string& archive) {
    run_checked_command({"tar", "--extract", "--no-overwrite-dir", "--file",
                         Path(TANDEMFS_COMPATIBILITY_DIRECTORY) / archive, "--directory",
                         get_directory()});
  }

  void expect_all_files(size_t node) {
    const ProcessResult description = run_checked_command(
        {Path(TANDEMFS_COMPATIBILITY_DIRECTORY) / "describe-tree", get_mount(node) / "tree"});
    EXPECT_EQ(description.output, read_file(get_directory() / "manifest.txt"));
    EXPECT_THAT(list_names(get_mount(node) / "tmp"), testing::IsEmpty());
    for (int index = 1; index <= kDeliveryCount; ++index) {
      EXPECT_EQ(read_file(get_mount(node) / "new" / std::to_string(index)),
                fmt::format("message {}\n", index));
    }
  }
};

TEST_P(CompatibilityTest, CrashedVolumeOfVersion1OpensWholeAndStaysWritable) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "the volume's files belong to root";
  }
  extract_volume(GetParam());
  const ProcessResult fsck = run_fsck();
  ASSERT_EQ(fsck.exit_code, 0) << fsck.output << fsck.error_output;

  start_cluster({.node_count = 2, .lock_server_count = 1});
  expect_all_files(0);
  const std::string content = generate_data(3 * kMebibyte, 1);
  write_file(get_mount(1) / "added", content);
  stop_cluster();

  restart_processes();
  expect_all_files(1);
  EXPECT_TRUE(read_file(get_mount(0) / "added") == content);
  EXPECT_GT(std::filesystem::remove_all(get_mount(0) / "tree"), 500U);
}

INSTANTIATE_TEST_SUITE_P(Releases, CompatibilityTest,
                         testing::Values("version-1.tar.xz", "version-1-features-0x7.tar.xz"));

}  // namespace
}  // namespace tandemfs
