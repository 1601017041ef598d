// The procedures of docs/repair-and-backup.md, which are read from that file.

#include <fmt/format.h>
#include <sys/xattr.h>

#include <boost/algorithm/string/replace.hpp>
#include <csignal>

#include "block/storage/owner_record.h"
#include "cli/image.h"
#include "cli/settings.h"
#include "cluster/local_cluster.h"
#include "format/page.h"

namespace tandemfs {
namespace {

using testing::HasSubstr;

constexpr std::array kXattrNames = {"user.label", "trusted.label", "security.label"};

class BackupTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 2, .lock_server_count = 1, .volume_size = "256M"});
    const Path directory = get_mount(0) / "tree" / "directory";
    std::filesystem::create_directories(directory);
    write_file(directory / "large", generate_data(3 * kMebibyte, 1));
    write_range(open_file(directory / "sparse", O_WRONLY | O_CREAT, 0600), kMebibyte, "end");
    for (const char* name : kXattrNames) {
      ASSERT_EQ(setxattr((directory / "large").c_str(), name, "value", 5, 0), 0);
    }
    std::filesystem::create_symlink("large", directory / "symlink");
    // The link makes everything before it durable.
    std::filesystem::create_hard_link(directory / "large", get_mount(0) / "tree" / "link");
    description = describe_tree();
    std::filesystem::create_directory(backup_directory);
  }

  // Runs the first sh block below `heading`, with the example paths replaced by this cluster's.
  ProcessResult run_procedure(const std::string& heading) const {
    const std::string page = read_file(TANDEMFS_BACKUP_DOCUMENT);
    std::string script = page.substr(page.find("### " + heading + "\n"));
    script = script.substr(script.find("```sh\n")).substr(6);
    script.resize(script.find("```"));
    const Settings settings = load_settings({.config_file = get_config_path()}).value();
    for (const auto& [example, actual] : std::vector<std::pair<std::string, std::string>>{
             {"/backup/", backup_directory / ""},
             {"/srv/", get_directory() / ""},
             {"/snapshot/", get_directory() / "snapshot/"},
             {"volume.img", "disk.img"},
             {"/dev/mapper/lun", get_image_path()},
             {"/var/mail", get_mount(0)},
             {"array:10809", settings.cluster.block_server.to_string()},
             {"/etc/tandemfs/cluster.key", settings.key_file}}) {
      boost::replace_all(script, example, actual);
    }
    const Path program_directory = Path(make_tandemfs_command({}).front()).parent_path();
    return run_command({"sh", "-c", "PATH=$0:$PATH\n" + script, program_directory});
  }

  void expect_procedure_succeeds(const std::string& heading) const {
    const ProcessResult result = run_procedure(heading);
    EXPECT_EQ(result.exit_code, 0) << heading << "\n" << result.output << result.error_output;
  }

  // Pausing the block server stands in for an atomic snapshot of its filesystem.
  void back_up_snapshot() {
    pause_process("block");
    run_checked_command(
        {"sh", "-c", R"(cd "$0" && mkdir snapshot && cp disk.img* snapshot)", get_directory()});
    signal_process("block", SIGCONT);
    expect_procedure_succeeds("Copy a snapshot");
  }

  void restore_files_onto_new_volume() {
    stop_cluster();
    run_checked_command(make_tandemfs_command({"mkfs", "--force", get_image_path()}));
    restart_processes();
    expect_procedure_succeeds("Restore files");
  }

  void change_tree_and_restore(const std::string& heading) {
    restart_processes();
    change_tree();
    kill_processes(list_process_names());
    expect_procedure_succeeds(heading);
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
    for (const char* name : kXattrNames) {
      EXPECT_EQ(
          getxattr((get_mount(1) / "tree" / "link").c_str(), name, value.data(), value.size()), 5)
          << name;
    }
  }

  void expect_image_has_original_tree() {
    EXPECT_EQ(get_status(open_file(get_image_path(), O_RDONLY)).st_mode & S_IRWXO, 0);
    EXPECT_EQ(run_fsck().exit_code, 0);
    restart_processes();
    expect_original_tree();
  }

  const Path backup_directory = get_directory() / "backup";
  const Path backup_image = backup_directory / "today" / "disk.img";
  const Path log_path = get_image_path().string() + ".log";
  std::string description;
};

