// What `status` and the metrics of packaging/monitoring/alerts.yml show during a fault.

#include <fmt/format.h>

#include "format/directory_page.h"
#include "format/journal_format.h"
#include "format/page_delta.h"
#include "known_bugs/fault_fixture.h"
#include "known_bugs/tcp_proxy.h"

namespace tandemfs {
namespace {

using testing::HasSubstr;

class FaultReportTest : public FaultFixture {
 protected:
  void SetUp() override {
    FaultFixture::SetUp();
    start_cluster({.node_count = 1, .lock_server_count = 1, .volume_size = "256M"});
  }

  ProcessResult run_status() const {
    return run_command(make_tandemfs_command({"status", "--config", get_config_path()}));
  }

  // `line` is a whole line of the metrics of the latest process of `name`.
  bool wait_for_metric(const std::string& name, const std::string& line) const {
    return wait_until([&] {
      const std::string log = read_log(name);
      const size_t start = log.rfind("http://");
      const std::string url = log.substr(start, log.find('\n', start) - start);
      return run_command({"curl", "--silent", "--noproxy", "*", url})
                 .output.find("\n" + line + "\n") != std::string::npos;
    });
  }
};

using StalledCallTest = FaultFixture;

TEST_F(StalledCallTest, IsReportedUnlessItWaitsForAFileLock) {
  start_cluster({.node_count = 2, .lock_server_count = 1, .lease = kShortLease});
  const auto list_problems = [this] { return query_status()["problems"].dump(); };
  const Path marker = get_directory() / "locked";
  Subprocess holder({"flock", get_mount(1) / "lock", "sh", "-c", R"(: >"$0"; exec cat)", marker});
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(marker); }));
  Subprocess waiter({"flock", get_mount(1) / "lock", "true"});
  ASSERT_TRUE(
      wait_until([&] { return query_counter("lock-0", "lock.server.file_lock_waits") > 0; }));
  kill_processes({"block"});
  const BackgroundCall call = start_write(get_mount(0) / "file");
  std::string problems;
  EXPECT_TRUE(wait_until(
      [&] { return testing::Value(problems = list_problems(), HasSubstr("a call on node 0")); },
      60s));
  EXPECT_THAT(problems, testing::Not(HasSubstr("a call on node 1")));
  start_daemon("block", {"block-server", get_image_path()});
  EXPECT_EQ(wait_for_result(call, 60s), 0);
  EXPECT_TRUE(wait_until([&] { return list_problems() == "[]"; }, 60s));
  EXPECT_EQ(holder.wait_for_exit().exit_code, 0);
  EXPECT_EQ(waiter.wait_for_exit().exit_code, 0);
}

TEST_F(FaultReportTest, NodeThatHasLostTheBlockServerIsReportedUntilItRejoins) {
  const Endpoint block_server = read_cluster_config().block_server;
  // The host is this cluster's own, and `cluster up` selects higher ports.
  const Endpoint address{block_server.host, 11000};
  auto proxy = std::make_unique<TcpProxy>(address, block_server);
  start_node(1, {"--block-server", address.to_string(), "--metrics-address", "127.0.0.1:0"});
  ASSERT_TRUE(wait_for_mount(1));
  proxy.reset();
  const BackgroundCall call = start_write(get_mount(1) / "file");
  ASSERT_TRUE(wait_until_node_is_absent(1));
  EXPECT_TRUE(wait_until([&] {
    const ProcessResult status = run_status();
    return status.exit_code == 1 &&
           testing::Value(status.error_output, HasSubstr("node 1 is mounted and has not rejoined"));
  }));
  EXPECT_TRUE(wait_for_metric("node-1", "tandemfs_node_is_admitted 0"));

  proxy = std::make_unique<TcpProxy>(address, block_server);
  EXPECT_EQ(wait_for_result(call, 60s), 0);
  EXPECT_TRUE(wait_until([&] { return run_status().exit_code == 0; }));
  EXPECT_TRUE(wait_for_metric("node-1", "tandemfs_node_is_admitted 1"));
}

TEST_F(FaultReportTest, ProcessThatHasNeverReachedTheBlockServerExportsNoAdmission) {
  terminate_process("block");
  crash_node_process("node-0");
  EXPECT_TRUE(wait_for_metric("node-0", "tandemfs_node_is_admitted 0"));
}

