// A pass over a large directory begins at its first readdir(3), and not at opendir(3).

#include <dirent.h>
#include <fmt/format.h>

#include "cluster/kernel_directory_lock.h"
#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

namespace fs = std::filesystem;
using Stream = std::unique_ptr<DIR, int (*)(DIR*)>;

// With names of 250 bytes, the directory then has index pages.
constexpr size_t kFileCount = 4500;

std::set<std::string> read_names(const Stream& stream) {
  std::set<std::string> names;
  while (const dirent* const entry = readdir(stream.get())) {  // NOLINT(concurrency-mt-unsafe)
    EXPECT_TRUE(names.insert(entry->d_name).second) << entry->d_name;
  }
  return names;
}

class LargeListingTest : public FaultFixture {
 protected:
  // Node 1 has the locks of the buckets.
  void create_large_directory() {
    start_cluster({.node_count = 2, .lock_server_count = 1});
    const Path path = get_mount(1) / "large";
    fs::create_directory(path);
    std::vector<std::jthread> threads;
    constexpr size_t kThreadCount = 10;
    threads.reserve(kThreadCount);
    for (size_t first_index = 0; first_index < kThreadCount; ++first_index) {
      threads.emplace_back([=] {
        for (size_t index = first_index; index < kFileCount; index += kThreadCount) {
          EXPECT_EQ(try_open(path / fmt::format("{:0250}", index), O_WRONLY | O_CREAT | O_EXCL), 0);
        }
      });
    }
  }

  Stream open_stream() const { return {opendir((get_mount(0) / "large").c_str()), closedir}; }
};

TEST_F(LargeListingTest, FirstReadShowsEachChangeAfterOpendirOfAQuietDirectory) {
  create_large_directory();
  EXPECT_EQ(read_names(open_stream()).size(), kFileCount + 2);
  const Stream stream = open_stream();
  write_file(get_mount(1) / "large/late", "");
  const std::set<std::string> names = read_names(stream);
  EXPECT_TRUE(names.contains("late"));
  EXPECT_EQ(names.size(), kFileCount + 3);
}

// Dovecot records the time of such an fstat, and lists again only once that has changed.
TEST_F(LargeListingTest, ListingOfABusyDirectoryHasEachFileFromBeforeAnFstat) {
  create_large_directory();
  std::atomic<size_t> delivered_count = 0;
  const std::jthread writer([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ++delivered_count) {
      write_file(get_mount(1) / "large" / std::to_string(delivered_count), "");
    }
  });
  for (int round = 0; round < 20; ++round) {
    const Stream stream = open_stream();
    const size_t min_count = delivered_count;
    struct stat status{};
    ASSERT_EQ(fstat(dirfd(stream.get()), &status), 0);
    const std::set<std::string> names = read_names(stream);
    for (size_t index = 0; index < min_count; ++index) {
      ASSERT_TRUE(names.contains(std::to_string(index))) << index << " of " << min_count;
    }
  }
}

// Bug 300. The kernel sends no request for rewinddir(3).
TEST_F(LargeListingTest, RewoundListingOfABusyDirectoryShowsARenameAfterOpendir) {
  create_large_directory();
  const Path path = get_mount(1) / "large";
  const auto get_token_name = [](int round) { return fmt::format("token-{}", round); };
  write_file(path / get_token_name(0), "");
  const std::jthread writer([&](const std::stop_token& stop) {
    for (size_t index = 0; !stop.stop_requested(); ++index) {
      write_file(path / std::to_string(index), "");
    }
  });
  for (int round = 0; round < 20; ++round) {
    const Stream stream = open_stream();
    fs::rename(path / get_token_name(round), path / get_token_name(round + 1));
    rewinddir(stream.get());
    const std::set<std::string> names = read_names(stream);
    EXPECT_FALSE(names.contains(get_token_name(round))) << round;
    EXPECT_TRUE(names.contains(get_token_name(round + 1))) << round;
  }
}

// The paused lock server keeps each scan from ending.
TEST_F(LargeListingTest, RenameIntoAScannedDirectoryBlocksNoOtherRename) {
  create_large_directory();
  const Path mount = get_mount(0);
  for (const char* name : {"source", "tmp", "new"}) {
    fs::create_directory(mount / name);
  }
  for (const char* name : {"source/first", "source/second", "tmp/file"}) {
    write_file(mount / name, "");
  }
  const auto start_blocked_scan = [&] {
    const auto is_open = std::make_shared<std::atomic<bool>>();
    std::promise<void> pause_signal;
    BackgroundCall scan = start_call([=, this, paused = pause_signal.get_future().share()] {
      const Stream stream = open_stream();
      *is_open = true;
      paused.wait();
      return read_names(stream).size() >= kFileCount ? 0 : ENOENT;
    });
    EXPECT_TRUE(wait_until([&] { return is_open->load(); }));
    pause_process("lock-0");
    pause_signal.set_value();
    EXPECT_TRUE(wait_for_thread('S', "fuse_readdir"));
    EXPECT_EQ(wait_for_result(scan, 50ms), kStillBlocked);
    return scan;
  };
  // The first scan has only an estimate of its duration.
  for (const std::string name : {"first", "second"}) {
    fs::rename(mount / "tmp/file", mount / "large/file");
    fs::rename(mount / "large/file", mount / "new/file");

    const BackgroundCall scan = start_blocked_scan();
    const BackgroundCall delayed_rename =
        start_call([=] { return try_rename(mount / "source" / name, mount / "large" / name); });
    EXPECT_EQ(wait_for_result(delayed_rename, 100ms), kStillBlocked);
    const BackgroundCall other_rename =
        start_call([=] { return try_rename(mount / "new/file", mount / "tmp/file"); });
    EXPECT_EQ(wait_for_result(other_rename), 0) << name;
    signal_process("lock-0", SIGCONT);
    EXPECT_EQ(wait_for_result(scan, 60s), 0);
    EXPECT_EQ(wait_for_result(delayed_rename, 60s), 0);
    EXPECT_EQ(wait_for_result(other_rename, 60s), 0);
  }
}

}  // namespace
}  // namespace tandemfs
