// The kernel's cached pages of a file whose size another node changes.

#include <sys/mount.h>
#include <sys/xattr.h>

#include <atomic>
#include <future>
#include <thread>

#include "cluster/hidden_callers.h"
#include "cluster/mapping_fixture.h"

namespace tandemfs {
namespace {

constexpr size_t kRecordBytes = 100;
constexpr size_t kRecordCount = 600;

std::jthread repeat_in_background(std::function<void()> function) {
  return std::jthread([function = std::move(function)](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      ASSERT_NO_THROW(function());
    }
  });
}

// Reads the last record that fstat shows through `reader`, while `writer` appends.
void check_records_during_appends(const FileDescriptor& writer, const FileDescriptor& reader,
                                  size_t record_count = kRecordCount) {
  constexpr size_t kReaderCount = 4;
  const std::string record(kRecordBytes, 'r');
  const Mapping mapping(reader, record_count * kRecordBytes, PROT_READ, MAP_PRIVATE);
  std::atomic<bool> is_writing = true;
  run_in_parallel(kReaderCount + 1, [&](size_t index) {
    if (index == kReaderCount) {
      for (size_t count = 0; count < record_count; ++count) {
        EXPECT_EQ(try_write(writer, record), 0);
      }
      is_writing = false;
    }
    for (size_t previous_size = 0; is_writing;) {
      const size_t size = get_status(reader).st_size;
      if (std::exchange(previous_size, size) != size) {
        const size_t offset = size - kRecordBytes;
        ASSERT_EQ(index % 2 == 0
                      ? mapping.try_load(offset, kRecordBytes)
                      : send_file(reader, static_cast<off_t>(offset)).substr(0, kRecordBytes),
                  record)
            << "offset " << offset;
      }
    }
  });
}

TEST_F(PageCacheTest, CachedPagesHaveEachRecordThatFstatShowsDuringRemoteAppends) {
  create_file("");
  check_records_during_appends(open_on(0, O_WRONLY | O_APPEND), open_on(1, O_RDONLY));
}

TEST_F(PageCacheTest, LocalAttributeChangesDoNotZeroCachedRecordsOfRemoteAppends) {
  create_file("");
  const FileDescriptor reader = open_on(1, O_RDONLY);
  const std::jthread mode_changer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      ASSERT_EQ(fchmod(reader.get(), 0600), 0);
    }
  });
  check_records_during_appends(open_on(0, O_WRONLY | O_APPEND), reader);
}

// Alternately grows and truncates the file through `writer`.
void check_sizes_after_truncations(const FileDescriptor& writer, const FileDescriptor& reader,
                                   size_t round_count) {
  const std::string content(10 * kPageBytes, 'r');
  const std::array threads = {repeat_in_background([&] { get_status(reader); }),
                              repeat_in_background([&] { send_file(reader); })};
  for (size_t round = 1; round <= round_count; ++round) {
    const size_t size = round * 7919 % content.size();
    ASSERT_EQ(pwrite(writer.get(), content.data(), content.size(), 0), content.size());
    ASSERT_EQ(ftruncate(writer.get(), static_cast<off_t>(size)), 0);
    ASSERT_EQ(send_file(reader).size(), size) << "round " << round;
  }
}

TEST_F(PageCacheTest, RemoteTruncationAfterGrowthReachesSendfileDuringStatCalls) {
  create_file("");
  const std::jthread thread = repeat_in_background([&] { get_status(get_mount(1) / "file"); });
  check_sizes_after_truncations(open_on(0), open_on(1, O_RDONLY), 200);
}

TEST_F(PageCacheTest, RemoteTruncationAfterGrowthReachesSendfileDuringModeChanges) {
  create_file("");
  const FileDescriptor reader = open_on(1, O_RDONLY);
  const std::jthread thread =
      repeat_in_background([&] { EXPECT_EQ(fchmod(reader.get(), 0600), 0); });
  check_sizes_after_truncations(open_on(0), reader, 200);
}

TEST_F(PageCacheTest, PermissionChecksUnderTheInodeLockDoNotStallRemoteAppends) {
  create_file("");
  const FileDescriptor reader = open_on(1, O_RDONLY);
  const std::jthread thread = repeat_in_background([&] {
    EXPECT_EQ(futimens(reader.get(), nullptr), 0);
    EXPECT_EQ(fsetxattr(reader.get(), "user.key", "v", 1, 0), 0);
  });
  check_records_during_appends(open_on(0, O_WRONLY | O_APPEND), reader);
  EXPECT_EQ(query_counter("node-1", "fuse.size_update_timeouts"), 0);
}

// The node delivers a new mode in the reply to its own SETATTR, which also has a size.
TEST_F(PageCacheTest, RemoteModeChangesBesidePermissionChecksOfIoUringDoNotStallAppends) {
  if (!is_io_uring_permitted()) {
    GTEST_SKIP() << "io_uring is not permitted";
  }
  create_file("");
  const FileDescriptor writer = open_on(0, O_WRONLY | O_APPEND);
  const FileDescriptor reader = open_on(1, O_RDONLY);
  mode_t mode = 0600;
  const std::jthread mode_changer = repeat_in_background([&] {
    EXPECT_EQ(fchmod(writer.get(), mode ^= S_IRGRP), 0);
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  });
  const std::jthread attribute_changer = repeat_in_background([&] {
    EXPECT_EQ(futimens(reader.get(), nullptr), 0);
    EXPECT_EQ(run_with_io_uring([&](io_uring_sqe* entry) {
                io_uring_prep_fsetxattr(entry, reader.get(), "user.key", "v", 0, 1);
              }),
              0);
  });
  check_records_during_appends(writer, reader, /*record_count=*/200);
  EXPECT_EQ(query_counter("node-1", "fuse.size_update_timeouts"), 0);
}

