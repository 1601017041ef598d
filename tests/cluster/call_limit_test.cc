// The limits of docs/posix.md that follow from what a FUSE request or reply cannot carry.

#include <sys/file.h>

#include <atomic>
#include <csignal>
#include <future>
#include <thread>

#include "cluster/hidden_callers.h"
#include "cluster/kernel_directory_lock.h"

namespace tandemfs {
namespace {

using testing::AnyOf;

constexpr size_t kRecordBytes = 8;

std::string make_record(uint64_t index) { return std::to_string(10'000'000 + index); }

std::multiset<std::string> read_records(const Path& path) {
  const std::string content = read_file(path);
  std::multiset<std::string> records;
  for (size_t offset = 0; offset < content.size(); offset += kRecordBytes) {
    records.insert(content.substr(offset, kRecordBytes));
  }
  return records;
}

class CallLimitTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 2, .lock_server_count = 1});
    write_file(get_mount(0) / "file", "");
  }

  std::array<FileDescriptor, 2> open_on_both_nodes(int flags) const {
    return {open_file(get_mount(0) / "file", flags), open_file(get_mount(1) / "file", flags)};
  }
};

TEST_F(CallLimitTest, DirectoryFlockExcludesOnlyItsOwnMount) {
  const auto try_lock = [](const FileDescriptor& directory) {
    return get_errno(flock(directory.get(), LOCK_EX | LOCK_NB));
  };
  const FileDescriptor holder = open_file(get_mount(0), O_RDONLY);
  ASSERT_EQ(try_lock(holder), 0);
  EXPECT_EQ(try_lock(open_file(get_mount(0), O_RDONLY)), EWOULDBLOCK);
  EXPECT_EQ(try_lock(open_file(get_mount(1), O_RDONLY)), 0);
}

TEST_F(CallLimitTest, ReadLeaseConsidersOnlyItsOwnMount) {
  const FileDescriptor reader = open_file(get_mount(0) / "file", O_RDONLY);
  const auto try_lease_beside_writer = [&](size_t node) {
    const FileDescriptor writer = open_file(get_mount(node) / "file", O_WRONLY);
    return get_errno(fcntl(reader.get(), F_SETLEASE, F_RDLCK));
  };
  if (read_file("/proc/sys/fs/leases-enable") == "0\n") {
    EXPECT_EQ(try_lease_beside_writer(1), EINVAL);
    return;
  }
  EXPECT_EQ(try_lease_beside_writer(0), EAGAIN);
  ASSERT_EQ(try_lease_beside_writer(1), 0);
  write_file(get_mount(1) / "file", "new");
  EXPECT_EQ(fcntl(reader.get(), F_GETLEASE), F_RDLCK);
  EXPECT_EQ(read_contents(reader), "new");
}

TEST_F(CallLimitTest, LockQueryHasTheRightRangeButTheProcessIdOfItsOwnKind) {
  const auto holders = open_on_both_nodes(O_RDWR);
  const auto observers = open_on_both_nodes(O_RDWR);
  const auto query_process_id = [&](size_t node, int command, off_t start) {
    struct flock lock{.l_type = F_WRLCK, .l_start = start, .l_len = 1};
    EXPECT_EQ(fcntl(observers.at(node).get(), command, &lock), 0);
    EXPECT_EQ(std::tuple(lock.l_type, lock.l_start, lock.l_len), std::tuple(F_WRLCK, start, 5));
    return lock.l_pid;
  };
  struct flock lock{.l_type = F_WRLCK, .l_start = 0, .l_len = 5};
  ASSERT_EQ(fcntl(holders[0].get(), F_OFD_SETLK, &lock), 0);
  lock.l_start = 10;
  ASSERT_EQ(fcntl(holders[0].get(), F_SETLK, &lock), 0);
  EXPECT_EQ(query_process_id(0, F_GETLK, 0), getpid());
  EXPECT_EQ(query_process_id(1, F_GETLK, 0), 0);
  EXPECT_EQ(query_process_id(0, F_OFD_GETLK, 10), -1);
}

TEST_F(CallLimitTest, RacingAppendsAreWholeAndAFileLockMakesTheirOffsetsRight) {
  constexpr uint64_t kRecordCount = 100;
  const auto files = open_on_both_nodes(O_RDWR | O_APPEND);
  std::multiset<std::string> expected_records;
  for (const bool is_locked : {false, true}) {
    const uint64_t first_index = expected_records.size();
    run_in_parallel(2, [&](size_t node) {
      const FileDescriptor& file = files.at(node);
      for (uint64_t index = first_index + node; index < first_index + kRecordCount; index += 2) {
        ASSERT_EQ(is_locked ? flock(file.get(), LOCK_EX) : 0, 0);
        ASSERT_EQ(try_write(file, make_record(index)), 0);
        if (is_locked) {
          const off_t offset = lseek(file.get(), 0, SEEK_CUR);
          EXPECT_EQ(read_range(file, offset - kRecordBytes, kRecordBytes), make_record(index));
          ASSERT_EQ(flock(file.get(), LOCK_UN), 0);
        }
      }
    });
    while (expected_records.size() < first_index + kRecordCount) {
      expected_records.insert(make_record(expected_records.size()));
    }
    EXPECT_EQ(read_records(get_mount(0) / "file"), expected_records);
  }
}

