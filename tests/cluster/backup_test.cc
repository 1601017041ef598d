// The procedures of docs/repair-and-backup.md.

#include <fmt/format.h>
#include <sys/xattr.h>

#include <csignal>

#include "cli/settings.h"
#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

using testing::HasSubstr;

class BackupTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 2, .lock_server_count = 1, .volume_size = "256M"});
    const Path directory = get_mount(0) / "tree" / "directory";
    std::filesystem::create_directories(directory);
    write_file(directory / "large", generate_data(3 * kMebibyte, 1));
    write_range(open_file(directory / "sparse", O_WRONLY | O_CREAT, 0600), kMebibyte, "end");
    ASSERT_EQ(setxattr((directory / "large").c_str(), "user.label", "value", 5, 0), 0);
    std::filesystem::create_symlink("large", directory / "symlink");
    // The link makes everything before it durable.
    std::filesystem::create_hard_link(directory / "large", get_mount(0) / "tree" / "link");
    description = describe_tree();
    std::filesystem::create_directory(backup_directory);
  }

  std::string describe_tree() const {
    const char* const script = R"(cd "$1" &&
      { find . -printf '%p %y %m %U:%G %n %l\n'; find . -type f -printf '%p %s %T@\n' -exec sha256sum {} +; } |
      sort)";
    return run_checked_command({"sh", "-c", script, "describe", get_mount(1) / "tree"}).output;
  }

  void change_tree() {
    std::filesystem::remove_all(get_mount(0) / "tree" / "directory");
    write_file(get_mount(0) / "temporary", generate_data(kMebibyte, 2));
    ASSERT_EQ(try_rename(get_mount(0) / "temporary", get_mount(0) / "tree" / "link"), 0);
  }

  static void copy_file(const Path& source, const Path& target) {
    run_checked_command({"cp", "--sparse=always", source, target});
  }

  void expect_original_tree() {
    EXPECT_EQ(describe_tree(), description);
    std::string value(16, 0);
    EXPECT_EQ(getxattr((get_mount(1) / "tree" / "link").c_str(), "user.label", value.data(),
                       value.size()),
              5);
  }

  void expect_image_has_original_tree() {
    EXPECT_EQ(run_fsck().exit_code, 0);
    restart_processes();
    expect_original_tree();
  }

  const Path backup_directory = get_directory() / "backup";
  const Path backup_image = backup_directory / "disk.img";
  const Path log_path = get_image_path().string() + ".log";
  std::string description;
};

TEST_F(BackupTest, TarArchiveRestoresOntoANewVolume) {
  const Path archive = backup_directory / "files.tar";
  run_checked_command({"tar", "--create", "--format=posix", "--sparse", "--xattrs", "--acls",
                       "--numeric-owner", "--file", archive, "--directory", get_mount(1), "."});
  stop_cluster();
  run_checked_command(make_tandemfs_command({"mkfs", "--force", get_image_path()}));
  restart_processes();
  run_checked_command({"tar", "--extract", "--preserve-permissions", "--xattrs", "--acls",
                       "--numeric-owner", "--file", archive, "--directory", get_mount(0)});
  expect_original_tree();
}

TEST_F(BackupTest, CopyOfTheStoppedImageRestores) {
  stop_cluster();
  copy_file(get_image_path(), backup_image);
  restart_processes();
  change_tree();
  stop_cluster();
  copy_file(backup_image, get_image_path());
  expect_image_has_original_tree();
}

TEST_F(BackupTest, NbdcopyWithNoNodeMountedRestores) {
  for (const std::string name : {"node-0", "node-1"}) {
    signal_process(name, SIGTERM);
    wait_for_process_exit(name);
  }
  const Settings settings = load_settings({.config_file = get_config_path()}).value();
  run_checked_command(
      {"nbdcopy",
       fmt::format("nbds://tandemfs@{}/?tls-psk-file={}", settings.cluster.block_server.to_string(),
                   settings.key_file.string()),
       backup_image});
  restart_processes();
  change_tree();
  stop_cluster();
  copy_file(backup_image, get_image_path());
  expect_image_has_original_tree();
}

// Pausing the block server stands in for an atomic snapshot of its filesystem.
TEST_F(BackupTest, SnapshotOfARunningClusterRestoresWithItsLog) {
  if (!std::filesystem::exists(log_path)) {
    GTEST_SKIP() << "an image on tmpfs has no intent log";
  }
  pause_process("block");
  copy_file(get_image_path(), backup_image);
  copy_file(log_path, backup_directory / "disk.img.log");
  signal_process("block", SIGCONT);
  change_tree();
  stop_cluster();
  copy_file(backup_image, get_image_path());
  copy_file(backup_directory / "disk.img.log", log_path);
  expect_image_has_original_tree();
}

TEST_F(BackupTest, OlderImageBesideANewerLogIsRefused) {
  if (!std::filesystem::exists(log_path)) {
    GTEST_SKIP() << "an image on tmpfs has no intent log";
  }
  stop_cluster();
  copy_file(get_image_path(), backup_image);
  restart_processes();
  change_tree();
  kill_processes(list_process_names());
  copy_file(backup_image, get_image_path());

  for (const CommandLine& arguments : {CommandLine{"cluster", "up", get_directory()},
                                       CommandLine{"fsck", "--repair", get_image_path()}}) {
    const ProcessResult result = run_command(make_tandemfs_command(arguments));
    EXPECT_NE(result.exit_code, 0);
    EXPECT_THAT(result.error_output, HasSubstr("earlier or later state"));
  }
  run_checked_command({"cmp", backup_image, get_image_path()});
  std::filesystem::remove(log_path);
  expect_image_has_original_tree();
}

}  // namespace
}  // namespace tandemfs
