// Large writes that wait in a mount's WriteLimiter.

#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

using WriteQueueTest = FaultFixture;

TEST_F(WriteQueueTest, RemoteAppendDoesNotWaitForTheQueueOfTheLockHolder) {
  constexpr size_t kActiveWriteCount = 32;
  constexpr size_t kQueuedWriteCount = 90;  // One of them starts each second.
  write_file(get_config_path(), "lease = '300s'\n");
  start_cluster({.node_count = 3, .lock_server_count = 1});
  const std::string data(kMebibyte, 'a');
  const FileDescriptor appended = open_file(get_mount(0) / "log", O_WRONLY | O_CREAT | O_APPEND);
  const FileDescriptor remote = open_file(get_mount(1) / "log", O_WRONLY | O_APPEND);
  ASSERT_EQ(try_write(appended, data), 0);  // Node 0 keeps the exclusive append lock.
  std::vector<FileDescriptor> files(kActiveWriteCount + kQueuedWriteCount);
  for (size_t index = 0; index < files.size(); ++index) {
    files[index] = open_file(get_mount(0) / std::to_string(index), O_WRONLY | O_CREAT);
    // Node 2 keeps the inode's lock.
    ASSERT_EQ(utimensat(AT_FDCWD, (get_mount(2) / std::to_string(index)).c_str(), nullptr, 0), 0);
  }

  std::vector<BackgroundCall> calls;
  const auto start_writer = [&](const FileDescriptor& file, std::string_view content) {
    calls.emplace_back(
        std::async(std::launch::async, [&file, content] { return try_write(file, content); }));
  };
  const auto wait_for_queued_writes = [&](size_t count) {
    return wait_until([&] { return query_counter("node-0", "fuse.queued_writes") >= count; });
  };
  pause_process("node-2");
  for (const FileDescriptor& file : files) {
    start_writer(file, data);
  }
  EXPECT_TRUE(wait_for_queued_writes(kQueuedWriteCount));
  start_writer(appended, data);
  EXPECT_TRUE(wait_for_queued_writes(kQueuedWriteCount + 1));
  start_writer(remote, "b");
  EXPECT_EQ(wait_for_result(calls.back(), 45s), 0);
  signal_process("node-2", SIGCONT);
  for (const BackgroundCall& call : calls) {
    EXPECT_EQ(call.get(), 0);
  }
  EXPECT_TRUE(read_file(get_mount(2) / "log") == data + data + "b");
}

}  // namespace
}  // namespace tandemfs
