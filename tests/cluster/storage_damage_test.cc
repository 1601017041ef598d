// Damaged storage stops only what depends on it, and exposes no user's data to another.

#include <fmt/format.h>

#include "block/storage/log_layout.h"
#include "cli/image.h"
#include "known_bugs/disk_fault_fixture.h"

namespace tandemfs {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class StorageDamageTest : public DiskFaultFixture {
 protected:
  void start_cluster_with_log() const {
    run_checked_command(make_tandemfs_command(
        {"cluster", "up", get_directory(), "--nodes", "1", "--lock-servers", "1",
         "--clock-mode=stoppable", "--size", "32M", "--durability-mode", "intent_log"}));
  }

  // Node 0 has written far less than 1 MiB of its ring.
  void kill_node_with_unreadable_unused_journal_block() {
    const uint64_t address =
        read_image_superblock(backing_path).value().get_journal_ring_offset(0) + 2 * kMebibyte -
        kBlockBytes;
    disk->inject_fault(
        {.operation = DiskOperation::kRead, .begin = address, .end = address + kBlockBytes});
    kill_processes({"node-0"});
  }

  ProcessResult run_repair() const {
    return run_command(make_tandemfs_command({"fsck", "--repair", get_image_path()}));
  }

  void fill_volume() const {
    const FileDescriptor filler = open_file(get_mount(0) / "filler", O_WRONLY | O_CREAT);
    for (const uint64_t length : {kMebibyte, 64 * kKibibyte, 4 * kKibibyte}) {
      while (try_write(filler, std::string(length, 'x')) == 0) {
      }
    }
    int error = 0;
    for (size_t index = 0; error == 0; ++index) {
      error = try_write_file(get_mount(0) / std::to_string(index), "");
    }
    EXPECT_EQ(error, ENOSPC);
  }
};

// A checkpoint between the truncation and the kill leaves the file empty instead.
TEST_F(StorageDamageTest, RepairWithoutTheLogRestrictsAFileWhoseBlocksWereReused) {
  constexpr size_t kFileBytes = 18 * kMebibyte;  // More than half of the volume.
  start_cluster_with_log();
  const Path path = get_mount(0) / "alice";
  write_file(path, std::string(kFileBytes, 'a'));
  ASSERT_EQ(chown(path.c_str(), 1000, 1000), 0);
  stop_cluster();
  restart_processes();
  fs::resize_file(path, 0);
  write_file(get_mount(0) / "bob", std::string(kFileBytes, 'b'));
  kill_processes(list_process_names());
  fs::remove(get_image_path().string() + ".log");
  const ProcessResult repair =
      run_command(make_tandemfs_command({"fsck", "--repair", "--salvage-log", get_image_path()}));
  ASSERT_EQ(repair.exit_code, 1) << repair.output << repair.error_output;
  run_checked_command(make_tandemfs_command({"restore", get_image_path()}));
  restart_processes();
  const FileDescriptor file = open_file(path, O_RDONLY);
  bool is_damaged = false;
  for (std::string block(kBlockBytes, 0); !is_damaged;) {
    const ssize_t byte_count = read(file.get(), block.data(), block.size());
    if (byte_count == 0) {
      break;
    }
    is_damaged = get_errno(byte_count) == EIO;
    ASSERT_TRUE(is_damaged || (byte_count > 0 && block.find('b') == std::string::npos));
  }
  if (is_damaged) {
    EXPECT_THAT(repair.output, HasSubstr("\"/alice\": damaged"));
    EXPECT_EQ(get_status(path).st_uid, geteuid());
    EXPECT_EQ(get_status(path).st_mode, S_IFREG | 0600);
  }
}

TEST_F(StorageDamageTest, RepairWithClosedStandardDescriptorsWritesNoMessageToTheImage) {
  start_cluster_with_log();
  kill_processes(list_process_names());
  fs::remove(get_image_path().string() + ".log");
  const uint64_t image_bytes = fs::file_size(get_image_path());
  CommandLine command = {"sh", "-c", R"(exec "$@" >&- 2>&-)", "sh"};
  std::ranges::copy(make_tandemfs_command({"fsck", "--repair", "--salvage-log", get_image_path()}),
                    std::back_inserter(command));
  EXPECT_EQ(run_command(command).exit_code, 1);
  EXPECT_EQ(fs::file_size(get_image_path()), image_bytes);
  EXPECT_EQ(read_file(get_image_path()).find("its writes are lost"), std::string::npos);
}

TEST_F(StorageDamageTest, DamageToTheLastGroupBeforeACrashIsCorrectedOrReported) {
  start_cluster_with_log();
  const std::string name = "delivered message";
  write_file(get_mount(0) / "temporary", "body");
  ASSERT_EQ(try_rename(get_mount(0) / "temporary", get_mount(0) / name), 0);
  kill_processes(list_process_names());
  const FileDescriptor log = open_file(get_image_path().string() + ".log", O_RDWR);
  const size_t offset = read_contents(log).find(name, kSlotsEndOffset);
  ASSERT_NE(offset, std::string::npos);
  write_range(log, offset, std::string(name.size(), 0));
  // The slots correct only the last two groups, and later commits may have followed the rename's.
  if (const ProcessResult result = run_fsck(); result.exit_code != 0) {
    EXPECT_THAT(result.error_output, HasSubstr("is corrupt at position"));
    write_range(log, offset, name);
  }
  restart_processes();
  EXPECT_EQ(read_file(get_mount(0) / name), "body");
}

TEST_F(StorageDamageTest, EarlierCopyOfTheImageNeedsARestore) {
  start_cluster_with_log();
  stop_cluster();
  const std::string older_image = read_file(get_image_path());
  restart_processes();
  write_file(get_mount(0) / "message", "body");
  stop_cluster();
  write_file(get_image_path(), older_image);
  const ProcessResult start =
      run_command(make_tandemfs_command({"cluster", "up", get_directory()}));
  ASSERT_EQ(start.exit_code, 1);
  EXPECT_THAT(start.error_output, HasSubstr("is an earlier copy"));
  EXPECT_TRUE(read_file(get_image_path()) == older_image);
  run_checked_command(make_tandemfs_command({"take-over", get_image_path()}));
  EXPECT_THAT(run_command(make_tandemfs_command({"cluster", "up", get_directory()})).error_output,
              HasSubstr("tandemfs restore"));
  run_checked_command(make_tandemfs_command({"restore", get_image_path()}));
  restart_processes();
  EXPECT_FALSE(fs::exists(get_mount(0) / "message"));
}

TEST_F(StorageDamageTest, CopiedClusterDirectoryTakesNoAddressOfTheOriginal) {
  start_cluster_with_log();
  terminate_process("block");
  const Path copy_directory = get_directory() / "copy";
  fs::create_directory(copy_directory);
  run_checked_command({"cp", "-p", get_image_path(), get_config_path(),
                       get_directory() / "cluster.key", copy_directory});
  EXPECT_EQ(run_command(make_tandemfs_command({"cluster", "up", copy_directory})).exit_code, 0);
  run_checked_command(make_tandemfs_command({"cluster", "down", copy_directory}));
  EXPECT_NE(
      load_settings({.config_file = copy_directory / "cluster.toml"}).value().cluster.block_server,
      read_cluster_config().block_server);
}

TEST_F(StorageDamageTest, RecoveryIgnoresAnUnreadableUnusedJournalBlock) {
  start_cluster_on_disk();
  kill_node_with_unreadable_unused_journal_block();
  EXPECT_EQ(wait_for_result(start_read(get_mount(1) / "file")), 0);
  EXPECT_TRUE(disk->has_failed_operation());
}

TEST_F(StorageDamageTest, RepairIgnoresAnUnreadableUnusedJournalBlock) {
  start_cluster_on_disk();
  kill_node_with_unreadable_unused_journal_block();
  kill_cluster();
  const ProcessResult repair = run_repair();
  EXPECT_EQ(repair.exit_code, 0) << repair.error_output;
}

TEST_F(StorageDamageTest, CorruptHeadersOfUnusedJournalsStopNoRestart) {
  start_cluster({.node_count = 1, .lock_server_count = 1, .volume_size = "2G"});
  write_file(get_mount(0) / "file", "data");
  terminate_process("block");
  const Superblock superblock = read_image_superblock(get_image_path()).value();
  write_range(open_file(get_image_path(), O_WRONLY), superblock.get_journal_header_address(7) + 100,
              "\x01");
  write_range(open_file(get_image_path(), O_WRONLY), superblock.get_journal_header_address(8),
              std::string(kSectorBytes, 'x'));
  restart_processes();
  EXPECT_EQ(wait_for_result(start_read(get_mount(0) / "file")), 0);
}

TEST_F(StorageDamageTest, FullVolumeIsRepairedWithoutLosingAFile) {
  constexpr size_t kDirectoryCount = 8;
  constexpr size_t kMessageCount = 1000;
  start_cluster({.node_count = 1, .lock_server_count = 1, .volume_size = "64M"});
  run_in_parallel(kDirectoryCount, [&](size_t first_index) {
    const Path directory = get_mount(0) / fmt::format("inbox-{}", first_index);
    fs::create_directories(directory / "a" / "b");
    // Most names are shorter than those in lost+found, so that a repair needs further pages.
    for (size_t index = first_index; index < kMessageCount; index += kDirectoryCount) {
      write_file(directory / fmt::format("{}{}", index == 0 ? "message-" : "", index), "");
    }
  });
  fill_volume();
  stop_cluster();
  std::string image = read_file(get_image_path());
  for (size_t position = read_image_superblock(get_image_path()).value().chunks_offset;
       (position = image.find("message-", position)) != std::string::npos;) {
    image.replace(round_down(position, kBlockBytes), kBlockBytes, kBlockBytes, '\0');
  }
  write_file(get_image_path(), image);
  ASSERT_EQ(run_fsck().exit_code, 4);
  const ProcessResult repair = run_repair();
  ASSERT_EQ(repair.exit_code, 1) << repair.output << repair.error_output;
  EXPECT_THAT(repair.output, HasSubstr("kept without a name"));
  restart_processes();
  fs::remove(get_mount(0) / "filler");
  run_checked_command(make_tandemfs_command({"cluster", "down", get_directory()}));
  ASSERT_EQ(run_repair().exit_code, 1);
  restart_processes();
  size_t message_count = 0;
  for (fs::recursive_directory_iterator entry(get_mount(0)), end; entry != end; ++entry) {
    message_count += entry.depth() > 0 && entry->is_regular_file() ? 1 : 0;
  }
  EXPECT_EQ(message_count, kMessageCount);
}

}  // namespace
}  // namespace tandemfs