TEST_F(FaultReportTest, CorruptDirectoryPageIsCounted) {
  const std::string name = "name-that-marks-the-page";
  create_directory(get_mount(0) / "directory");
  write_file(get_mount(0) / "directory" / name, "");
  stop_cluster();
  const size_t offset = read_file(get_image_path()).rfind(name);
  write_range(open_file(get_image_path(), O_WRONLY), offset, "damage");
  restart_processes();
  EXPECT_TRUE(wait_for_metric("node-0", "tandemfs_fs_corrupt_pages_total 0"));
  EXPECT_EQ(try_open(get_mount(0) / "directory" / name, O_RDONLY), EIO);
  EXPECT_GT(query_counter("node-0", "fs.corrupt_pages"), 0);
  stop_cluster();
  EXPECT_EQ(run_command(make_tandemfs_command({"fsck", "--repair", get_image_path()})).exit_code,
            1);
}

TEST_F(FaultReportTest, LockServerOutlastsABlockServerWithoutTheVolume) {
  const Path blank_path = get_directory() / "blank.img";
  write_file(blank_path, "");
  std::filesystem::resize_file(blank_path, 64 * kMebibyte);
  terminate_process("block");
  start_daemon("block", {"block-server", blank_path});
  ASSERT_TRUE(wait_for_log("lock-0", "not a tandemfs volume"));
  EXPECT_EQ(run_status().exit_code, 1);
  terminate_process("block");
  start_daemon("block", {"block-server", get_image_path()});
  EXPECT_EQ(wait_for_result(start_write(get_mount(0) / "file"), 60s), 0);
}

TEST_F(FaultReportTest, QuarantineIsReportedByEveryToolUntilTheRepair) {
  const std::string name = "name-that-marks-the-page";
  std::filesystem::create_directory(get_mount(0) / "directory");
  write_file(get_mount(0) / "directory" / name, "content");
  stop_cluster();
  // An unused slot gets a journal with a delta whose base is newer than the directory's page.
  const FileDescriptor image = open_file(get_image_path(), O_RDWR);
  const Superblock superblock =
      decode_superblock(as_byte_span(read_range(image, 0, kSectorBytes)), UINT64_MAX).value();
  const uint64_t address = round_down(read_file(get_image_path()).rfind(name), kBlockBytes);
  const std::string block = read_range(image, address, kBlockBytes);
  const ByteSpan stored = extract_image(as_byte_span(block), address, superblock.volume_id).value();
  const uint64_t version = get_page_header(stored).version;
  DirectoryPage page = DirectoryPage::decode(stored).value();
  ++page.change_time_ns;
  Bytes base = page.encode();
  Bytes result = page.encode();
  seal_page(base, address, version + 1, superblock.volume_id);
  seal_page(result, address, version + 2, superblock.volume_id);
  Bytes delta;
  append_delta(base, result, superblock.volume_id, delta);
  constexpr uint32_t kSlot = 1;
  const JournalHeader header{.journal_id = 1, .state = JournalState::kOpen};
  write_range(image, superblock.get_journal_header_address(kSlot),
              as_string_view(encode_journal_header(superblock, kSlot, header)));
  write_range(image, superblock.get_journal_ring_offset(kSlot),
              as_string_view(encode_record(header.journal_id, 1, 0, {.images = {delta}})));
  const std::string report = fmt::format(
      "the quarantine holds 1 pages that cannot be replayed, the first at {:#x}", address);
  EXPECT_THAT(run_fsck().output, HasSubstr(report));

  restart_processes();
  const CommandLine scrub_command = make_tandemfs_command(
      {"scrub", get_mount(0), "--state-directory", get_directory() / "scrub"});
  EXPECT_EQ(try_open(get_mount(0) / "directory" / name, O_RDONLY), EIO);
  write_file(get_mount(0) / "other", "content");
  EXPECT_THAT(query_status()["problems"].dump(), HasSubstr(report));
  EXPECT_THAT(run_command(scrub_command).output, HasSubstr("damaged: " + report));
  EXPECT_TRUE(wait_for_metric("node-0", "tandemfs_volume_quarantine_bytes 512"));
  stop_cluster();
  EXPECT_THAT(run_fsck().output, HasSubstr(report));

  const ProcessResult repair =
      run_command(make_tandemfs_command({"fsck", "--repair", get_image_path()}));
  EXPECT_EQ(repair.exit_code, 1);
  EXPECT_THAT(repair.output, HasSubstr(report));
  restart_processes();
  EXPECT_EQ(read_file(get_mount(0) / "directory" / name), "content");
  EXPECT_THAT(query_status()["problems"].dump(), testing::Not(HasSubstr("quarantine")));
  EXPECT_THAT(run_checked_command(scrub_command).output, HasSubstr(": clean"));
  EXPECT_TRUE(wait_for_metric("node-0", "tandemfs_volume_quarantine_bytes 0"));
}

}  // namespace
}  // namespace tandemfs