TEST_F(BackupTest, TarArchiveRestoresOntoANewVolume) {
  expect_procedure_succeeds("Archive the files of a mount");
  restore_files_onto_new_volume();
  expect_original_tree();
}

TEST_F(BackupTest, TarArchiveOfASnapshotIgnoresLaterChanges) {
  back_up_snapshot();
  change_tree();
  expect_procedure_succeeds("Archive the files of a backup");
  restore_files_onto_new_volume();
  expect_original_tree();
}

TEST_F(BackupTest, CopyOfTheStoppedImageRestores) {
  stop_cluster();
  expect_procedure_succeeds("Copy an image file");
  change_tree_and_restore("Restore an image file");
  expect_image_has_original_tree();
}

TEST_F(BackupTest, CopyOfACrashedImageRestores) {
  kill_processes(list_process_names());
  expect_procedure_succeeds("Copy an image file");
  change_tree_and_restore("Restore an image file");
  expect_image_has_original_tree();
}

TEST_F(BackupTest, NbdcopyWithNoNodeMountedRestores) {
  for (const std::string name : {"node-0", "node-1"}) {
    signal_process(name, SIGTERM);
    wait_for_process_exit(name);
  }
  expect_procedure_succeeds("Copy from another machine");
  change_tree_and_restore("Restore an image file");
  expect_image_has_original_tree();
}

TEST_F(BackupTest, SnapshotOfARunningClusterRestoresWithItsLog) {
  back_up_snapshot();
  change_tree_and_restore("Restore an image file");
  expect_image_has_original_tree();
}

// The parameter is whether the backup's view record is corrupt.
class PowerFencedBackupTest : public BackupTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    write_file(record_path, "");
    write_file(get_config_path(), power_fence_setting);
    BackupTest::SetUp();
    back_up_snapshot();
    if (GetParam()) {
      run_checked_command(
          make_tandemfs_command({"take-over", backup_image, "--fence-command", "/bin/true"}));
      run_checked_command(make_tandemfs_command({"fsck", "--repair", backup_image}));
      write_range(open_file(backup_image, O_WRONLY), kViewRecordOffset, "checksum");
    }
  }

  const Path record_path = get_directory() / "power-fence-calls";
  const std::string power_fence_setting = fmt::format(
      "power_fence_command = ['/bin/sh', '-c', 'echo $1 >>$0', {:?}]\n", record_path.string());
};

TEST_P(PowerFencedBackupTest, ArchiveNeedsNoPowerFence) {
  expect_procedure_succeeds("Archive the files of a backup");
  EXPECT_EQ(read_file(record_path), "");
}

// Two lock servers of one machine have the same default state directory.
TEST_P(PowerFencedBackupTest, CopyWithTheSameStateDirectoryPowersOffNobody) {
  const Path directory = backup_image.parent_path();
  run_checked_command(
      make_tandemfs_command({"take-over", backup_image, "--fence-command", "/bin/true"}));
  run_checked_command(make_tandemfs_command({"restore", backup_image}));
  run_checked_command(
      {"sh", "-c", R"(cp "$0"/final-heartbeats-* "$0"/mark-* "$1")", get_directory(), directory});
  write_file(directory / "cluster.toml", power_fence_setting);
  const ProcessResult start = run_command(make_tandemfs_command(
      {"cluster", "up", directory, "--nodes=1", "--lock-servers=1", "--metrics-address=off"}));
  run_command(make_tandemfs_command({"cluster", "down", directory}));
  EXPECT_EQ(start.exit_code, 0) << start.error_output;
  EXPECT_EQ(read_file(record_path), "");
}

TEST_P(PowerFencedBackupTest, RestorePowersOffOnlyTheNodeThatHasNotUnmounted) {
  signal_process("node-0", SIGTERM);
  wait_for_process_exit("node-0");
  kill_processes({"lock-0", "block", "node-1"});
  expect_procedure_succeeds("Restore an image file");
  run_checked_command(make_tandemfs_command({"cluster", "up", get_directory(), "--nodes=1"}));
  EXPECT_EQ(read_file(record_path), "1\n");
}

