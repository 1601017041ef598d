// A call that removes a directory's name, while other nodes move directories to and from that name.

#include <future>
#include <list>

#include "cluster/blocked_write.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using std::filesystem::create_directories;

// Runs a function on its own thread.
class BackgroundThread {
 public:
  explicit BackgroundThread(const std::function<int()>& function)
      : result_(std::async(std::launch::async, [this, function] {
          thread_id_ = gettid();
          const int result = function();
          has_returned_ = true;
          return result;
        })) {}

  // The wait for a request is interruptible, and that for a kernel lock is not.
  bool wait_until_blocked_or_returned() const {
    return wait_until([&] {
      const FileDescriptor file(
          open((Path("/proc") / std::to_string(thread_id_) / "stat").c_str(), O_RDONLY));
      std::array<char, 128> text{};
      return has_returned_ || (read(file.get(), text.data(), text.size() - 1) > 0 &&
                               std::string_view(text.data()).find(") D ") != std::string::npos);
    });
  }

  int wait_for_result() { return result_.get(); }

 private:
  std::atomic<pid_t> thread_id_ = 0;
  std::atomic<bool> has_returned_ = false;
  std::future<int> result_;
};

// Holds the kernel's lock of `directory`, or is queued for it, until it is destroyed.
class DirectoryLock {
 public:
  DirectoryLock(const Path& directory, const Path& file_path)
      : file_(open_file(file_path, O_WRONLY)), write_(std::in_place, file_), linker_([=] {
          return link(file_path.c_str(), (directory / file_path.filename()).c_str());
        }) {
    EXPECT_TRUE(linker_.wait_until_blocked_or_returned());
  }
  DirectoryLock(const DirectoryLock&) = delete;
  DirectoryLock& operator=(const DirectoryLock&) = delete;
  ~DirectoryLock() { write_.reset(); }

 private:
  FileDescriptor file_;
  std::optional<BlockedWrite> write_;
  BackgroundThread linker_;
};

class RacedRemovalTest : public ClusterTest {
 protected:
  // Renames `base`/a/source onto `base`/b/target on node 0. After each of the call's two lookups of
  // the target, another node exchanges that with an empty directory. Returns the call's errno.
  int rename_onto_exchanged_directory(const Path& base) {
    const Path local = get_mount(0) / base;
    const Path observer = get_mount(3) / base;
    for (const char* const path : {"a/source", "b/target", "c/1", "c/2"}) {
      create_directories(observer / path);
    }
    write_file(observer / "first", "");
    write_file(observer / "second", "");
    std::list<BackgroundThread> exchangers;
    const auto exchange_target = [&](size_t node) {
      const Path other = base / "c" / std::to_string(node);
      const ino_t inode_number = get_status(get_mount(3) / other).st_ino;
      exchangers.emplace_back([=, mount = get_mount(node)] {
        return try_rename(mount / other, mount / base / "b/target", RENAME_EXCHANGE);
      });
      EXPECT_TRUE(
          wait_until([&] { return get_status(observer / "b/target").st_ino == inode_number; }));
    };

    // The kernel locks the source after its lookups, and before it sends RENAME.
    std::optional<DirectoryLock> first_lock(std::in_place, local / "a/source", local / "first");
    BackgroundThread renamer([&] { return try_rename(local / "a/source", local / "b/target"); });
    EXPECT_TRUE(renamer.wait_until_blocked_or_returned());
    std::optional<DirectoryLock> second_lock(std::in_place, local / "a/source", local / "second");
    exchange_target(1);
    first_lock.reset();
    std::this_thread::sleep_for(200ms);
    EXPECT_TRUE(renamer.wait_until_blocked_or_returned());
    auto opened = std::async(std::launch::async, open_file, local / "b/target", O_DIRECTORY, 0);
    opened.wait_for(200ms);
    exchange_target(2);
    second_lock.reset();
    const int error = renamer.wait_for_result();
    for (BackgroundThread& exchanger : exchangers) {
      EXPECT_EQ(exchanger.wait_for_result(), 0);
    }
    EXPECT_EQ(get_errno(mkdirat(opened.get().get(), "child", 0755)), 0);
    return error;
  }
};

// The first exchange uses the call's only restart. Success after the second would make the kernel
// treat the moved directory as removed.
TEST_F(RacedRemovalTest, SecondMoveOfTheTargetGivesEbusyAndChangesNothing) {
  if (!BlockedWrite::is_permitted()) {
    GTEST_SKIP() << "userfaultfd is not permitted";
  }
  start_cluster({.node_count = 4, .lock_server_count = 1});
  // A round in which the restarted call takes the source's lock first meets only one exchange.
  for (int round = 0; round < 20 && !HasFailure(); ++round) {
    const Path base = std::to_string(round);
    if (const int error = rename_onto_exchanged_directory(base); error != 0) {
      ASSERT_EQ(error, EBUSY);
      const Path local = get_mount(0) / base;
      EXPECT_THAT(list_names(local / "a/source"), testing::ElementsAre("first", "second"));
      EXPECT_THAT(list_names(local / "c"), testing::ElementsAre("1", "2"));
      EXPECT_EQ(try_rename(local / "a/source", local / "b/target"), 0);
      return;
    }
  }
  ADD_FAILURE() << "no rename has given EBUSY";
}

}  // namespace
}  // namespace tandemfs
