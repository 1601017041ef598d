// `tandemfs scrub` and `tandemfs usage`, beside a running cluster.

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <sys/xattr.h>

#include <thread>

#include "format/incarnation.h"
#include "format/inode_pages.h"
#include "format/superblock.h"
#include "fuse/protocol/inspection_ioctl_protocol.h"
#include "known_bugs/disk_fault_fixture.h"

namespace tandemfs {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr std::string_view kMarker = "the bytes to damage";

class ScrubTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 2, .lock_server_count = 1, .volume_size = "256M"});
  }

  CommandLine make_scrub_command(const CommandLine& options = {}) const {
    CommandLine command = make_tandemfs_command(
        {"scrub", get_mount(0), "--state-directory", get_directory() / "scrub"});
    command.insert(command.end(), options.begin(), options.end());
    return command;
  }

  nlohmann::json query_usage(const Path& directory, const CommandLine& options = {}) const {
    CommandLine command = make_tandemfs_command({"usage", "--json", directory});
    command.insert(command.end(), options.begin(), options.end());
    return nlohmann::json::parse(run_checked_command(command).output);
  }

  // Afterwards the image has all changes, and the block server has no dirty block.
  void restart_cluster() {
    stop_cluster();
    restart_processes();
  }

  Superblock read_superblock() const {
    const std::string sector = read_range(open_file(get_image_path(), O_RDONLY), 0, kSectorBytes);
    return *decode_superblock(as_byte_span(sector), UINT64_MAX);
  }

  Path get_first_state_path() const {
    return get_directory() / "scrub" / (make_public_volume_name(read_superblock(), 0) + ".json");
  }

  // Ignores the journals.
  uint64_t find_in_image(std::string_view text) const {
    const size_t offset = read_file(get_image_path()).find(text, read_superblock().chunks_offset);
    EXPECT_NE(offset, std::string::npos) << text;
    return offset;
  }

  // A second call undoes the first.
  void flip_image_byte(uint64_t offset) const {
    const FileDescriptor image = open_file(get_image_path(), O_RDWR);
    write_range(image, offset, std::string(1, static_cast<char>(~read_range(image, offset, 1)[0])));
    ASSERT_EQ(fsync(image.get()), 0);
  }

  std::string scrub_with_flipped_byte(uint64_t offset) const {
    flip_image_byte(offset);
    const ProcessResult result = run_command(make_scrub_command());
    flip_image_byte(offset);
    EXPECT_EQ(result.exit_code, 1) << result.error_output;
    return result.output;
  }

  std::string quote_path(std::string_view relative_path) const {
    return fmt::format("damaged: {:?}: ", (get_mount(0) / relative_path).string());
  }

  // Creates, overwrites, moves and removes files and directories on both nodes, during `action`.
  void run_beside_changes(const std::function<void()>& action) const {
    std::filesystem::create_directory(get_mount(0) / "busy");
    std::vector<std::jthread> threads(6);
    for (size_t index = 0; index < threads.size(); ++index) {
      threads[index] = std::jthread([this, index](const std::stop_token& stop_token) {
        const Path busy = get_mount(index % 2) / "busy";
        const Path own = busy / std::to_string(index);
        const FileDescriptor log = open_file(busy / "log", O_WRONLY | O_CREAT);
        for (size_t round = 0; !stop_token.stop_requested(); ++round) {
          std::filesystem::create_directory(own);
          write_file(own / "file", generate_data(round % 50 == 0 ? 600'000 : 5000, round));
          EXPECT_EQ(setxattr((own / "file").c_str(), "user.round", &round, sizeof(round), 0), 0);
          std::filesystem::rename(own / "file", busy / fmt::format("{}-{}", index, round % 149));
          std::filesystem::remove(own);
          write_range(log, round % 100 * 2 * kBlockBytes, generate_data(100, round));
        }
      });
    }
    action();
  }
};

TEST_F(ScrubTest, ReportsDataThatOnlyCachesStillHaveUnderEachName) {
  std::string content = generate_data(9'000'000, 1);
  content.replace(5'000'000, kMarker.size(), kMarker);
  std::filesystem::create_directory(get_mount(0) / "directory");
  write_file(get_mount(0) / "directory/two\nlines", content);
  std::filesystem::create_hard_link(get_mount(0) / "directory/two\nlines", get_mount(0) / "link");
  write_file(get_mount(0) / "intact", "content");
  restart_cluster();
  const auto read_marker = [&](size_t node) {
    return read_range(open_file(get_mount(node) / "link", O_RDONLY), 5'000'000, kMarker.size());
  };
  ASSERT_EQ(read_marker(0), kMarker);

  const uint64_t offset = find_in_image(kMarker);
  const std::string output = scrub_with_flipped_byte(offset);
  EXPECT_THAT(output, HasSubstr(quote_path("directory/two\nlines")));
  EXPECT_THAT(output, HasSubstr(quote_path("link")));
  EXPECT_THAT(output, HasSubstr("first at offset 4997120"));
  EXPECT_THAT(output, Not(HasSubstr("intact")));
  EXPECT_THAT(run_checked_command(make_scrub_command()).output, HasSubstr(": clean"));
}

TEST_F(ScrubTest, ReportsEachKindOfMetadata) {
  const Path directory = get_mount(0) / "directory";
  std::filesystem::create_directory(directory);
  write_file(directory / "name to damage", generate_data(1'000'000, 1));
  ASSERT_EQ(setxattr(directory.c_str(), "user.a", kMarker.data(), kMarker.size(), 0), 0);
  const uint64_t file_address = get_status(directory / "name to damage").st_ino * kSectorBytes;
  const uint64_t directory_address = get_status(directory).st_ino * kSectorBytes;
  restart_cluster();
  const Superblock superblock = read_superblock();
  const std::string sector =
      read_range(open_file(get_image_path(), O_RDONLY), file_address, kSectorBytes);
  const auto inode =
      InodePage::decode(*extract_image(as_byte_span(sector), file_address, superblock.volume_id));
  ASSERT_EQ(inode->extent_depth, 1);

  const std::string file = quote_path("directory/name to damage");
  const std::string file_inode = fmt::format("inode {}", file_address / kSectorBytes);
  const std::string directory_inode = fmt::format("inode {}", directory_address / kSectorBytes);
  const std::map<uint64_t, std::string> expected_lines = {
      {file_address, file + file_inode + " is corrupt"},
      {inode->items[0].address, file + file_inode + ": extent node"},
      {directory_address, quote_path("directory") + directory_inode + " is corrupt"},
      {find_in_image(kMarker), quote_path("directory") + directory_inode + ": xattr page"},
      {find_in_image("name to damage"), quote_path("directory") + "directory page"},
      {superblock.get_chunk_address(superblock.get_chunk_index(inode->items[0].address)),
       "damaged: chunk header"},
      {superblock.get_region_address(superblock.get_region_count() - 1), "damaged: region page"},
      {superblock.get_reservation_address(3), "damaged: reservation"},
      {superblock.get_free_queue_address(3), "damaged: free queue"},
      {superblock.get_journal_header_address(3), "damaged: journal header"}};
  for (const auto& [offset, line] : expected_lines) {
    EXPECT_THAT(scrub_with_flipped_byte(offset), HasSubstr(line));
  }
}

TEST_F(ScrubTest, ReportsNothingAndCountsEveryStableFileBesideChanges) {
  constexpr size_t kStableFileCount = 300;
  run_beside_changes([&] {
    for (size_t index = 0; index < kStableFileCount; ++index) {
      const Path path = get_mount(0) / "busy" / fmt::format("stable-{}", index);
      write_file(path, "x");
      ASSERT_EQ(chown(path.c_str(), 4321, 4321), 0);
      if (index % 30 == 29) {
        EXPECT_THAT(run_checked_command(make_scrub_command()).output, HasSubstr(": clean"));
        const std::vector<nlohmann::json> owners =
            query_usage(get_mount(1), {"--by-owner"})["owners"];
        const auto owner =
            std::ranges::find_if(owners, [](const auto& row) { return row["uid"] == 4321; });
        ASSERT_NE(owner, owners.end());
        EXPECT_EQ((*owner)["files"], index + 1);
      }
    }
  });
}

TEST_F(ScrubTest, ResumesAfterAKillAndKeepsTheDamageFoundBefore) {
  write_file(get_mount(0) / "damaged", kMarker);
  write_file(get_mount(0) / "large", generate_data(64 * kMebibyte, 1));
  restart_cluster();
  const uint64_t offset = find_in_image(kMarker);
  flip_image_byte(offset);
  const Path state_path = get_first_state_path();
  const uint64_t large_address = get_status(get_mount(0) / "large").st_ino * kSectorBytes;
  // At this rate it cannot finish within the timeout of wait_until.
  Subprocess first(make_scrub_command({"--rate", "1M"}));
  ASSERT_TRUE(wait_until([&] {
    if (!std::filesystem::exists(state_path)) {
      return false;
    }
    const nlohmann::json state = nlohmann::json::parse(read_file(state_path))["state"];
    return !state["damaged_blocks"].empty() &&
           state["next_blocks"].get<std::map<uint64_t, uint64_t>>()[large_address] > 0;
  }));
  EXPECT_THAT(run_command(make_scrub_command()).error_output, HasSubstr("another scrub"));
  first.send_signal(SIGKILL);
  first.wait_for_exit();

  const ProcessResult second = run_command(make_scrub_command());
  flip_image_byte(offset);
  EXPECT_EQ(second.exit_code, 1);
  EXPECT_THAT(second.error_output, HasSubstr("resuming after"));
  EXPECT_THAT(second.output, HasSubstr(quote_path("damaged")));
  EXPECT_THAT(second.output, testing::ContainsRegex("3 inodes, 6[45][.0-9]* MiB read"));
  EXPECT_FALSE(std::filesystem::exists(state_path));
}

TEST_F(ScrubTest, StartsAgainOnARestoredImage) {
  write_file(get_mount(0) / "large", generate_data(64 * kMebibyte, 1));
  {
    const Subprocess first(make_scrub_command({"--rate", "1M"}));
    ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(get_first_state_path()); }));
  }
  stop_cluster();
  run_checked_command(make_tandemfs_command({"restore", get_image_path()}));
  restart_processes();
  EXPECT_THAT(run_checked_command(make_scrub_command()).error_output, Not(HasSubstr("resuming")));
}

