// The disk under the block server fails operations, hangs or fills up.

#include <sys/mount.h>

#include "block/storage/reserved_area.h"
#include "cli/image.h"
#include "known_bugs/fault_fixture.h"
#include "known_bugs/faulty_disk.h"
#include "known_bugs/tcp_proxy.h"

namespace tandemfs {
namespace {

namespace fs = std::filesystem;
using enum DiskOperation;
using testing::AnyOf;

class DiskFaultTest : public FaultFixture {
 protected:
  void start_cluster_on_disk(const std::string& settings = "") {
    run_checked_command(make_tandemfs_command(
        {"mkfs", backing_path, "--size", "256M", "--nodes", "4", "--journal-size", "4M"}));
    disk.emplace(backing_path, get_directory() / "disk");
    fs::create_symlink(disk->get_path(0), get_image_path());
    write_file(get_config_path(), "durability_mode = 'group_sync'\n" + settings);
    start_cluster({.node_count = 2, .lock_server_count = 1});
    write_file(get_mount(0) / "file", "data");
  }

  void TearDown() override {
    if (disk) {
      disk->set_stalled(false);
      kill_cluster();
      disk.reset();
      fs::rename(backing_path, get_image_path());
    }
    FaultFixture::TearDown();
  }

  bool wait_for_failed_operation() const {
    return wait_until([&] { return disk->has_failed_operation(); });
  }

  // Node 0 has written far less than 2 MiB of its ring.
  void kill_node_with_unreadable_unused_journal_block() {
    const uint64_t address =
        read_image_superblock(backing_path).value().get_journal_ring_offset(0) + 2 * kMebibyte -
        kBlockBytes;
    disk->inject_fault({.operation = kRead, .begin = address, .end = address + kBlockBytes});
    kill_processes({"node-0"});
  }

