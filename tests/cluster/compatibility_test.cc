// Opens the volumes that released programs wrote. tests/compatibility/make-volume describes them.

#include <fmt/format.h>

#include <fstream>

#include "cluster/loop_device.h"
#include "format/superblock.h"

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

  uint32_t read_format_version() {
    Superblock superblock{.format_version = 0};
    std::ifstream(get_image_path()).read(reinterpret_cast<char*>(&superblock), sizeof(superblock));
    return superblock.format_version;
  }

  ProcessResult verify_data() {
    return run_command(make_tandemfs_command({"fsck", "--verify-data", get_image_path()}));
  }

  void expect_manifest(size_t node) {
    const ProcessResult description = run_checked_command(
        {Path(TANDEMFS_COMPATIBILITY_DIRECTORY) / "describe-tree", get_mount(node) / "tree"});
    EXPECT_EQ(description.output, read_file(get_directory() / "manifest.txt"));
  }

  void expect_all_files(size_t node) {
    expect_manifest(node);
    EXPECT_THAT(list_names(get_mount(node) / "tmp"), testing::IsEmpty());
    for (int index = 1; index <= kDeliveryCount; ++index) {
      EXPECT_EQ(read_file(get_mount(node) / "new" / std::to_string(index)),
                fmt::format("message {}\n", index));
    }
  }

  std::vector<FileDescriptor> device_descriptors;
};

TEST_P(CompatibilityTest, CrashedVolumeOpensWholeAndStaysWritable) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "the volume's files belong to root";
  }
  extract_volume(GetParam());
  const ProcessResult fsck = verify_data();
  ASSERT_EQ(fsck.exit_code, 0) << fsck.output << fsck.error_output;
  EXPECT_THAT(GetParam(), testing::StartsWith(fmt::format("version-{}", read_format_version())));

  start_cluster({.node_count = 2, .lock_server_count = 1});
  expect_all_files(0);
  EXPECT_THAT(read_log("lock-0"), testing::Not(testing::HasSubstr("corrupt")));
  const std::string content = generate_data(3 * kMebibyte, 1);
  write_file(get_mount(1) / "added", content);
  stop_cluster();
  EXPECT_EQ(read_format_version(), kFormatVersion);
  EXPECT_EQ(verify_data().exit_code, 0);

  restart_processes();
  expect_all_files(1);
  EXPECT_TRUE(read_file(get_mount(0) / "added") == content);
  EXPECT_GT(std::filesystem::remove_all(get_mount(0) / "tree"), 500U);
}

TEST_F(CompatibilityTest, ChecksumsOfVersion2AreUsedAndMaintained) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "the volume's files belong to root";
  }
  extract_volume("version-2-8ce94b6.tar.xz");
  start_cluster({.node_count = 1, .lock_server_count = 1});
  const Path tree = get_mount(0) / "tree";
  for (const char* name : {"hard-link", "large", "many-extents", "preallocated", "streamed"}) {
    std::string content = read_file(tree / name);
    const FileDescriptor file = open_file(tree / name, O_WRONLY);
    for (const uint64_t offset : {uint64_t{3}, content.size()}) {
      write_range(file, offset, generate_data(3000, offset));
      content.replace(offset, 3000, generate_data(3000, offset));
    }
    EXPECT_TRUE(read_file(tree / name) == content) << name;
  }
  stop_cluster();
  const ProcessResult fsck = verify_data();
  EXPECT_EQ(fsck.exit_code, 0) << fsck.output;

  const std::string image = read_file(get_image_path());
  for (size_t offset = 0; (offset = image.find("message 7\n", offset)) != std::string::npos;) {
    write_range(open_file(get_image_path(), O_WRONLY), offset++, "M");
  }
  EXPECT_THAT(verify_data().output, testing::HasSubstr("damaged: \"/new/7\""));
  restart_processes();
  EXPECT_THROW(read_file(get_mount(0) / "new" / "7"), std::system_error);
}

// The archive was made with `--journal-size 8M`.
TEST_F(CompatibilityTest, Version3VolumeOnARawDeviceGainsALogArea) {
  if (geteuid() != 0 || try_open("/dev/loop-control", O_RDWR) != 0) {
    GTEST_SKIP() << "loop devices are unavailable";
  }
  extract_volume("version-3-502501e2.tar.xz");
  // Applies IMAGE.log, and leaves the journals of the crashed nodes.
  run_checked_command(make_tandemfs_command({"restore", get_image_path()}));
  const Path lun_path = get_directory() / "lun";
  std::filesystem::rename(get_image_path(), lun_path);
  std::filesystem::create_symlink(attach_loop_device(lun_path, kSectorBytes, device_descriptors),
                                  get_image_path());
  EXPECT_THAT(
      run_checked_command(make_tandemfs_command({"fsck", "--repair", get_image_path()})).output,
      testing::HasSubstr("reserved 16 MiB of the journals"));
  start_cluster({.node_count = 2, .lock_server_count = 1});
  write_file(get_mount(1) / "added", "added");
  EXPECT_GT(query_counter("block", "block.storage.logged_bytes"), 0);
  kill_processes(list_process_names());
  restart_processes();
  expect_all_files(0);
  EXPECT_EQ(read_file(get_mount(0) / "added"), "added");
}

// Version 1 could create no file on this volume. See tests/compatibility/make-fragmented-volume.
TEST_F(CompatibilityTest, FreeSpaceOfAFragmentedVersion1VolumeBecomesUsable) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "the volume's files belong to root";
  }
  extract_volume("version-1-fragmented.tar.xz");
  start_cluster({.node_count = 2, .lock_server_count = 1});
  const uint64_t free_bytes = get_free_bytes(get_mount(0));
  ASSERT_GT(free_bytes, 10 * kMebibyte);
  const auto get_path = [&](size_t node, uint64_t index) {
    return get_mount(node) / fmt::format("added-{}", index);
  };
  uint64_t count = 0;
  int error = 0;
  while ((error = get_errno(mkdir(get_path(0, count).c_str(), 0755))) == 0 &&
         (error = try_write_file(get_path(0, count) / "file", std::to_string(count))) == 0) {
    ++count;
  }
  EXPECT_EQ(error, ENOSPC);
  // Each takes two inodes, a directory page and a block of data.
  EXPECT_GT(count * 2 * (kSectorBytes + kBlockBytes), free_bytes * 95 / 100);
  EXPECT_LT(get_free_bytes(get_mount(1)), 64 * kKibibyte);
  for (uint64_t index = 0; index < count; ++index) {
    ASSERT_EQ(read_file(get_path(1, index) / "file"), std::to_string(index));
  }
  expect_manifest(1);
}

INSTANTIATE_TEST_SUITE_P(Releases, CompatibilityTest,
                         testing::Values("version-1.tar.xz", "version-1-features-0x7.tar.xz",
                                         "version-1-618acc0.tar.xz", "version-2.tar.xz",
                                         "version-2-8ce94b6.tar.xz", "version-3-502501e2.tar.xz"));

}  // namespace
}  // namespace tandemfs
