// The disk under the block server fails operations or hangs.

#include "block/storage/reserved_area.h"
#include "known_bugs/disk_fault_fixture.h"
#include "known_bugs/tcp_proxy.h"

namespace tandemfs {
namespace {

using enum DiskOperation;
using testing::HasSubstr;
using testing::Not;

class DiskErrorTest : public DiskFaultFixture {
 protected:
  Subprocess& start_block_server() {
    return start_daemon("block", {"block-server", get_image_path()});
  }

  // Returns the block server, whose exit code a test can then read.
  Subprocess& start_cluster_with_child_server() {
    start_cluster_on_disk();
    terminate_process("block");
    Subprocess& server = start_block_server();
    write_file(get_mount(0) / "other", "data");
    EXPECT_EQ(read_file(get_mount(1) / "file"), "data");
    return server;
  }

  void expect_server_failure(Subprocess& server, const std::string& reason) {
    EXPECT_EQ(server.wait_for_exit(60s).exit_code, 1);
    wait_for_process_exit("block");
    // The reason for the exit is on a line without a timestamp.
    EXPECT_THAT(read_log("block"), testing::ContainsRegex("\n[a-z][^\n]*" + reason));
  }

  // Sets `has_written` if unrelated calls end within `timeout`, and checks that nothing is lost.
  void write_beside_an_unwritable_block(std::chrono::seconds timeout, bool& has_written);

