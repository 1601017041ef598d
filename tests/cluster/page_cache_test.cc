// What the kernel serves without a request: mappings, sendfile, and the offset of an append.

#include <sys/file.h>
#include <sys/mount.h>

#include <atomic>
#include <csignal>
#include <deque>
#include <future>
#include <latch>
#include <thread>

#include "cluster/mapping_fixture.h"

namespace tandemfs {
namespace {

// Starts the two functions up to 150 microseconds apart, by an interval that depends on `round`.
void run_race(uint64_t round, const std::function<void()>& first,
              const std::function<void()>& second) {
  std::latch start(2);
  run_in_parallel(2, [&](size_t index) {
    start.arrive_and_wait();
    const std::chrono::microseconds delay(index == round % 2 ? round / 2 % 150 : 0);
    const auto start_time = std::chrono::steady_clock::now() + delay;
    while (std::chrono::steady_clock::now() < start_time) {
    }
    (index == 0 ? first : second)();
  });
}

TEST_F(PageCacheTest, SharedMappingsAreRefusedByDefault) {
  create_file("data");
  const FileDescriptor file = open_on(0);
  EXPECT_EQ(mmap(nullptr, 4, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0), MAP_FAILED);
  EXPECT_EQ(errno, ENODEV);
  EXPECT_EQ(Mapping(file, 4, PROT_READ | PROT_WRITE, MAP_PRIVATE).load(0, 4), "data");
}

TEST_F(PageCacheTest, SendfileAndPrivateMappingsSeeEachRemoteChangeAtOnce) {
  std::string content = "first";
  create_file(content);
  const FileDescriptor writer = open_on(0, O_WRONLY);
  const FileDescriptor reader = open_on(1, O_RDONLY);
  const Mapping mapping(reader, kMebibyte, PROT_READ, MAP_PRIVATE);
  ASSERT_EQ(send_file(reader), content);
  for (uint64_t step = 0; step < select_size(40, 300); ++step) {
    const std::string tail = generate_data(3000, step);
    write_range(writer, content.size(), tail);
    ASSERT_TRUE(step % 2 == 0 ? send_file(reader, static_cast<off_t>(content.size())) == tail
                              : mapping.load(content.size(), tail.size()) == tail);
    content += tail;
    content.replace(0, 5, generate_data(5, step));
    write_range(writer, 0, content.substr(0, 5));
    ASSERT_EQ(mapping.load(0, 5), content.substr(0, 5));
    ASSERT_TRUE(send_file(reader) == content);
  }
  ASSERT_EQ(ftruncate(writer.get(), 3), 0);
  EXPECT_EQ(send_file(reader), content.substr(0, 3));
}

TEST_F(PageCacheTest, ReaderThatFaultsContinuouslyNeverSeesAnOlderValueThanWasWritten) {
  constexpr size_t kPageCount = 64;
  create_file(std::string(kPageCount * kPageBytes, '\0'));
  const FileDescriptor writer = open_on(0, O_WRONLY);
  const Mapping mapping(open_on(1, O_RDONLY), kPageCount * kPageBytes, PROT_READ, MAP_PRIVATE);
  const uint64_t write_count = select_size(150, 5000);
  std::atomic<uint64_t> written_value = 0;
  run_in_parallel(3, [&](size_t index) {
    while (written_value < write_count) {
      const uint64_t value = written_value;
      if (index == 0) {
        write_range(writer, (value + 1) * 7 % kPageCount * kPageBytes,
                    as_string_view(get_struct_bytes(value + 1)));
        ++written_value;
      } else {
        const char* page = mapping.get_address() + value * 7 % kPageCount * kPageBytes;
        ASSERT_GE(*reinterpret_cast<const volatile uint64_t*>(page), value);
      }
    }
  });
}

TEST_F(PageCacheTest, KernelOfAPausedNodeServesNoStalePage) {
  create_file("old");
  write_file(get_mount(0) / "mapped", "old");
  const FileDescriptor reader = open_on(1, O_RDONLY);
  const Mapping mapping(open_on(1, O_RDONLY, "mapped"), 3, PROT_READ, MAP_PRIVATE);
  ASSERT_EQ(send_file(reader), "old");
  ASSERT_EQ(mapping.load(0, 3), "old");
  pause_process("node-1");
  write_range(open_on(0), 0, "new");
  write_range(open_on(0, O_RDWR, "mapped"), 0, "new");
  auto sent = std::async(std::launch::async, [&] { return send_file(reader); });
  auto loaded = std::async(std::launch::async, [&] { return mapping.load(0, 3); });
  EXPECT_EQ(sent.wait_for(std::chrono::milliseconds(200)), std::future_status::timeout);
  signal_process("node-1", SIGCONT);
  EXPECT_EQ(sent.get(), "new");
  EXPECT_EQ(loaded.get(), "new");
}

TEST_F(PageCacheTest, FaultThatWaitsForAPausedNodeKeepsNoOtherPageReadable) {
  constexpr size_t kLastOffset = 8 * kMebibyte;
  create_file(std::string(kLastOffset, '.') + "old");
  const Mapping mapping(open_on(1, O_RDONLY), kLastOffset + 3, PROT_READ, MAP_PRIVATE);
  ASSERT_EQ(mapping.load(kLastOffset, 3), "old");
  pause_process("node-1");
  auto first_page = std::async(std::launch::async, [&] { return mapping.load(0, 3); });
  write_range(open_on(0), kLastOffset, "new");
  EXPECT_TRUE(
      wait_until([&] { return !mapping.is_resident(kLastOffset); }, std::chrono::seconds(10)));
  auto last_page = std::async(std::launch::async, [&] { return mapping.load(kLastOffset, 3); });
  signal_process("node-1", SIGCONT);
  EXPECT_EQ(first_page.get(), "...");
  EXPECT_EQ(last_page.get(), "new");
}

TEST_F(PageCacheTest, ManyMappedFilesAreDroppedBeforeABlockServerRestartFreesTheirLocks) {
  constexpr size_t kThreadCount = 100;
  constexpr size_t kFilesPerThread = 150;
  std::array<std::deque<Mapping>, kThreadCount> mappings;
  run_in_parallel(kThreadCount, [&](size_t index) {
    const Path directory = get_mount(0) / std::to_string(index);
    create_directory(directory);
    for (size_t count = 0; count < kFilesPerThread; ++count) {
      const FileDescriptor file = open_file(directory / std::to_string(count), O_RDWR | O_CREAT);
      write_range(file, 0, "old");
      ASSERT_EQ(mappings.at(index).emplace_back(file, 3, PROT_READ, MAP_PRIVATE).load(0, 3), "old");
    }
  });
  clockid_t node_clock = 0;
  ASSERT_EQ(
      clock_getcpuclockid(std::stoi(read_file(get_directory() / "run/node-0.pid")), &node_clock),
      0);
  timespec start_cpu_time{};
  ASSERT_EQ(clock_gettime(node_clock, &start_cpu_time), 0);
  signal_process("block", SIGTERM);
  wait_for_process_exit("block");
  restart_processes();
  write_range(open_on(1, O_WRONLY, "0/0"), 0, "new");
  for (const std::deque<Mapping>& group : mappings) {
    ASSERT_EQ(
        std::ranges::count_if(group, [](const Mapping& mapping) { return mapping.is_resident(0); }),
        0);
  }
  EXPECT_EQ(mappings.front().front().load(0, 3), "new");
  timespec end_cpu_time{};
  ASSERT_EQ(clock_gettime(node_clock, &end_cpu_time), 0);
  EXPECT_LT(end_cpu_time.tv_sec - start_cpu_time.tv_sec, 8);
  // Only a timeout of 1 s repeats a wait, and no other file's marker does.
  EXPECT_LT(query_counter("node-0", "fuse.marker_waits"),
            10 * query_counter("node-0", "fuse.page_invalidations"));
}

TEST_F(PageCacheTest, NodeDropsItsPagesAndRestartsWhenItsNotifierIsKilled) {
  create_file("old");
  const Mapping mapping(open_on(1, O_RDONLY), 3, PROT_READ, MAP_PRIVATE);
  ASSERT_EQ(mapping.try_load(0, 3), "old");
  ASSERT_EQ(kill(get_notifier_id("node-1"), SIGKILL), 0);
  write_range(open_on(0), 0, "new");
  ASSERT_EQ(mapping.try_load(0, 3), "new");
  EXPECT_THAT(read_log("node-1"), testing::HasSubstr("FUSE notifier process"));
}

TEST_F(PageCacheTest, AppendsThatAlternateBetweenNodesLeaveTheOffsetAtTheEnd) {
  create_file("");
  const std::array files = {open_on(0, O_WRONLY | O_APPEND), open_on(1, O_WRONLY | O_APPEND)};
  off_t size = 0;
  for (int step = 0; step < 100; ++step) {
    const FileDescriptor& file = files.at(step % 5 % 2);
    ASSERT_EQ(try_write(file, std::string(100 + step, 'x')), 0);
    size += 100 + step;
    ASSERT_EQ(lseek(file.get(), 0, SEEK_CUR), size);
  }
}

TEST_F(PageCacheTest, SynchronousWritesSurviveACrashAndDirectOnesNeedNoAlignment) {
  create_file("");
  {
    write_range(open_on(0, O_WRONLY | O_DIRECT), 1, "direct");
    EXPECT_EQ(read_range(open_on(1, O_RDONLY | O_DIRECT), 2, 9), "irect");
    const FileDescriptor file = open_on(0, O_WRONLY | O_SYNC);
    write_range(file, 0, "durable");
    kill_processes(list_process_names());
  }
  restart_processes();
  EXPECT_EQ(read_file(get_mount(1) / "file"), "durable");
}

TEST_F(SharedMappingTest, AtomicIncrementsFromTwoNodesAndTwoNamesAreAllKept) {
  std::filesystem::create_hard_link(get_mount(0) / "file", get_mount(0) / "alias");
  const uint64_t round_count = select_size(30, 1000);
  std::atomic<uint64_t> increment_count = 0;
  run_in_parallel(3, [&](size_t index) {
    const Mapping mapping(open_on(index % 2, O_RDWR, index == 2 ? "alias" : "file"), kPageBytes);
    auto* words = reinterpret_cast<uint64_t*>(mapping.get_address());
    const std::atomic_ref counter(words[0]);
    const std::atomic_ref turn(words[1]);
    uint64_t own_count = 0;
    for (uint64_t round = 0; round < round_count; ++round) {
      for (; turn != 3 * round + index; ++own_count) {
        ++counter;
        std::this_thread::yield();
      }
      ++turn;
    }
    increment_count += own_count;
  });
  EXPECT_EQ(read_range(open_on(1), 0, 8), as_string_view(get_struct_bytes(increment_count.load())));
}

TEST_F(SharedMappingTest, WriteAndStoreToOnePageAreBothKept) {
  const FileDescriptor file = open_on(0);
  const Mapping mapping(file, kPageBytes);
  mapping.store(0, "mapped");
  write_range(open_on(1), 6, " remote");
  mapping.store(13, " again");
  write_range(file, 19, " local");
  EXPECT_EQ(mapping.load(0, 25), "mapped remote again local");
  mapping.store(0, "MAPPED");
  ASSERT_EQ(ftruncate(file.get(), 25), 0);
  ASSERT_EQ(ftruncate(open_on(1).get(), 13), 0);
  EXPECT_EQ(read_file(get_mount(1) / "file"), "MAPPED remote");
}

TEST_F(SharedMappingTest, FileBecomesWritableWhileBothNodesReadItsMapping) {
  for (uint64_t round = 1; round <= select_size(20, 500); ++round) {
    const std::string value = std::to_string(1000 + round);
    const std::array readers = {Mapping(open_on(0, O_RDONLY), kPageBytes, PROT_READ),
                                Mapping(open_on(1, O_RDONLY), kPageBytes, PROT_READ)};
    ASSERT_EQ(readers[0].load(0, 4), readers[1].load(0, 4));
    run_in_parallel(3, [&](size_t index) {
      if (index == 2) {
        Mapping(open_on(round % 2), kPageBytes).store(0, value);
      }
      while (readers.at(index % 2).load(0, 4) != value) {
        std::this_thread::yield();
      }
    });
  }
}

TEST_F(SharedMappingTest, StoresArePublishedByEachCallThatPromisesIt) {
  const FileDescriptor file = open_on(0);
  const FileDescriptor remote = open_on(1, O_RDONLY);
  std::optional<Mapping> mapping(std::in_place, file, kPageBytes);
  const std::vector<std::function<int()>> calls = {
      [&] { return mapping->sync(); },
      [&] { return fsync(file.get()); },
      [&] { return flock(file.get(), LOCK_EX) + flock(file.get(), LOCK_UN); },
      [&] { return link((get_mount(0) / "file").c_str(), (get_mount(0) / "alias").c_str()); },
      [&] { return try_rename(get_mount(0) / "file", get_mount(0) / "renamed"); },
      [&] { return close(dup(file.get())); },
      [&] {
        mapping.reset();
        return 0;
      }};
  for (size_t index = 0; index < calls.size(); ++index) {
    mapping->store(0, std::to_string(index));
    ASSERT_EQ(calls[index](), 0);
    EXPECT_EQ(read_range(remote, 0, 1), std::to_string(index));
  }
}

TEST_F(SharedMappingTest, SeekDataFindsAStoreInAHole) {
  const FileDescriptor file = open_on(0, O_RDWR | O_CREAT, "sparse");
  ASSERT_EQ(ftruncate(file.get(), 4 * kPageBytes), 0);
  const Mapping mapping(file, 4 * kPageBytes);
  mapping.store(2 * kPageBytes, "data");
  EXPECT_EQ(lseek(file.get(), 0, SEEK_DATA), 2 * kPageBytes);
}

TEST_F(SharedMappingTest, WriteBackOfAnEarlierStoreKeepsTheModificationTime) {
  const FileDescriptor file = open_on(0);
  const Mapping mapping(file, kPageBytes);
  mapping.store(0, "data");
  const timespec times[] = {{1000, 0}, {1000, 0}};
  ASSERT_EQ(futimens(file.get(), times), 0);
  ASSERT_EQ(mapping.sync(), 0);
  EXPECT_EQ(get_status(file).st_mtime, 1000);
}

TEST_F(SharedMappingTest, DirtyPagesSurviveAFenceUnlessAnotherNodeHasWritten) {
  write_file(get_mount(0) / "contested", "initial");
  const FileDescriptor remote = open_on(1, O_RDWR, "contested");
  const Mapping kept(open_on(0), kPageBytes);
  const Mapping contested(open_on(0, O_RDWR, "contested"), 7);
  kept.store(0, "kept");
  contested.store(0, "refused");
  pause_process("node-0");
  write_range(remote, 0, "written");
  signal_process("node-0", SIGCONT);
  EXPECT_EQ(kept.sync(), 0);
  EXPECT_EQ(contested.sync(), EIO);
  EXPECT_EQ(read_range(open_on(1), 0, 4), "kept");
  EXPECT_EQ(read_file(get_mount(1) / "contested"), "written");
  EXPECT_EQ(contested.load(0, 7), "written");
}

// Both changes raise the inode's change count by one, so the count alone cannot tell them apart.
TEST_F(SharedMappingTest, InterruptedWriteBackDoesNotReplaceASingleRemoteWrite) {
  create_file("old.");
  const Mapping mapping(open_on(0), 4);
  mapping.store(3, "!");
  pause_process("node-0");
  const FileDescriptor remote = open_on(1);
  write_range(remote, 0, "new");
  EXPECT_EQ(fsync(remote.get()), 0);
  signal_process("node-0", SIGCONT);
  EXPECT_EQ(mapping.sync(), EIO);
  EXPECT_EQ(read_contents(remote), "new.");
}

TEST_F(SharedMappingTest, LostStoresFailEveryWriterAndNoReader) {
  create_file("old.");
  const FileDescriptor reader = open_on(0, O_RDONLY);
  const std::array writers = {open_on(0), open_on(0)};
  const Mapping first(writers[0], 4);
  const Mapping second(writers[1], 4);
  first.store(2, "?");
  second.store(3, "!");
  pause_process("node-0");
  write_range(open_on(1), 0, "new");
  signal_process("node-0", SIGCONT);
  EXPECT_EQ(read_contents(reader), "new.");
  for (const FileDescriptor& writer : writers) {
    EXPECT_EQ(get_errno(close(dup(writer.get()))), EIO);
  }
  EXPECT_EQ(get_errno(close(dup(reader.get()))), 0);
}

TEST_F(SharedMappingTest, FileThatLostAStoreIsNotPublishedAfterItIsUnmapped) {
  const FileDescriptor remote = open_on(1);
  {
    const Mapping mapping(open_on(0), kPageBytes);
    mapping.store(0, "lost");
    pause_process("node-0");
    write_range(remote, 4, "kept");
    signal_process("node-0", SIGCONT);
  }
  EXPECT_EQ(try_rename(get_mount(0) / "file", get_mount(0) / "published"), EIO);
  EXPECT_EQ(read_range(remote, 4, 4), "kept");
}

TEST_F(SharedMappingTest, FileThatLostAStoreOnAFullVolumeIsNotPublished) {
  stop_cluster();
  std::filesystem::remove_all(get_directory());
  start_cluster({.node_count = 1, .volume_size = "64M", .allows_shared_mappings = true});
  constexpr size_t kFileBytes = 64 * kMebibyte;
  create_file("");
  std::filesystem::resize_file(get_mount(0) / "file", kFileBytes);
  Mapping(open_on(0), kFileBytes).store(0, std::string(kFileBytes, 'x'));
  EXPECT_EQ(try_rename(get_mount(0) / "file", get_mount(0) / "published"), EIO);
}

TEST_F(SharedMappingTest, WriteThatRacesWithTheFirstStoreToItsPageIsKept) {
  for (uint64_t round = 0; round < select_size(600, 6000); ++round) {
    const FileDescriptor file = open_on(0, O_RDWR | O_CREAT | O_EXCL, std::to_string(round));
    ASSERT_EQ(ftruncate(file.get(), kPageBytes), 0);
    const Mapping mapping(file, kPageBytes);
    run_race(round, [&] { write_range(file, 1024, "W"); }, [&] { mapping.store(3072, "S"); });
    ASSERT_EQ(mapping.load(1024, 1), "W") << "round " << round;
    ASSERT_EQ(mapping.sync(), 0);
    ASSERT_EQ(read_range(file, 1024, 1) + read_range(file, 3072, 1), "WS") << "round " << round;
  }
}

TEST_F(SharedMappingTest, WritesAndHolesSurviveContinuousStoresToTheirPage) {
  const FileDescriptor file = open_on(0);
  const Mapping mapping(file, kPageBytes);
  const std::atomic_ref counter(*reinterpret_cast<uint64_t*>(mapping.get_address()));
  uint64_t increment_count = 0;
  {
    const std::jthread incrementer([&](const std::stop_token& stop) {
      for (; !stop.stop_requested(); ++increment_count) {
        ++counter;
        sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
      }
    });
    for (uint64_t round = 0; round < select_size(150, 3000); ++round) {
      write_range(file, 1024, "W");
      ASSERT_EQ(read_range(file, 1024, 1), "W") << "round " << round;
      ASSERT_EQ(fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 1024, 1), 0);
      ASSERT_EQ(read_range(file, 1024, 1), std::string(1, '\0')) << "round " << round;
    }
  }
  EXPECT_EQ(counter, increment_count);
}

TEST_F(SharedMappingTest, WriteBackDoesNotUndoATruncatingOpen) {
  const FileDescriptor file = open_on(0);
  const Mapping mapping(file, kPageBytes);
  for (uint64_t round = 0; round < select_size(300, 3000); ++round) {
    write_range(file, 0, "old");
    mapping.store(0, "O");
    run_race(
        round, [&] { reopen_file(file, O_WRONLY | O_TRUNC); },
        [&] { sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE); });
    ASSERT_EQ(mapping.sync(), 0);
    ASSERT_EQ(read_contents(file), "") << "round " << round;
  }
}

