// A call that removes a directory's name, while other nodes move directories to and from that name.

#include <future>

#include "cluster/kernel_directory_lock.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using std::filesystem::create_directories;

class RacedRemovalTest : public ClusterTest {
 protected:
  // Renames `base`/a/source onto `base`/b/target on node 0. After each of the call's two lookups of
  // the target, another node exchanges that with an empty directory. Calls `after_restart` before
  // the second exchange.
  // Returns whether that exchange came between the restarted call's lookups and its RENAME.
  bool rename_onto_exchanged_directory(const Path& base,
                                       const std::function<void()>& after_restart) {
    const Path local = get_mount(0) / base;
    const Path observer = get_mount(3) / base;
    for (const char* const path : {"a/source", "b/target", "c/1", "c/2"}) {
      create_directories(observer / path);
    }
    std::vector<FileDescriptor> directories;
    for (const char* const path : {"a/source", "b/target", "c/1", "c/2"}) {
      directories.push_back(open_file(local / path, O_PATH));
    }
    std::vector<std::future<int>> exchangers;
    const auto exchange_target = [&](size_t node) {
      const Path other = base / "c" / std::to_string(node);
      const ino_t inode_number = get_status(get_mount(3) / other).st_ino;
      exchangers.push_back(std::async(std::launch::async, try_rename, get_mount(node) / other,
                                      get_mount(node) / base / "b/target", RENAME_EXCHANGE));
      EXPECT_TRUE(
          wait_until([&] { return get_status(observer / "b/target").st_ino == inode_number; }));
    };

    // The kernel locks the source after its lookups, and before it sends RENAME.
    auto lock = std::make_unique<KernelDirectoryLock>(local / "a/source");
    auto rename =
        std::async(std::launch::async, try_rename, local / "a/source", local / "b/target", 0);
    EXPECT_TRUE(wait_for_thread('D', "rename"));
    auto queued_lock = std::async(std::launch::async, [&] {
      return std::make_unique<KernelDirectoryLock>(local / "a/source");
    });
    EXPECT_TRUE(wait_for_thread('D', "getdents"));
    exchange_target(1);
    lock.reset();
    lock = queued_lock.get();
    const bool has_second_lookups =
        rename.wait_for(200ms) == std::future_status::timeout && wait_for_thread('D', "vfs_rename");
    auto opened = std::async(std::launch::async, open_file, local / "b/target", O_DIRECTORY, 0);
    opened.wait_for(200ms);
    after_restart();
    exchange_target(2);
    lock.reset();
    EXPECT_EQ(rename.get(), 0);
    for (std::future<int>& exchanger : exchangers) {
      EXPECT_EQ(exchanger.get(), 0);
    }
    EXPECT_EQ(get_errno(mkdirat(opened.get().get(), "child", 0755)), 0);
    EXPECT_THAT(list_names(local / "a"), testing::IsEmpty());
    // The rename has removed exactly one directory, and the others are usable.
    const auto is_usable = [](const FileDescriptor& directory) {
      return mkdirat(directory.get(), "other", 0755) == 0;
    };
    EXPECT_EQ(std::ranges::count_if(directories, is_usable), 3);
    return has_second_lookups && get_status(directories.back()).st_nlink == 0;
  }

  // In a round in which the restarted call is too early, it meets only one exchange.
  void run_rounds(const std::function<void()>& after_restart) {
    start_cluster({.node_count = 4, .lock_server_count = 1});
    int race_count = 0;
    for (int round = 0; round < 20 && race_count < 3 && !HasFailure(); ++round) {
      race_count += rename_onto_exchanged_directory(std::to_string(round), after_restart) ? 1 : 0;
    }
    EXPECT_GT(race_count, 0) << "no rename has met the second exchange";
  }
};

// The first exchange uses the call's only restart. The kernel must not treat the directory that the
// second one moves as removed.
TEST_F(RacedRemovalTest, RenameSucceedsAfterASecondMoveOfItsTarget) {
  run_rounds([] {});
}

TEST_F(RacedRemovalTest, RenameSucceedsAfterACrashAndASecondMoveOfItsTarget) {
  run_rounds([&] { crash_node_process("node-0"); });
}

}  // namespace
}  // namespace tandemfs