class IoUringLimitTest : public CallLimitTest {
 protected:
  void SetUp() override {
    if (!is_io_uring_permitted()) {
      GTEST_SKIP() << "io_uring is not permitted";
    }
    CallLimitTest::SetUp();
  }

  static int submit_write(const FileDescriptor& file, const std::string& data, uint64_t offset,
                          int flags = 0) {
    return run_with_io_uring([&](io_uring_sqe* entry) {
      io_uring_prep_write(entry, file.get(), data.data(), data.size(), offset);
      entry->rw_flags = flags;
    });
  }
};

TEST_F(IoUringLimitTest, WriteThatGetsEintrHasWrittenNothingAndCanBeRepeated) {
  const auto files = open_on_both_nodes(O_RDWR);
  std::atomic<uint64_t> next_index = 0;
  std::atomic<uint64_t> failure_count = 0;
  run_in_parallel(2, [&](size_t node) {
    while (failure_count < 10 && next_index < 5000 && !HasFailure()) {
      const uint64_t index = next_index++;
      int result = 0;
      while ((result = submit_write(files[node], make_record(index), index * kRecordBytes)) ==
             -EINTR) {
        ++failure_count;
        ASSERT_FALSE(read_records(get_mount(node) / "file").contains(make_record(index)));
      }
      ASSERT_EQ(result, kRecordBytes);
    }
  });
  EXPECT_GT(failure_count, 0);
  std::string expected_content;
  for (uint64_t index = 0; index < next_index; ++index) {
    expected_content += make_record(index);
  }
  EXPECT_EQ(read_file(get_mount(0) / "file"), expected_content);
}

TEST_F(IoUringLimitTest, RacingWriteWithNoAppendLandsOnceAtItsOffsetOrAtTheEnd) {
  constexpr int kNoAppendFlag = 0x20;  // RWF_NOAPPEND of Linux 6.9.
  const auto files = open_on_both_nodes(O_RDWR | O_APPEND);
  write_file(get_mount(0) / "file", "originaloriginal");
  if (submit_write(files[0], "replaced", 0, kNoAppendFlag) == -EOPNOTSUPP) {
    GTEST_SKIP() << "RWF_NOAPPEND needs Linux 6.9";
  }
  ASSERT_EQ(read_contents(files[1]), "replacedoriginal");
  const std::jthread appender([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      ASSERT_EQ(try_write(files[1], "appended"), 0);
    }
  });
  for (uint64_t index = 0; index < 100; ++index) {
    const uint64_t offset = get_status(files[0]).st_size;
    ASSERT_EQ(submit_write(files[0], make_record(index), offset, kNoAppendFlag), kRecordBytes);
    const std::string content = read_contents(files[0]);
    const size_t actual_offset = content.find(make_record(index), offset);
    ASSERT_NE(actual_offset, std::string::npos);
    ASSERT_EQ(actual_offset % kRecordBytes, 0);
    ASSERT_EQ(read_records(get_mount(0) / "file").count(make_record(index)), 1);
  }
}

// The worker's permission check sends GETATTR while it holds the kernel's inode lock.
TEST_F(IoUringLimitTest, AttributeChangeAfterATruncationStallsNoRemoteAppend) {
  const auto files = open_on_both_nodes(O_WRONLY | O_APPEND);
  for (const bool truncates : {false, true}) {
    const std::jthread changer([&](const std::stop_token& stop) {
      IoUring ring;
      while (!stop.stop_requested()) {
        ASSERT_EQ(truncates ? ftruncate(files[1].get(), 0) : futimens(files[1].get(), nullptr), 0);
        ASSERT_EQ(ring.run_operation([&](io_uring_sqe* entry) {
          io_uring_prep_fsetxattr(entry, files[1].get(), "user.key", "v", 0, 1);
        }),
                  0);
      }
    });
    for (int round = 0; round < 100; ++round) {
      ASSERT_EQ(try_write(files[0], "r"), 0);
      ASSERT_EQ(query_counter("node-1", "fuse.size_update_timeouts"), 0) << truncates;
    }
  }
}