TEST_F(PageCacheTest, PrivateMappingSeesWritesThroughItsOwnDescriptor) {
  create_file("0");
  const FileDescriptor file = open_on(0);
  const Mapping mapping(file, 1, PROT_READ, MAP_PRIVATE);
  for (const std::string value : {"1", "2", "3"}) {
    write_range(file, 0, value);
    EXPECT_EQ(mapping.load(0, 1), value);
  }
}

TEST_F(SharedMappingTest, CallersReturnWhenTheDaemonAndItsBlockedNotifierAreKilled) {
  const pid_t notifier = get_notifier_id("node-0");
  const FileDescriptor remote = open_on(1);
  const Mapping mapping(open_on(0), kPageBytes);
  mapping.store(0, "dirty");
  pause_process("node-0");
  // Once this has returned the lease has ended, and the notifier waits for the write of the page.
  write_range(remote, 0, "written");
  auto caller = std::async(std::launch::async, [&] { return mapping.sync(); });
  ASSERT_EQ(kill(notifier, SIGKILL), 0);
  kill_processes({"node-0"});
  EXPECT_EQ(caller.wait_for(std::chrono::seconds(30)), std::future_status::ready);
  umount2(get_mount(0).c_str(), MNT_FORCE);
  EXPECT_NE(caller.get(), 0);
}

TEST_F(SharedMappingTest, DirtyPagesAreWrittenWhenTheNodeStops) {
  const Mapping mapping(open_on(0), kPageBytes);
  mapping.store(0, "kept");
  signal_process("node-0", SIGTERM);
  wait_for_process_exit("node-0");
  EXPECT_EQ(read_range(open_on(1), 0, 4), "kept");
}

TEST_F(SharedMappingTest, DirtyPagesAreWrittenWhenAnotherMountOfTheNodeIsUnmounted) {
  stop_cluster();
  start_cluster({.node_count = 2,
                 .lock_server_count = 1,
                 .mounts_per_node = 2,
                 .allows_shared_mappings = true});
  const Mapping mapping(open_on(0), kPageBytes);
  mapping.store(0, "kept");
  ASSERT_TRUE(wait_until([&] { return umount((get_mount(0).string() + ".1").c_str()) == 0; }));
  wait_for_process_exit("node-0");
  EXPECT_EQ(read_range(open_on(1), 0, 4), "kept");
}

}  // namespace
}  // namespace tandemfs
