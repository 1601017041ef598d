// A full volume, and the return of space that files and failed nodes held.

#include <csignal>
#include <numeric>
#include <thread>

#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

class SpaceTest : public ClusterTest {
 protected:
  void start_small_cluster(const std::string& volume_size) {
    start_cluster({.node_count = 2, .volume_size = volume_size});
    initial_free_bytes = get_free_bytes(get_mount(0));
  }

  // Writes `path` until the first error, which must be ENOSPC, and returns the file's size.
  static uint64_t fill_with_data(const Path& path) {
    const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
    int error = get_errno(file.get());
    while (error == 0) {
      error = try_write(file, generate_data(256 * kKibibyte, 1));
    }
    EXPECT_EQ(error, ENOSPC);
    return file ? get_status(file).st_size : 0;
  }

  // Expects that a file on `node` can soon take almost all of the initial free space.
  void expect_all_space_is_usable(size_t node) {
    uint64_t byte_count = 0;
    EXPECT_TRUE(wait_until([&] {
      byte_count = fill_with_data(get_mount(node) / "filler");
      std::filesystem::remove(get_mount(node) / "filler");
      return byte_count > initial_free_bytes * 9 / 10;
    })) << "wrote "
        << byte_count << " of " << initial_free_bytes << " bytes";
  }

  uint64_t initial_free_bytes = 0;
};

TEST_F(SpaceTest, LargeFileFillsTheVolumeDespiteAnotherNodesReservation) {
  start_small_cluster("256M");
  const std::string data = generate_data(kMebibyte, 2);
  write_file(get_mount(1) / "kept", data);  // Node 1 now holds a reservation.
  const uint64_t byte_count = fill_with_data(get_mount(0) / "large");
  EXPECT_GT(byte_count, initial_free_bytes * 9 / 10);
  EXPECT_LT(fill_with_data(get_mount(1) / "rest"), kMebibyte) << "ENOSPC came too early";
  EXPECT_TRUE(read_file(get_mount(0) / "kept") == data);
  EXPECT_EQ(get_status(get_mount(1) / "large").st_size, byte_count);

  ASSERT_EQ(unlink((get_mount(1) / "large").c_str()), 0);
  expect_all_space_is_usable(1);
}

TEST_F(SpaceTest, EmptyFilesFillTheVolumeAndTheirSpaceBecomesData) {
  start_small_cluster(select_size(0, 1) == 0 ? "32M" : "256M");
  // Each call takes a flush, which only calls in different directories of a mount can share.
  constexpr size_t kCreatorCount = 16;
  std::array<uint64_t, kCreatorCount> file_counts{};
  const auto get_path = [&](size_t node, size_t creator) {
    return get_mount(node) / std::to_string(creator);
  };
  for (size_t creator = 0; creator < kCreatorCount; ++creator) {
    std::filesystem::create_directory(get_path(creator % 2, creator));
  }
  run_in_parallel(kCreatorCount, [&](size_t creator) {
    const Path directory = get_path(creator % 2, creator);
    int error = 0;
    while ((error = try_open(directory / std::to_string(file_counts[creator]), O_CREAT | O_EXCL)) ==
           0) {
      ++file_counts[creator];
    }
    EXPECT_EQ(error, ENOSPC);
  });
  // An inode takes one sector, and its entry a small part of a bucket.
  EXPECT_GT(std::reduce(file_counts.begin(), file_counts.end()),
            initial_free_bytes / kSectorBytes * 3 / 4);
  run_in_parallel(kCreatorCount, [&](size_t creator) {
    EXPECT_EQ(std::filesystem::remove_all(get_path(1 - creator % 2, creator)),
              file_counts[creator] + 1);
  });
  expect_all_space_is_usable(0);
}

TEST_F(SpaceTest, SpaceIsUsableAfterTheLastCloseOnASlowNode) {
  using namespace std::chrono_literals;
  start_cluster({.node_count = 2, .lock_server_count = 1, .volume_size = "32M"});
  const FileDescriptor target = open_file(get_mount(0) / "target", O_WRONLY | O_CREAT);
  FileDescriptor filler = open_file(get_mount(1) / "filler", O_WRONLY | O_CREAT);
  ASSERT_EQ(posix_fallocate(filler.get(), 0, kGibibyte), ENOSPC);
  std::filesystem::remove(get_mount(0) / "filler");
  std::this_thread::sleep_for(200ms);
  filler = FileDescriptor();
  pause_process("node-1");
  const std::jthread resumer([this] {
    std::this_thread::sleep_for(700ms);
    signal_process("node-1", SIGCONT);
  });
  EXPECT_EQ(try_write(target, "data"), 0);
}