  void fail_owner_record_reads(uint64_t count) {
    disk->inject_fault({.operation = kRead,
                        .count = count,
                        .begin = kOwnerRecordOffset,
                        .end = kOwnerRecordOffset + kSectorBytes});
  }
};

TEST_F(DiskErrorTest, NodesLeaveAHungServerAfterATakeover) {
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
  const int result = wait_for_result(call, 60s);

  // The old host is cut off from the disk, so its blocked writes must not land.
  kill_processes({"new-block"});
  disk->inject_fault({.operation = kWrite});
  EXPECT_EQ(result, 0);
}

// The server's lease stays valid for over 1 s, as it would on a machine with a stopped clock.
TEST_F(DiskErrorTest, ServerOnSharedStorageConfirmsNoLookupWithoutItsDisk) {
  start_cluster_on_disk();
  ASSERT_EQ(wait_for_result(start_read(get_mount(0) / "file"), 60s), 0);
  disk->set_stalled(true);
  const BackgroundCall call = start_call(
      [path = get_mount(0) / "file"] { return access(path.c_str(), F_OK) == 0 ? 0 : errno; });
  EXPECT_EQ(wait_for_result(call, 500ms), kStillBlocked);
  disk->set_stalled(false);
  EXPECT_EQ(wait_for_result(call, 60s), 0);
  EXPECT_GT(query_counter("block", "block.server.ownership_checks"), 0);
}

TEST_F(DiskErrorTest, ServerOfALocalImageFileReadsNothingForAPing) {
  start_cluster({.node_count = 1, .lock_server_count = 1, .volume_size = "256M"});
  write_file(get_mount(0) / "file", "data");
  EXPECT_EQ(read_file(get_mount(0) / "file"), "data");
  EXPECT_EQ(query_counter("block", "block.server.ownership_checks"), 0);
}

TEST_F(DiskErrorTest, ServerSurvivesOneFailedReadOfTheOwnerRecord) {
  start_cluster_on_disk();
  fail_owner_record_reads(1);
  ASSERT_TRUE(wait_for_log("block", "cannot read"));
  EXPECT_EQ(wait_for_result(start_write(get_mount(0) / "other"), 60s), 0);
  EXPECT_TRUE(is_process_running("block"));
}

TEST_F(DiskErrorTest, ServerExitsIfTheOwnerRecordStaysUnreadable) {
  Subprocess& server = start_cluster_with_child_server();
  fail_owner_record_reads(UINT64_MAX);
  expect_server_failure(server, "Input/output error");
}

TEST_F(DiskErrorTest, FailedFlushEndsTheServerAndCallsWaitForItsRestart) {
  Subprocess& server = start_cluster_with_child_server();
  disk->inject_fault({.operation = kFlush, .count = 1});
  const BackgroundCall writer = start_write(get_mount(0) / "new");
  ASSERT_TRUE(wait_for_failed_operation());
  const BackgroundCall reader = start_read(get_mount(1) / "file");
  expect_server_failure(server, "Input/output error");
  start_block_server();
  EXPECT_EQ(wait_for_result(reader, 60s), 0);
  ASSERT_EQ(wait_for_result(writer, 60s), 0);
  for (const char* name : {"file", "other", "new"}) {
    EXPECT_EQ(read_file(get_mount(1) / name), "data");
  }
}

// A copy-on-write filesystem can report ENOSPC from a flush.
TEST_F(DiskErrorTest, RestartsFailUntilAFlushHasSpaceAndCallsThenResume) {
  Subprocess& server = start_cluster_with_child_server();
  disk->inject_fault({.operation = kFlush, .error = ENOSPC});
  const BackgroundCall writer = start_write(get_mount(0) / "new");
  expect_server_failure(server, "No space left on device");
  expect_server_failure(start_block_server(), "No space left on device");
  disk->clear_fault();
  start_block_server();
  ASSERT_EQ(wait_for_result(writer, 60s), 0);
  EXPECT_EQ(read_file(get_mount(1) / "new"), "data");
}

// Full copy-on-write storage fails the flush of an overwrite.
TEST_F(DiskErrorTest, ReadersContinueWhileAFlushHasNoSpaceAndLoseNothing) {
  Subprocess& server = start_cluster_with_child_server();
  disk->inject_fault({.operation = kFlush, .error = ENOSPC});
  const BackgroundCall writer = start_write(get_mount(0) / "new");
  expect_server_failure(server, "No space left on device");
  const BackgroundCall reader = start_call([this] {
    EXPECT_EQ(read_file(get_mount(1) / "file"), "data");
    return 0;
  });
  const bool has_read = wait_for_result(reader, 3s) != kStillBlocked;
  disk->clear_fault();
  start_block_server();
  EXPECT_EQ(wait_for_result(reader, 60s), 0);
  ASSERT_EQ(wait_for_result(writer, 60s), 0);
  for (const char* name : {"file", "other", "new"}) {
    EXPECT_EQ(read_file(get_mount(1) / name), "data");
  }
  EXPECT_KNOWN_BUG(738, has_read);
}

void DiskErrorTest::write_beside_an_unwritable_block(std::chrono::seconds timeout,
                                                     bool& has_written) {
  constexpr size_t kFileCount = 100;
  const Path directory = get_mount(1) / "unrelated";
  std::filesystem::create_directory(directory);
  const uint64_t address = get_status(get_mount(0) / "file").st_ino * kSectorBytes;
  disk->inject_fault({.operation = kWrite, .begin = address, .end = address + kSectorBytes});
  const BackgroundCall mode_change =
      start_call([this] { return get_errno(chmod((get_mount(0) / "file").c_str(), 0600)); });
  ASSERT_TRUE(wait_for_failed_operation());
  const BackgroundCall writer = start_call([directory] {
    for (size_t index = 0; index < kFileCount; ++index) {
      write_file(directory / std::to_string(index), "data");
    }
    return 0;
  });
  has_written = wait_for_result(writer, timeout) != kStillBlocked;
  disk->clear_fault();
  ASSERT_EQ(wait_for_result(mode_change, 60s), 0);
  ASSERT_EQ(wait_for_result(writer, 60s), 0);

  kill_processes(list_process_names());
  restart_processes();
  EXPECT_EQ(get_status(get_mount(1) / "file").st_mode & ALLPERMS, 0600);
  for (size_t index = 0; index < kFileCount; ++index) {
    EXPECT_EQ(read_file(directory / std::to_string(index)), "data");
  }
}

TEST_F(DiskErrorTest, UnwritableBlockStallsNoUnrelatedCallAndLosesNothing) {
  start_cluster_on_disk();
  bool has_written = false;
  write_beside_an_unwritable_block(kHangTimeout, has_written);
  EXPECT_INTERMITTENT_BUG(738, has_written);
}

TEST_F(DiskErrorTest, UnwritableBlockOfADeviceWithALogAreaStallsNoUnrelatedCall) {
  if (try_open("/dev/loop-control", O_RDWR) != 0) {
    GTEST_SKIP() << "loop devices are unavailable";
  }
  start_cluster_on_device();
  bool has_written = false;
  write_beside_an_unwritable_block(60s, has_written);
  EXPECT_TRUE(has_written);
}

TEST_F(DiskErrorTest, FailedDiscardFencesNoNode) {
  start_cluster_on_disk("discard_delay = '1s'\n");
  disk->inject_fault({.operation = kDiscard, .count = 1});
  // The counter is for successful discards, which follow the failed one.
  ASSERT_TRUE(wait_until(
      [&] {
        write_file(get_mount(0) / "large", std::string(8 * kMebibyte, 'x'));
        std::filesystem::remove(get_mount(0) / "large");
        return wait_until([&] { return query_counter("node-0", "fs.discarded_bytes") > 0; }, 5s);
      },
      60s));
  ASSERT_TRUE(disk->has_failed_operation());
  EXPECT_THAT(read_log("node-0"), Not(HasSubstr("Input/output error")));
}

TEST_F(DiskErrorTest, StatusFailsWhileTheDiskTakesNoWrites) {
  start_cluster_on_disk();
  // The view record's block, which the coordinator rewrites continuously.
  disk->inject_fault(
      {.operation = kWrite, .begin = kViewRecordOffset, .end = kViewRecordOffset + kBlockBytes});
  EXPECT_TRUE(wait_until([&] { return query_status().contains("volume_error"); }));
  disk->clear_fault();
  EXPECT_TRUE(wait_until([&] { return query_status().at("problems").empty(); }));
}

}  // namespace
}  // namespace tandemfs
