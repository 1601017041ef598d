// The node's process dies after a call's journal write, and others act before the next process
// answers that call.

#include <linux/falloc.h>

#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

class UnansweredCallTest : public FaultFixture {
 protected:
  void SetUp() override {
    FaultFixture::SetUp();
    if (IsSkipped()) {
      return;
    }
    start_cluster({.node_count = 2, .lock_server_count = 1, .volume_size = "64M"});
    fs::create_directory(get_mount(0) / "directory");
    write_file(get_mount(0) / "file", "");
    ASSERT_EQ(posix_fallocate(open_file(get_mount(0) / "file", O_WRONLY).get(), 0, kBlockBytes), 0);
    terminate_process("block");
    start_daemon("block", {"block-server", get_image_path(), "--flush-latency=300ms"});
    // Node 0 then has the locks and the space for the call.
    write_file(get_mount(0) / "file", "data");
    write_file(get_mount(0) / "directory/first", "");
    fs::remove(get_mount(0) / "directory/first");
  }

  // Kills the process of node 0 after the first commit of `call`. Its supervisor stays paused.
  BackgroundCall crash_during_call(std::function<int()> call) {
    const auto count_changes = [&] { return query_counter("node-0", "fuse.recorded_changes"); };
    const uint64_t initial_count = count_changes();
    pause_process("supervisor-0");
    BackgroundCall result = start_call(std::move(call));
    EXPECT_TRUE(wait_until([&] { return count_changes() > initial_count; }));
    EXPECT_EQ(kill(get_process_id("node-0"), SIGKILL), 0);
    EXPECT_EQ(wait_for_result(result, 100ms), kStillBlocked);
    EXPECT_TRUE(wait_until_node_is_absent(0));
    terminate_process("block");
    start_daemon("block", {"block-server", get_image_path()});
    return result;
  }

  BackgroundCall crash_during_allocation(int mode, off_t length) {
    return crash_during_call([=, path = get_mount(0) / "file"] {
      return get_errno(fallocate(open_file(path, O_WRONLY).get(), mode, 0, length));
    });
  }

  // The call returns its byte count. The journal of this volume takes 512 KiB of it at a time.
  BackgroundCall crash_during_write(int open_flags, const std::string& data) {
    BackgroundCall call = crash_during_call([=, path = get_mount(0) / "file"] {
      return static_cast<int>(write(open_file(path, open_flags).get(), data.data(), data.size()));
    });
    EXPECT_THAT(fs::file_size(get_mount(1) / "file"),
                testing::AllOf(testing::Gt(kBlockBytes), testing::Lt(data.size())));
    return call;
  }

  int resume_call(const BackgroundCall& call) {
    signal_process("supervisor-0", SIGCONT);
    return wait_for_result(call, 60s);
  }

  // Node 1 keeps an unlinked inode for the absent node until the volume is full.
  void remove_and_free_new_file() {
    ASSERT_TRUE(fs::remove(get_mount(1) / "directory/new"));
    const FileDescriptor filler = open_file(get_mount(1) / "filler", O_WRONLY | O_CREAT);
    EXPECT_TRUE(wait_until(
        [&] {
          return posix_fallocate(filler.get(), 0, kGibibyte) == ENOSPC &&
                 query_counter("node-1", "fs.orphans_freed") != 0;
        },
        120s));
    ASSERT_EQ(ftruncate(filler.get(), 0), 0);
  }

  void mount_with_first_node_id() {
    const Path mount_point = get_directory() / "other";
    fs::create_directories(mount_point);
    start_daemon("node-9", {"mount", mount_point, "--id", "0"});
    ASSERT_TRUE(wait_for_mount(9));
    write_file(mount_point / "other", "");
    terminate_process("node-9");
  }
};

TEST_F(UnansweredCallTest, AllocationThatHasTakenEffectSucceeds) {
  const BackgroundCall call = crash_during_allocation(0, 2 * kBlockBytes);
  ASSERT_EQ(fs::file_size(get_mount(1) / "file"), 2 * kBlockBytes);
  fs::resize_file(get_mount(1) / "file", 1);
  EXPECT_EQ(resume_call(call), 0);
  EXPECT_EQ(read_file(get_mount(0) / "file"), "d");
}

