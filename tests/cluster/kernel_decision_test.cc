// Results that the kernel would derive from its own dentries, pages and sizes, without a request.

#include <sys/mman.h>
#include <sys/sendfile.h>

#include <barrier>
#include <csignal>
#include <future>
#include <random>
#include <thread>

#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

using std::filesystem::create_directories;
using testing::AnyOf;
using testing::ElementsAre;

class KernelDecisionTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 3});
    local = get_mount(0);
    remote = get_mount(1);
  }

  // Renames "from/source" to "to/`target_name`" and returns the errno. Between the kernel's two
  // lookups, the source is removed and then the target is created.
  int rename_across_remote_changes(const Path& target_name, mode_t source_type, mode_t target_type,
                                   unsigned flags) {
    const auto create = [](const Path& path, mode_t type) {
      EXPECT_EQ(type == S_IFDIR ? mkdir(path.c_str(), 0755) : mknod(path.c_str(), type, 0), 0);
    };
    const Path base = std::to_string(next_directory_number_++);
    const Path source = base / "from/source";
    const Path target = base / "to" / target_name;
    create_directories(remote / base / "from");
    create_directories(remote / base / "to");
    create(remote / source, source_type);
    get_status(local / base / "to");
    // The target's lookup waits for the lock that node 2 holds, and runs again after the rejoin.
    write_file(get_mount(2) / base / "to/other", "");
    pause_process("node-2");
    auto result = std::async(std::launch::async,
                             [&] { return try_rename(local / source, local / target, flags); });
    EXPECT_EQ(result.wait_for(std::chrono::milliseconds(200)), std::future_status::timeout);
    EXPECT_EQ(get_errno(remove((remote / source).c_str())), 0);
    pause_process("node-0");
    signal_process("node-2", SIGCONT);
    EXPECT_TRUE(wait_until_node_is_absent(0));
    create(remote / target, target_type);
    signal_process("node-0", SIGCONT);
    return result.get();
  }

  static std::string send_file(const FileDescriptor& file) {
    const FileDescriptor copy(memfd_create("copy", MFD_CLOEXEC));
    off_t offset = 0;
    EXPECT_GE(sendfile(copy.get(), file.get(), &offset, 16 * kMebibyte), 0);
    return read_contents(copy);
  }

  const uint64_t round_count = select_size(500, 10000);
  Path local;
  Path remote;

 private:
  int next_directory_number_ = 0;
};

TEST_F(KernelDecisionTest, DirectoryMovesIntoAndOutOfAFormerDescendant) {
  create_directories(local / "outer/inner/child");
  create_directories(local / "replaced/inner/child");
  const FileDescriptor first = open_file(local / "outer/inner", O_DIRECTORY);
  const FileDescriptor second = open_file(local / "replaced/inner", O_DIRECTORY);
  const auto move_inward = [&] {
    return get_errno(renameat(AT_FDCWD, (local / "outer").c_str(), first.get(), "child/outer"));
  };
  const auto move_outward = [&] {
    return get_errno(renameat(second.get(), "child", AT_FDCWD, (local / "replaced").c_str()));
  };
  EXPECT_EQ(move_inward(), EINVAL);
  EXPECT_EQ(move_outward(), ENOTEMPTY);
  EXPECT_EQ(query_counter("node-0", "fuse.renewed_directories"), 0);

  ASSERT_EQ(try_rename(remote / "outer/inner", remote / "first"), 0);
  ASSERT_EQ(try_rename(remote / "replaced/inner", remote / "second"), 0);
  EXPECT_EQ(move_inward(), 0);
  EXPECT_EQ(move_outward(), 0);
  EXPECT_THAT(list_names(local / "first/child"), ElementsAre("outer"));
  EXPECT_THAT(list_names(local), ElementsAre("first", "replaced", "second"));
}

// "d" is never inside "a", because "c" leaves "a" before "d" enters "c".
TEST_F(KernelDecisionTest, ConcurrentDirectoryMovesGiveNoSpuriousError) {
  std::mt19937 random(1);
  for (uint64_t round = 0; round < round_count; ++round) {
    const Path base = local / std::to_string(round);
    create_directories(base / "a/c/e");
    create_directories(base / "b/d");
    const FileDescriptor moved = open_file(base / "a/c", O_DIRECTORY);
    ASSERT_EQ(try_rename(remote / base.filename() / "a/c", remote / base.filename() / "b/c"), 0);
    const std::chrono::microseconds delay(random() % 500);
    std::barrier start(2);
    int results[2] = {};
    run_in_parallel(2, [&](size_t index) {
      start.arrive_and_wait();
      if (index == 0) {
        results[0] = get_errno(renameat(AT_FDCWD, (base / "b/d").c_str(), moved.get(), "e/d"));
      } else {
        std::this_thread::sleep_for(delay);
        results[1] = try_rename(base / "a", base / "b/d/a");
      }
    });
    ASSERT_THAT(results, ElementsAre(0, AnyOf(0, ENOENT))) << "round " << round;
  }
}

TEST_F(KernelDecisionTest, RenameNeverFailsOnATargetThatAppearedAfterItsSourceVanished) {
  EXPECT_EQ(rename_across_remote_changes("target", S_IFREG, S_IFREG, RENAME_NOREPLACE), ENOENT);
  EXPECT_EQ(rename_across_remote_changes("source", S_IFREG, S_IFDIR, 0), ENOENT);
  EXPECT_EQ(rename_across_remote_changes("target", S_IFDIR, S_IFREG, 0), ENOENT);
}

TEST_F(KernelDecisionTest, PlainDeliveryInspectsNoSystemCall) {
  create_directories(local / "mail/tmp");
  create_directories(local / "mail/new");
  run_in_parallel(4, [&](size_t thread) {
    const Path directory = get_mount(thread % 2) / "mail";
    for (uint64_t round = 0; round < round_count; ++round) {
      const std::string name = std::to_string(thread) + "." + std::to_string(round);
      write_file(directory / "tmp" / name, name);
      ASSERT_EQ(try_rename(directory / "tmp" / name, directory / "new" / name), 0);
    }
  });
  EXPECT_EQ(query_counter("node-0", "fuse.inspected_system_calls"), 0);
}

TEST_F(KernelDecisionTest, SendfileSeesRemoteGrowthWithoutAnotherCall) {
  const std::string data = generate_data(5 * kMebibyte, 1);
  write_file(remote / "file", data.substr(0, 100));
  const FileDescriptor file = open_file(local / "file", O_RDONLY);
  EXPECT_EQ(send_file(file).size(), 100);
  write_range(open_file(remote / "file", O_WRONLY), 100, data.substr(100));
  EXPECT_TRUE(wait_until([&] { return send_file(file) == data; }, std::chrono::seconds(20)));
}

TEST_F(KernelDecisionTest, SendfileOnAPausedNodeServesNoStalePage) {
  write_file(remote / "file", "old");
  const FileDescriptor file = open_file(local / "file", O_RDONLY);
  // The second round follows the first poll, which drops the pages whatever has changed.
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(send_file(file), "old");
    std::this_thread::sleep_for(std::chrono::milliseconds(500));
  }
  pause_process("node-0");
  write_range(open_file(remote / "file", O_WRONLY), 0, "new");
  auto result = std::async(std::launch::async, [&] { return send_file(file); });
  EXPECT_EQ(result.wait_for(std::chrono::milliseconds(300)), std::future_status::timeout);
  signal_process("node-0", SIGCONT);
  EXPECT_EQ(result.get(), "new");
}

}  // namespace
}  // namespace tandemfs
