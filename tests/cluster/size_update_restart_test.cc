// A node's process dies while it updates the kernel's sizes of open files.

#include <atomic>

#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

constexpr int kFileCount = 16;

using SizeUpdateRestartTest = FaultFixture;

// Each process makes more updates than its predecessor, whose dentries are still in the kernel.
TEST_F(SizeUpdateRestartTest, InterruptedUpdatesMakeNoLaterUpdateFail) {
  start_cluster({.node_count = 2, .lock_server_count = 1});
  const auto is_stopping = std::make_shared<std::atomic<bool>>(false);
  std::vector<BackgroundCall> calls;
  for (int index = 0; index < kFileCount; ++index) {
    const std::string name = std::to_string(index);
    write_file(get_mount(0) / name, "");
    calls.push_back(start_call(
        [is_stopping, local_path = get_mount(0) / name, remote_path = get_mount(1) / name] {
          const FileDescriptor local_file = open_file(local_path, O_RDWR);
          const FileDescriptor remote_file = open_file(remote_path, O_RDWR);
          int error = 0;
          for (off_t size = 1; error == 0 && !*is_stopping; size ^= 1) {
            error = get_errno(ftruncate(remote_file.get(), size));
          }
          return error;
        }));
  }
  uint64_t min_update_count = 50;
  for (int process_index = 0; process_index < 3; ++process_index) {
    if (process_index > 0) {
      min_update_count = 2 * query_counter("node-0", "fuse.size_updates");
      crash_node_process("node-0");
      EXPECT_EQ(wait_for_result(start_write(get_mount(0) / "file"), 60s), 0);
    }
    EXPECT_TRUE(wait_until(
        [&] { return query_counter("node-0", "fuse.size_updates") >= min_update_count; }, 60s));
  }
  *is_stopping = true;
  for (const BackgroundCall& call : calls) {
    EXPECT_EQ(wait_for_result(call, 60s), 0);
  }
  EXPECT_THAT(read_log("node-0"), testing::Not(testing::HasSubstr("cannot update")));
}

// Callers share the node with these updates.
TEST_F(SizeUpdateRestartTest, RestartUpdatesEachIdleOpenFileOnce) {
  constexpr uint64_t kIdleFileCount = 500;
  start_cluster({.node_count = 1, .lock_server_count = 1});
  std::vector<FileDescriptor> files(kIdleFileCount);
  run_in_parallel(10, [&](size_t thread) {
    for (size_t index = thread; index < files.size(); index += 10) {
      files[index] = open_file(get_mount(0) / std::to_string(index), O_RDWR | O_CREAT);
    }
  });
  crash_node_process("node-0");
  write_file(get_mount(0) / "file", "");
  const auto count_updates = [&] { return query_counter("node-0", "fuse.size_updates"); };
  ASSERT_TRUE(wait_until([&] { return count_updates() >= kIdleFileCount; }));
  for (const FileDescriptor& file : files) {
    EXPECT_EQ(get_status(file).st_size, 0);
  }
  EXPECT_LT(count_updates(), 2 * kIdleFileCount);
}

TEST_F(SizeUpdateRestartTest, FilesThatGrewDuringARestartHaveTheirSizeAtTheFirstCall) {
  constexpr size_t kIdleFileCount = 800;
  constexpr size_t kGrownFileCount = 8;
  start_cluster({.node_count = 2, .lock_server_count = 1});
  std::vector<FileDescriptor> files(kIdleFileCount);
  run_in_parallel(10, [&](size_t thread) {
    for (size_t index = thread; index < files.size(); index += 10) {
      files[index] = open_file(get_mount(0) / std::to_string(index), O_RDWR | O_CREAT);
    }
  });
  // The appends return once the node has been fenced, so no announcement reaches it.
  pause_process("node-0");
  for (size_t index = 0; index < files.size(); index += files.size() / kGrownFileCount) {
    write_file(get_mount(1) / std::to_string(index), "data");
  }
  crash_node_process("node-0");
  get_status(get_mount(0));
  for (size_t index = 0; index < files.size(); index += files.size() / kGrownFileCount) {
    struct statx status{};
    ASSERT_EQ(
        statx(files[index].get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &status), 0);
    EXPECT_EQ(status.stx_size, 4) << index;
  }
}

TEST_F(SizeUpdateRestartTest, FilesThatChangedTheirOwnerDuringARestartHaveItAtTheFirstCall) {
  constexpr size_t kIdleFileCount = 800;
  constexpr size_t kIndexStep = 100;
  constexpr uid_t kUserId = 1000;
  start_cluster({.node_count = 2, .lock_server_count = 1});
  std::vector<FileDescriptor> files(kIdleFileCount);
  run_in_parallel(10, [&](size_t thread) {
    for (size_t index = thread; index < files.size(); index += 10) {
      files[index] = open_file(get_mount(0) / std::to_string(index), O_RDWR | O_CREAT);
    }
  });
  pause_process("node-0");
  for (size_t index = 0; index < files.size(); index += kIndexStep) {
    ASSERT_EQ(chown((get_mount(1) / std::to_string(index)).c_str(), kUserId, kUserId), 0);
  }
  crash_node_process("node-0");
  get_status(get_mount(0));
  bool has_new_owners = true;
  for (size_t index = 0; index < files.size(); index += kIndexStep) {
    struct statx status{};
    ASSERT_EQ(statx(files[index].get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_UID, &status),
              0);
    has_new_owners &= status.stx_uid == kUserId;
  }
  EXPECT_INTERMITTENT_BUG(955, has_new_owners);
}

TEST_F(SizeUpdateRestartTest, CallsAfterARestartQueueBehindFewUpdatesOfIdleFiles) {
  constexpr size_t kHolderCount = 10;
  constexpr size_t kFilesPerHolder = 400;
  start_cluster({.node_count = 1, .lock_server_count = 1});
  std::promise<void> release_signal;  // Its destruction ends the holders' wait.
  const std::shared_future<void> is_released = release_signal.get_future();
  const auto ready_count = std::make_shared<std::atomic<size_t>>();
  for (size_t holder = 0; holder < kHolderCount; ++holder) {
    start_call([=, directory = get_mount(0) / std::to_string(holder)] {
      std::filesystem::create_directory(directory);
      std::vector<FileDescriptor> files;
      while (files.size() < kFilesPerHolder) {
        files.push_back(open_file(directory / std::to_string(files.size()), O_RDWR | O_CREAT));
      }
      ++*ready_count;
      is_released.wait();
      return 0;
    });
  }
  ASSERT_TRUE(wait_until([&] { return *ready_count == kHolderCount; }, 240s));
  crash_node_process("node-0");
  EXPECT_EQ(wait_for_result(start_write(get_mount(0) / "message"), 60s), 0);
  // The second count is read later, so the difference is at most the updates in progress.
  int64_t max_pending_count = 0;
  EXPECT_TRUE(wait_until(
      [&] {
        const auto started_count =
            static_cast<int64_t>(query_counter("node-0", "fuse.size_updates"));
        const auto finished_count =
            static_cast<int64_t>(query_counter("node-0", "fuse.finished_size_updates"));
        max_pending_count = std::max(max_pending_count, started_count - finished_count);
        return std::cmp_greater_equal(finished_count, kHolderCount * kFilesPerHolder);
      },
      240s));
  // The update of the size delivers the owner too.
  EXPECT_LE(query_counter("node-0", "fuse.permission_update_attempts"), kFilesPerHolder);
  kill_processes({"node-0"});
  EXPECT_LE(max_pending_count, kFilesPerHolder);
}

}  // namespace
}  // namespace tandemfs