// Both names always exist, so a local filesystem gives EEXIST in every round.
TEST_F(IoUringLimitTest, RenameWhoseSourceKeepsChangingItsTypeChangesNothing) {
  write_file(get_mount(0) / "target", "");
  const auto replace_repeatedly = [&](const std::stop_token& stop, const std::string& name) {
    const Path spare = get_mount(1) / (name + ".spare");
    for (bool is_directory = true; !stop.stop_requested(); is_directory = !is_directory) {
      ASSERT_EQ(is_directory ? mkdir(spare.c_str(), 0755) : mknod(spare.c_str(), S_IFREG, 0), 0);
      ASSERT_EQ(try_rename(spare, get_mount(1) / name, RENAME_EXCHANGE), 0);
      ASSERT_EQ(remove(spare.c_str()), 0);
    }
  };
  const std::array threads = {std::jthread(replace_repeatedly, "file"),
                              std::jthread(replace_repeatedly, "target")};
  const Path source = get_mount(0) / "file";
  const Path target = get_mount(0) / "target";
  IoUring ring;
  for (int round = 0; round < 300; ++round) {
    const int error = -ring.run_operation([&](io_uring_sqe* entry) {
      io_uring_prep_renameat(entry, AT_FDCWD, source.c_str(), AT_FDCWD, target.c_str(),
                             RENAME_NOREPLACE);
    });
    ASSERT_THAT(error, AnyOf(EEXIST, ESTALE));
    ASSERT_THAT(list_names(get_mount(0)), testing::IsSupersetOf({"file", "target"}));
  }
}

class ChangingSourceTest : public ClusterTest {
 protected:
  static void replace_entry(const Path& path, bool is_directory) {
    std::filesystem::remove(path);
    ASSERT_EQ(is_directory ? mkdir(path.c_str(), 0755) : mknod(path.c_str(), S_IFREG, 0), 0);
  }

  // Returns once the exchange has taken effect. Its caller waits until node 0 has followed.
  std::future<int> exchange_source(const Path& spare) const {
    const ino_t inode_number = get_status(get_mount(3) / spare).st_ino;
    auto result = std::async(std::launch::async, try_rename, get_mount(1) / spare,
                             get_mount(1) / "from/source", RENAME_EXCHANGE);
    EXPECT_TRUE(wait_until(
        [&] { return get_status(get_mount(3) / "from/source").st_ino == inode_number; }));
    return result;
  }

  // Gives the target a new inode, whose lookup waits until node 2 resumes. No other node may know
  // that inode: the watch of a directory would take its lock from node 2 before the pause.
  void block_target(bool is_directory) {
    replace_entry(get_mount(2) / "to/target", is_directory);
    EXPECT_EQ(chmod((get_mount(2) / "to/target").c_str(), 0700), 0);
    pause_process("node-2");
  }

  // In each of the call's two attempts, the source changes its type between the two lookups.
  // Returns the call's errno.
  int rename_changing_source() {
    constexpr std::chrono::milliseconds kLookupTime(300);
    const Path source = get_mount(0) / "from/source";
    const Path target = get_mount(0) / "to/target";
    replace_entry(get_mount(1) / "from/source", /*is_directory=*/false);
    replace_entry(get_mount(1) / "from/directory", /*is_directory=*/true);
    replace_entry(get_mount(1) / "from/file", /*is_directory=*/false);
    block_target(/*is_directory=*/true);
    auto result = std::async(std::launch::async, [&] {
      return run_with_io_uring([&](io_uring_sqe* entry) {
        io_uring_prep_renameat(entry, AT_FDCWD, source.c_str(), AT_FDCWD, target.c_str(),
                               RENAME_NOREPLACE);
      });
    });
    result.wait_for(kLookupTime);
    // Queued behind the first attempt, this lock delays the second.
    auto queued_lock = std::async(std::launch::async, [&] {
      return std::make_unique<KernelDirectoryLock>(source.parent_path());
    });
    result.wait_for(kLookupTime);
    EXPECT_EQ(exchange_source("from/directory").get(), 0);
    signal_process("node-2", SIGCONT);
    auto lock = queued_lock.get();
    result.wait_for(kLookupTime);
    block_target(/*is_directory=*/false);
    lock.reset();
    result.wait_for(kLookupTime);
    std::future<int> exchange = exchange_source("from/file");
    signal_process("node-2", SIGCONT);
    EXPECT_EQ(exchange.get(), 0);
    return -result.get();
  }
};

TEST_F(ChangingSourceTest, SecondChangeOfTheSourcesTypeGivesIoUringEstaleAndChangesNothing) {
  if (!is_io_uring_permitted()) {
    GTEST_SKIP() << "io_uring is not permitted";
  }
  write_file(get_config_path(), "lease = '20s'\n");
  start_cluster({.node_count = 4, .lock_server_count = 1});
  std::filesystem::create_directory(get_mount(1) / "from");
  std::filesystem::create_directory(get_mount(1) / "to");
  // In a round in which a lookup is late, the call meets only one change.
  int error = EEXIST;
  for (int round = 0; round < 10 && error == EEXIST; ++round) {
    error = rename_changing_source();
  }
  EXPECT_EQ(error, ESTALE);
  EXPECT_EQ(get_status(get_mount(0) / "from/source").st_mode, S_IFREG);
  EXPECT_EQ(get_status(get_mount(0) / "to/target").st_mode, S_IFREG | 0700);
}

}  // namespace
}  // namespace tandemfs