TEST_F(PageCacheTest, ChangeOfTimesByAnotherUserDoesNotStallAppends) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "switching users requires root";
  }
  create_file("");
  const FileDescriptor writer = open_on(0, O_WRONLY | O_APPEND);
  ASSERT_EQ(fchmod(writer.get(), 0666), 0);
  const FileDescriptor reader = open_on(1, O_RDONLY);
  const std::jthread time_changer([&](const std::stop_token& stop) {
    run_as_user({1000, 1000, {}}, [&] {
      while (!stop.stop_requested()) {
        ASSERT_EQ(get_errno(futimens(reader.get(), nullptr)), 0);
        std::this_thread::sleep_for(std::chrono::milliseconds(3));
      }
    });
  });
  for (int count = 0; count < 400; ++count) {
    ASSERT_EQ(try_write(writer, "line\n"), 0);
  }
  EXPECT_EQ(query_counter("node-1", "fuse.size_update_timeouts"), 0);
}

TEST_F(PageCacheTest, SeekToTheEndAfterAModeChangeFindsEachRemoteAppend) {
  create_file("");
  const FileDescriptor writer = open_on(0, O_WRONLY | O_APPEND);
  const FileDescriptor reader = open_on(1, O_RDONLY);
  const std::jthread thread = repeat_in_background([&] { EXPECT_EQ(try_write(writer, "r"), 0); });
  for (int round = 0; round < 300; ++round) {
    ASSERT_EQ(fchmod(reader.get(), 0600), 0);
    const off_t size = get_status(writer).st_size;
    ASSERT_GE(lseek(reader.get(), 0, SEEK_END), size) << "round " << round;
  }
  EXPECT_EQ(query_counter("node-1", "fuse.size_update_timeouts"), 0);
}

// Runs at least 300 rounds, and for at least `min_duration`.
void check_sendfile_during_seeks(const FileDescriptor& writer, const FileDescriptor& reader,
                                 std::chrono::seconds min_duration = {}) {
  const auto end_time = std::chrono::steady_clock::now() + min_duration;
  const std::array threads = {
      repeat_in_background([&] { EXPECT_GE(lseek(reader.get(), 0, SEEK_END), 0); }),
      repeat_in_background([&] { EXPECT_EQ(send_file(reader).find('\0'), std::string::npos); })};
  for (int round = 0;
       (round < 300 || std::chrono::steady_clock::now() < end_time) && !testing::Test::HasFailure();
       ++round) {
    ASSERT_EQ(try_write(writer, std::string(12 * kPageBytes, 'r')), 0);
    ASSERT_EQ(futimens(writer.get(), nullptr), 0);
    ASSERT_EQ(ftruncate(writer.get(), 0), 0);
  }
}

TEST_F(PageCacheTest, SeekToTheEndDoesNotBlockSendfileDuringRemoteTruncations) {
  create_file("");
  const FileDescriptor writer = open_on(0, O_WRONLY | O_APPEND);
  check_sendfile_during_seeks(writer, open_on(1, O_RDONLY));
  EXPECT_EQ(query_counter("node-1", "fuse.size_update_timeouts"), 0);
}

TEST_F(PageCacheTest, SeekInACreatedFileDoesNotBlockSendfileDuringRemoteTruncations) {
  const FileDescriptor reader = open_on(1, O_RDONLY | O_CREAT);
  check_sendfile_during_seeks(open_on(0, O_WRONLY | O_APPEND), reader, std::chrono::seconds(5));
  EXPECT_EQ(query_counter("node-1", "fuse.size_update_timeouts"), 0);
}

TEST_F(PageCacheTest, OpenForReadingAndWritingReturnsWhilePagesAreFilled) {
  create_file(std::string(kPageBytes, 'r'));
  const FileDescriptor reader = open_on(0, O_RDONLY);
  // Each private mapping makes the kernel drop the file's pages.
  const std::jthread filler =
      repeat_in_background([&] { Mapping(reader, 1, PROT_READ, MAP_PRIVATE).try_load(0, 1); });
  const std::future<void> opens = std::async(std::launch::async, [&] {
    for (int round = 0; round < 500; ++round) {
      open_on(0, O_RDWR);
    }
  });
  if (opens.wait_for(std::chrono::seconds(60)) != std::future_status::ready) {
    ADD_FAILURE() << "open with O_RDWR has not returned";
    kill_processes({"node-0"});
  }
}

TEST_F(PageCacheTest, RemoteTruncationLowersTheSizeOnAReadOnlyMount) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "requires root";
  }
  for (const int bind_flag : {int{MS_BIND}, 0}) {
    create_file("");
    ASSERT_EQ(
        mount(nullptr, get_mount(1).c_str(), nullptr, MS_REMOUNT | MS_RDONLY | bind_flag, nullptr),
        0);
    const FileDescriptor reader = open_on(1, O_RDONLY);
    for (const off_t size : {100'000, 100, 50'000, 5'000}) {
      ASSERT_EQ(ftruncate(open_on(0).get(), size), 0);
      EXPECT_EQ(send_file(reader).size(), size);
    }
  }
}

}  // namespace
}  // namespace tandemfs