INSTANTIATE_TEST_SUITE_P(Corruption, PowerFencedBackupTest, testing::Bool());

TEST_F(BackupTest, RestoreOfATruncatedBackupKeepsTheImageAndItsLog) {
  kill_processes(list_process_names());
  expect_procedure_succeeds("Copy an image file");
  std::filesystem::resize_file(backup_image, kMebibyte);
  EXPECT_EQ(run_procedure("Restore an image file").exit_code, 8);
  expect_image_has_original_tree();
}

TEST_F(BackupTest, RestoreRefusesAServedImage) {
  back_up_snapshot();
  const ino_t inode_number = get_status(get_image_path()).st_ino;
  EXPECT_EQ(run_procedure("Restore an image file").exit_code, 1);
  EXPECT_EQ(get_status(get_image_path()).st_ino, inode_number);
}

TEST_F(BackupTest, OlderImageBesideANewerLogIsRefused) {
  if (!std::filesystem::exists(log_path)) {
    GTEST_SKIP() << "an image on tmpfs has no intent log";
  }
  stop_cluster();
  expect_procedure_succeeds("Copy an image file");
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
  run_checked_command(make_tandemfs_command({"restore", get_image_path()}));
  expect_image_has_original_tree();
}

// A restore leaves the rest of a device as it was, with valid pages of the abandoned history.
class RawDeviceBackupTest : public BackupTest {
 protected:
  static constexpr size_t kThreadCount = 16;
  static constexpr size_t kMessagesPerThread = 64;

  void SetUp() override {
    write_file(backing_path, "");
    std::filesystem::resize_file(backing_path, 64 * kMebibyte);
    const std::string output =
        run_checked_command({"losetup", "--find", "--show", backing_path}).output;
    device_path = output.substr(0, output.find('\n'));
    device_descriptor = open_file(device_path, O_RDONLY);  // Defers the detachment to its close.
    run_checked_command({"losetup", "--detach", device_path});
    std::filesystem::create_symlink(device_path, get_image_path());
    run_checked_command(make_tandemfs_command({"mkfs", device_path}));
    BackupTest::SetUp();
  }

  void grow_volume() {
    run_checked_command(
        make_tandemfs_command({"grow", "--config", get_config_path(), "--size", "100M"}));
  }

  // Each file holds its own relative path. Each of `rewrite_count` raises its inode's version.
  void deliver_messages(const std::string& directory, int rewrite_count) {
    std::filesystem::create_directory(get_mount(0) / directory);
    run_in_parallel(kThreadCount, [&](size_t thread) {
      for (size_t index = 0; index < kMessagesPerThread; ++index) {
        const std::string name = fmt::format("{}/{}-{}", directory, thread, index);
        const FileDescriptor file = open_file(get_mount(0) / name, O_WRONLY | O_CREAT);
        for (int count = 0; count <= rewrite_count; ++count) {
          write_range(file, 0, name);
          ASSERT_EQ(fsync(file.get()), 0);
        }
      }
    });
  }

  // Leaves a restored and grown volume whose new space holds the files of "old".
  void restore_and_grow_again() {
    const auto filler_bytes = static_cast<off_t>(get_free_bytes(get_mount(0)) - 4 * kMebibyte);
    ASSERT_EQ(posix_fallocate(open_file(get_mount(0) / "filler", O_WRONLY | O_CREAT).get(), 0,
                              filler_bytes),
              0);
    stop_cluster();
    expect_procedure_succeeds("Copy a raw device");
    std::filesystem::resize_file(backing_path, 100 * kMebibyte);
    run_checked_command({"losetup", "--set-capacity", device_path});
    restart_and_allocate_from_new_space();
    deliver_messages("old", 3);
    stop_cluster();
    expect_procedure_succeeds("Restore a raw device");
    restart_and_allocate_from_new_space();
  }

  void restart_and_allocate_from_new_space() {
    restart_processes();
    const FileDescriptor file = open_file(get_mount(0) / "filler", O_WRONLY);
    EXPECT_EQ(posix_fallocate(file.get(), 0, 64 * kMebibyte), ENOSPC);
    grow_volume();
  }