TEST_F(SpaceTest, ShortageDoesNotWaitForAnUnlinkedFileThatIsStillOpen) {
  using namespace std::chrono_literals;
  start_small_cluster("32M");
  const FileDescriptor target = open_file(get_mount(0) / "target", O_WRONLY | O_CREAT);
  const FileDescriptor filler = open_file(get_mount(1) / "filler", O_WRONLY | O_CREAT);
  std::filesystem::remove(get_mount(0) / "filler");
  ASSERT_EQ(posix_fallocate(filler.get(), 0, kGibibyte), ENOSPC);
  while (try_write(target, generate_data(kBlockBytes, 1)) == 0) {
  }
  EXPECT_TRUE(wait_until([&] {
    const auto start_time = std::chrono::steady_clock::now();
    // The wait for a closed file lasts 150 ms.
    return try_write(target, "data") == ENOSPC &&
           std::chrono::steady_clock::now() - start_time < 150ms;
  }));
}

TEST_F(SpaceTest, UnlinkedFileKeepsItsSpaceUntilAnotherNodeClosesIt) {
  start_small_cluster("256M");
  const uint64_t byte_count = fill_with_data(get_mount(0) / "large");
  FileDescriptor file = open_file(get_mount(1) / "large", O_RDONLY);
  ASSERT_EQ(unlink((get_mount(0) / "large").c_str()), 0);
  EXPECT_LT(fill_with_data(get_mount(0) / "rest"), kMebibyte);
  EXPECT_EQ(read_contents(file).size(), byte_count);
  file = FileDescriptor();
  expect_all_space_is_usable(0);
}

// No shortage asks for these files. The periodic retry would free them too, so the counter tells
// which of the two did.
TEST_F(SpaceTest, LastCloseStartsTheEvictionOfAnUnlinkedFile) {
  start_small_cluster("256M");
  // More than the reservations that statfs omits.
  constexpr uint64_t kFileBytes = 40 * kMebibyte;
  std::vector<FileDescriptor> files(4);
  for (size_t index = 0; index < files.size(); ++index) {
    files[index] = open_file(get_mount(1) / std::to_string(index), O_WRONLY | O_CREAT);
    ASSERT_EQ(posix_fallocate(files[index].get(), 0, kFileBytes), 0);
    ASSERT_EQ(unlink((get_mount(0) / std::to_string(index)).c_str()), 0);
  }
  const auto has_file_count = [&](size_t count) {
    return (initial_free_bytes - std::min(initial_free_bytes, get_free_bytes(get_mount(0)))) /
               kFileBytes ==
           count;
  };
  ASSERT_TRUE(wait_until([&] { return has_file_count(files.size()); }));
  EXPECT_EQ(query_counter("node-1", "fuse.evictions_after_close"), 0);
  while (!files.empty()) {
    files.pop_back();
    ASSERT_TRUE(wait_until([&] { return has_file_count(files.size()); }));
  }
  EXPECT_GT(query_counter("node-1", "fuse.evictions_after_close"), 0);
}

TEST_F(SpaceTest, OrphansAndReservationsOfADeadNodeAreReclaimed) {
  start_small_cluster("256M");
  const FileDescriptor orphan = open_file(get_mount(1) / "orphan", O_WRONLY | O_CREAT);
  ASSERT_EQ(try_write(orphan, generate_data(initial_free_bytes / 3, 1)), 0);
  ASSERT_EQ(unlink((get_mount(1) / "orphan").c_str()), 0);
  ASSERT_EQ(fsync(orphan.get()), 0);
  write_file(get_mount(0) / "referenced", generate_data(initial_free_bytes / 3, 2));
  const FileDescriptor referenced = open_file(get_mount(1) / "referenced", O_RDONLY);
  ASSERT_EQ(unlink((get_mount(0) / "referenced").c_str()), 0);

  kill_processes({"node-1"});
  expect_all_space_is_usable(0);
}

}  // namespace
}  // namespace tandemfs