TEST_F(ScrubTest, ContinuesAcrossARestartOfTheBlockServer) {
  write_file(get_mount(0) / "large", generate_data(8 * kMebibyte, 1));
  Subprocess scrub(make_scrub_command({"--rate", "4M"}));
  ASSERT_TRUE(wait_until([&] { return std::filesystem::exists(get_directory() / "scrub"); }));
  kill_processes({"block"});
  restart_processes();
  const ProcessResult result = scrub.wait_for_exit();
  EXPECT_EQ(result.exit_code, 0) << result.output << result.error_output;
}

TEST_F(ScrubTest, UsageHasEveryReturnedChangeAndCountsAHardLinkOnce) {
  const Path top = get_mount(1) / "top";
  std::filesystem::create_directories(top / "a/deep");
  std::filesystem::create_directories(top / "b");
  write_file(get_mount(1) / "outside", "not counted");
  write_file(top / "a/deep/file", std::string(10'000, 'x'));
  std::filesystem::create_hard_link(top / "a/deep/file", top / "a/link");
  write_range(open_file(top / "b/sparse", O_WRONLY | O_CREAT), kMebibyte, "x");
  write_file(top / "empty", "");
  EXPECT_EQ(query_usage(get_mount(0) / "top"), nlohmann::json::parse(R"({"subdirectories": [
      {"name": "a", "bytes": 10000, "allocated_bytes": 12288, "files": 1, "directories": 2},
      {"name": "b", "bytes": 1048577, "allocated_bytes": 4096, "files": 1, "directories": 1},
      {"name": ".", "bytes": 0, "allocated_bytes": 0, "files": 1, "directories": 1}],
      "total": {"bytes": 1058577, "allocated_bytes": 16384, "files": 3, "directories": 4}})"));

  EXPECT_THAT(run_checked_command(make_tandemfs_command({"usage", top})).output,
              testing::ContainsRegex("\n +10000 +12288 +1 +2  \"a\"\n"));

  // Only the dead node's journal has this file.
  write_file(top / "b/last", "x");
  kill_processes({"node-1"});
  EXPECT_EQ(query_usage(get_mount(0) / "top")["total"]["files"], 4);
}

TEST_F(ScrubTest, UsageNamesEachCorruptInodeOnceAndCountsTheOthers) {
  const Path top = get_mount(0) / "top";
  std::filesystem::create_directories(top / "corrupt-directory");
  write_file(top / "corrupt-file", "x");
  write_file(top / "intact", "content");
  const std::array addresses = {get_status(top / "corrupt-directory").st_ino * kSectorBytes,
                                get_status(top / "corrupt-file").st_ino * kSectorBytes};
  restart_cluster();
  std::ranges::for_each(addresses, [&](uint64_t address) { flip_image_byte(address); });
  const ProcessResult result = run_command(make_tandemfs_command({"usage", "--json", top}));
  std::ranges::for_each(addresses, [&](uint64_t address) { flip_image_byte(address); });
  EXPECT_EQ(result.exit_code, 1);
  for (const std::string& line :
       {quote_path("top/corrupt-directory"), quote_path("top/corrupt-file")}) {
    EXPECT_THAT(result.error_output, HasSubstr(line));
    EXPECT_EQ(result.error_output.find(line), result.error_output.rfind(line));
  }
  EXPECT_EQ(nlohmann::json::parse(result.output)["total"],
            nlohmann::json::parse(
                R"({"bytes": 7, "allocated_bytes": 4096, "files": 1, "directories": 1})"));
}

TEST_F(ScrubTest, RefusesOtherUsersAndOtherDirectories) {
  const FileDescriptor directory = open_file(get_mount(0), O_RDONLY | O_DIRECTORY);
  LockedReadIoctl request{1, {LockedRange{.length = kSectorBytes}}};
  run_as_user({.uid = 1000, .gid = 1000}, [&] {
    for (const unsigned command :
         {kLockedReadIoctlCommand, kVolumeLocationIoctlCommand, kWriteHomeIoctlCommand}) {
      EXPECT_EQ(get_errno(ioctl(directory.get(), command, &request)), EPERM);
    }
  });
  request.ranges[0].lock = make_resource(ResourceClass::kSlotAllocator, 0);
  EXPECT_EQ(get_errno(ioctl(directory.get(), kLockedReadIoctlCommand, &request)), EINVAL);

  std::filesystem::create_directory(get_mount(0) / "directory");
  EXPECT_THAT(
      run_command(make_tandemfs_command({"scrub", get_mount(0) / "directory"})).error_output,
      HasSubstr("is not the root of its volume"));
  EXPECT_THAT(run_command(make_tandemfs_command({"usage", get_directory()})).error_output,
              HasSubstr("is not on a tandemfs mount"));
}

using ScrubDiskTest = DiskFaultFixture;

TEST_F(ScrubDiskTest, ReportsAnUnreadableBlockByPath) {
  start_cluster_on_disk();
  write_file(get_mount(0) / "unreadable", generate_data(5 * kBlockBytes, 1) + std::string(kMarker));
  stop_cluster();
  const uint64_t offset = read_file(backing_path).rfind(kMarker);
  restart_processes();
  disk->inject_fault({.begin = offset, .end = offset + 1});
  const ProcessResult result = run_command(make_tandemfs_command(
      {"scrub", get_mount(1), "--state-directory", get_directory() / "scrub"}));
  EXPECT_EQ(result.exit_code, 1);
  EXPECT_THAT(result.output,
              testing::ContainsRegex("/unreadable\": .* first at offset 20480\n.*: 1 damaged"));
  EXPECT_GT(query_counter("block", "block.server.failed_reads"), 0);
}

}  // namespace
}  // namespace tandemfs