  // By address, the version of each inode on the device, whether or not the volume uses it.
  std::map<uint64_t, uint64_t> read_inode_versions() const {
    const std::string content = read_file(backing_path);
    std::map<uint64_t, uint64_t> versions;
    for (uint64_t address = 0; address < content.size(); address += kSectorBytes) {
      const PageHeader header = get_page_header(as_byte_span(content).subspan(address));
      if (header.address == address && header.type == PageType::kInode) {
        versions[address] = header.version;
      }
    }
    return versions;
  }

  // Which inodes a kill leaves in the journal only depends on timing. The versions show for each
  // one whether its replay would have been skipped.
  void expect_new_messages_survive_a_node_kill() {
    const std::map<uint64_t, uint64_t> old_versions = read_inode_versions();
    deliver_messages("new", 0);
    kill_processes({"node-0"});
    const std::vector<std::string> names = list_names(get_mount(1) / "new");
    EXPECT_EQ(names.size(), kThreadCount * kMessagesPerThread);
    std::vector<uint64_t> addresses;
    for (const std::string& name : names) {
      ASSERT_EQ(read_file(get_mount(1) / "new" / name), "new/" + name);
      addresses.push_back(get_status(get_mount(1) / "new" / name).st_ino * kSectorBytes);
    }
    stop_cluster();
    std::erase_if(addresses, [&](uint64_t address) { return !old_versions.contains(address); });
    const std::map<uint64_t, uint64_t> new_versions = read_inode_versions();
    for (const uint64_t address : addresses) {
      ASSERT_GT(new_versions.at(address), old_versions.at(address));
    }
  }

  const Path backing_path = get_directory() / "lun";
  Path device_path;
  FileDescriptor device_descriptor;
};

TEST_F(RawDeviceBackupTest, CopyRestores) {
  stop_cluster();
  expect_procedure_succeeds("Copy a raw device");
  change_tree_and_restore("Restore a raw device");
  expect_image_has_original_tree();
}

// A snapshot of a served image has a log, and names that server's host as its owner.
TEST_F(RawDeviceBackupTest, CopyWithALogRestoresOnAnotherHost) {
  stop_cluster();
  expect_procedure_succeeds("Copy a raw device");
  write_file(backup_image.string() + ".log", "");
  OwnerRecord owner =
      *read_owner_record(*open_file(backup_image, FileAccess::kReadOnly).value()).value();
  owner.kernel_boot_id = {};
  owner.host_name = {'?'};
  owner.state = OwnerState::kOwned;
  owner.update_checksum();
  write_range(open_file(backup_image, O_WRONLY), kOwnerRecordOffset,
              as_string_view(get_struct_bytes(owner)));
  change_tree_and_restore("Restore a raw device");
  expect_image_has_original_tree();
}

TEST_F(RawDeviceBackupTest, ReplayIgnoresPagesFromBeforeARestoreAndGrowth) {
  restore_and_grow_again();
  expect_new_messages_survive_a_node_kill();
}

TEST_F(RawDeviceBackupTest, RepairIgnoresPagesFromBeforeARestoreAndGrowth) {
  restore_and_grow_again();
  stop_cluster();
  const Superblock superblock = read_image_superblock(device_path).value();
  for (const uint64_t address :
       {superblock.get_region_address(0), superblock.get_region_address(1), uint64_t{0}}) {
    write_range(open_file(device_path, O_WRONLY | O_SYNC), address + 64, "damage");
  }
  const ProcessResult result =
      run_command(make_tandemfs_command({"fsck", "--repair", device_path}));
  EXPECT_EQ(result.exit_code, 1);
  restart_processes();
  EXPECT_THAT(list_names(get_mount(0)), testing::ElementsAre("filler", "tree"));
  expect_original_tree();
}

TEST_F(RawDeviceBackupTest, ReplayIgnoresPagesThatASparseRestoreLeaves) {
  stop_cluster();
  expect_procedure_succeeds("Copy a raw device");
  restart_processes();
  deliver_messages("old", 3);
  stop_cluster();
  run_checked_command({"dd", "if=" + backup_image.string(), "of=" + device_path.string(), "bs=64K",
                       "conv=sparse,fsync"});
  run_checked_command(make_tandemfs_command({"restore", get_image_path()}));
  restart_processes();
  expect_new_messages_survive_a_node_kill();
}

}  // namespace
}  // namespace tandemfs