  const Path backing_path = get_directory() / "backing.img";
  std::optional<FaultyDisk> disk;
};

TEST_F(DiskFaultTest, NodesLeaveAHungServerAfterATakeover) {
  start_cluster_on_disk();
  const Endpoint endpoint = read_cluster_config().block_server;
  // The host is this cluster's own, and `cluster up` selects higher ports.
  const Endpoint old_endpoint{endpoint.host, 11000};
  const Endpoint new_endpoint{endpoint.host, 11001};
  terminate_process("block");
  TcpProxy proxy(endpoint, old_endpoint);
  start_daemon("old-block",
               {"block-server", disk->get_path(0), "--listen", old_endpoint.to_string()});
  ASSERT_EQ(wait_for_result(start_write(get_mount(0) / "before"), 60s), 0);

  disk->set_stalled(true);
  const BackgroundCall call = start_write(get_mount(0) / "during");
  ASSERT_EQ(wait_for_result(call, 1s), kStillBlocked);
  run_checked_command(make_tandemfs_command({"take-over", disk->get_path(1)}));
  proxy.set_target(new_endpoint);
  start_daemon("new-block",
               {"block-server", disk->get_path(1), "--listen", new_endpoint.to_string()});
  ASSERT_TRUE(wait_for_log("new-block", "with boot id"));
  const int result = wait_for_result(call);

  // The old host is cut off from the disk, so its blocked writes must not land.
  kill_processes({"new-block"});
  disk->inject_fault({.operation = kWrite});
  ASSERT_THAT(result, AnyOf(0, kStillBlocked));
  EXPECT_INTERMITTENT_BUG(32, result == 0);
}

TEST_F(DiskFaultTest, ServerSurvivesOneFailedReadOfTheOwnerRecord) {
  start_cluster_on_disk();
  disk->inject_fault({.operation = kRead,
                      .count = 1,
                      .begin = kOwnerRecordOffset,
                      .end = kOwnerRecordOffset + kSectorBytes});
  ASSERT_TRUE(wait_until([&] {
    wait_for_result(start_write(get_mount(0) / "other"), 1s);
    return disk->has_failed_operation();
  }));
  const bool has_exited = wait_until([&] { return !is_process_running("block"); }, kHangTimeout);
  EXPECT_INTERMITTENT_BUG(39, !has_exited);
}

// A supervisor restarts a server that exits.
TEST_F(DiskFaultTest, ServerExitsOrResumesAfterAFailedFlush) {
  start_cluster_on_disk();
  disk->inject_fault({.operation = kFlush, .count = 1});
  const BackgroundCall call = start_write(get_mount(0) / "other");
  ASSERT_TRUE(wait_for_failed_operation());
  const bool has_exited_or_resumed = wait_until(
      [&] { return !is_process_running("block") || wait_for_result(call, 0s) == 0; }, kHangTimeout);
  EXPECT_INTERMITTENT_BUG(69, has_exited_or_resumed);
}

TEST_F(DiskFaultTest, ReadWaitsOrSucceedsAfterAFailedFlush) {
  start_cluster_on_disk();
  write_file(get_mount(0) / "other", "data");
  ASSERT_EQ(read_file(get_mount(1) / "file"), "data");
  disk->inject_fault({.operation = kFlush, .count = 1});
  start_write(get_mount(0) / "other");
  ASSERT_TRUE(wait_for_failed_operation());
  const int result = wait_for_result(start_read(get_mount(1) / "file"));
  ASSERT_THAT(result, AnyOf(0, kStillBlocked, EIO));
  EXPECT_INTERMITTENT_BUG(69, result != EIO);
}

TEST_F(DiskFaultTest, FailedDiscardFencesNoNode) {
  start_cluster_on_disk("discard_delay = '1s'\n");
  write_file(get_mount(0) / "large", std::string(8 * kMebibyte, 'x'));
  disk->inject_fault({.operation = kDiscard, .count = 1});
  fs::remove(get_mount(0) / "large");
  // A fence for another reason drops the pending discards.
  const auto was_fenced = [&](std::chrono::seconds timeout) {
    return wait_for_log("node-0", "and rejoins", timeout);
  };
  ASSERT_TRUE(wait_until([&] { return disk->has_failed_operation() || was_fenced(0s); }));
  EXPECT_INTERMITTENT_BUG(69, !disk->has_failed_operation() || !was_fenced(kHangTimeout));
}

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

TEST_F(DiskFaultTest, RecoveryIgnoresAnUnreadableUnusedJournalBlock) {
  start_cluster_on_disk();
  kill_node_with_unreadable_unused_journal_block();
  const int result = wait_for_result(start_read(get_mount(1) / "file"));
  ASSERT_THAT(result, AnyOf(0, kStillBlocked));
  EXPECT_INTERMITTENT_BUG(92, result == 0);
}

TEST_F(DiskFaultTest, RepairIgnoresAnUnreadableUnusedJournalBlock) {
  start_cluster_on_disk();
  kill_node_with_unreadable_unused_journal_block();
  kill_cluster();
  const ProcessResult repair =
      run_command(make_tandemfs_command({"fsck", "--repair", get_image_path()}));
  ASSERT_TRUE(repair.exit_code <= 1 || repair.error_output.find("cannot read") != std::string::npos)
      << repair.error_output;
  EXPECT_KNOWN_BUG(92, repair.exit_code <= 1) << repair.error_output;
}

// A copy-on-write filesystem can report ENOSPC from a flush.
TEST_F(DiskFaultTest, CallersResumeOnceAFlushHasSpaceAgain) {
  start_cluster_on_disk();
  disk->inject_fault({.operation = kFlush, .error = ENOSPC});
  start_write(get_mount(0) / "during");
  ASSERT_TRUE(wait_for_failed_operation());
  disk->clear_fault();
  const int result = wait_for_result(start_write(get_mount(0) / "after"));
  EXPECT_INTERMITTENT_BUG(31, result == 0) << "result: " << result;
}

class FullImageFilesystemTest : public FaultFixture {
 protected:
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
  fs::create_directory(image_directory);
  ASSERT_EQ(mount("tmpfs", image_directory.c_str(), "tmpfs", 0, "size=32M"), 0);
  run_checked_command(make_tandemfs_command({"mkfs", image_directory / "image", "--size", "256M"}));
  fs::create_symlink(image_directory / "image", get_image_path());
  start_cluster({.node_count = 2, .lock_server_count = 1});
  write_file(get_mount(0) / "file", "data");
  ASSERT_EQ(try_write_file(image_directory / "filler", std::string(32 * kMebibyte, 'x')), ENOSPC);
  const BackgroundCall writer = start_call(
      [this] { return try_write_file(get_mount(0) / "large", std::string(kMebibyte, 'x')); });
  ASSERT_NE(wait_for_result(writer, 2s), 0);
  const int result = wait_for_result(start_read(get_mount(1) / "file"));
  ASSERT_THAT(result, AnyOf(0, kStillBlocked));
  EXPECT_INTERMITTENT_BUG(31, result == 0);
}

}  // namespace
}  // namespace tandemfs