TEST_F(UnansweredCallTest, PartialAllocationContinues) {
  constexpr uint64_t kFileBytes = 12 * kMebibyte;
  const BackgroundCall call = crash_during_allocation(0, kFileBytes);
  ASSERT_THAT(fs::file_size(get_mount(1) / "file"),
              testing::AllOf(testing::Gt(kBlockBytes), testing::Lt(kFileBytes)));
  EXPECT_EQ(resume_call(call), 0);
  EXPECT_EQ(fs::file_size(get_mount(1) / "file"), kFileBytes);
  EXPECT_EQ(fs::file_size(get_mount(0) / "file"), kFileBytes);
}

TEST_F(UnansweredCallTest, PartialWriteContinues) {
  const std::string data = generate_data(1'000'000, 1);
  const BackgroundCall call = crash_during_write(O_WRONLY, data);
  write_range(open_file(get_mount(1) / "file", O_WRONLY), 0, "later");
  EXPECT_EQ(resume_call(call), data.size());
  EXPECT_TRUE(read_file(get_mount(1) / "file") == "later" + data.substr(5));
}

TEST_F(UnansweredCallTest, PartialAppendContinues) {
  const std::string data = generate_data(1'000'000, 1);
  EXPECT_EQ(resume_call(crash_during_write(O_WRONLY | O_APPEND, data)), data.size());
  EXPECT_TRUE(read_file(get_mount(1) / "file") == "data" + data);
}

TEST_F(UnansweredCallTest, PartialAppendIsShortIfAnotherHasFollowedIt) {
  const std::string data = generate_data(1'000'000, 1);
  const BackgroundCall call = crash_during_write(O_WRONLY | O_APPEND, data);
  const std::string prefix = read_file(get_mount(1) / "file");
  ASSERT_EQ(try_write(open_file(get_mount(1) / "file", O_WRONLY | O_APPEND), "later"), 0);
  EXPECT_EQ(resume_call(call), prefix.size() - 4);
  EXPECT_TRUE(read_file(get_mount(0) / "file") == prefix + "later");
}

TEST_F(UnansweredCallTest, PunchedHoleKeepsALaterWrite) {
  const BackgroundCall call =
      crash_during_allocation(FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, kBlockBytes);
  ASSERT_EQ(read_file(get_mount(1) / "file"), std::string(4, '\0'));
  write_file(get_mount(1) / "file", "later");
  EXPECT_EQ(resume_call(call), 0);
  EXPECT_EQ(read_file(get_mount(0) / "file"), "later");
}

TEST_F(UnansweredCallTest, ZeroedRangeContinuesAfterItsAllocation) {
  const BackgroundCall call = crash_during_allocation(FALLOC_FL_ZERO_RANGE, 2 * kBlockBytes);
  ASSERT_EQ(read_file(get_mount(1) / "file"), "data");
  EXPECT_EQ(resume_call(call), 0);
  EXPECT_EQ(read_file(get_mount(0) / "file"), std::string(2 * kBlockBytes, '\0'));
}

TEST_F(UnansweredCallTest, CreateOfAFileThatHasBeenFreedSucceedsOnce) {
  const Path path = get_mount(0) / "directory/new";
  const BackgroundCall call =
      crash_during_call([path] { return try_open(path, O_WRONLY | O_CREAT | O_EXCL); });
  remove_and_free_new_file();
  EXPECT_EQ(resume_call(call), 0);
  EXPECT_THAT(list_names(get_mount(0) / "directory"), IsEmpty());
}

TEST_F(UnansweredCallTest, MkdirOfADirectoryThatHasBeenFreedSucceedsOnce) {
  const Path path = get_mount(0) / "directory/new";
  const BackgroundCall call =
      crash_during_call([path] { return get_errno(mkdir(path.c_str(), 0755)); });
  remove_and_free_new_file();
  EXPECT_EQ(resume_call(call), 0);
  EXPECT_THAT(list_names(get_mount(0) / "directory"), IsEmpty());
}

TEST_F(UnansweredCallTest, CallSucceedsAfterAnotherProcessHasUsedTheNodeId) {
  const BackgroundCall call = crash_during_call(
      [mount = get_mount(0)] { return try_rename(mount / "file", mount / "directory/file"); });
  mount_with_first_node_id();
  EXPECT_EQ(resume_call(call), 0);
  EXPECT_THAT(list_names(get_mount(0) / "directory"), ElementsAre("file"));
}

}  // namespace
}  // namespace tandemfs
