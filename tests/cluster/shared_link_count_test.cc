// The kernel decrements the link count of its inode for each name that it removes. At 0 it refuses
// link(2) and reports IN_DELETE_SELF, so an inode with several names must never get there.

#include <fmt/format.h>
#include <sys/inotify.h>
#include <sys/xattr.h>

#include <atomic>
#include <thread>

#include "cluster/hidden_callers.h"
#include "known_bugs/known_bug.h"

namespace tandemfs {
namespace {

namespace fs = std::filesystem;
using testing::AnyOf;

int try_link_file(const Path& source, const Path& target) {
  return get_errno(link(source.c_str(), target.c_str()));
}

int try_link_descriptor(const FileDescriptor& file, const Path& target) {
  const std::string path = fmt::format("/proc/self/fd/{}", file.get());
  return get_errno(linkat(AT_FDCWD, path.c_str(), AT_FDCWD, target.c_str(), AT_SYMLINK_FOLLOW));
}

uint32_t get_cached_link_count(const FileDescriptor& file) {
  struct statx cached{};
  EXPECT_EQ(statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_NLINK, &cached), 0);
  return cached.stx_nlink;
}

// The kernel sends IN_DELETE_SELF within the call that drops the last dentry.
void expect_no_event(const FileDescriptor& watcher) {
  inotify_event event{};
  EXPECT_EQ(get_errno(read(watcher.get(), &event, sizeof(event))), EAGAIN) << event.mask;
}

FileDescriptor watch_deletion(const Path& path) {
  FileDescriptor watcher(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  EXPECT_GE(inotify_add_watch(watcher.get(), path.c_str(), IN_DELETE_SELF), 0);
  return watcher;
}

class SharedLinkCountTest : public ClusterTest {
 protected:
  void SetUp() override { start_cluster({.node_count = 2, .lock_server_count = 1}); }

  // Runs `change` beside reads of the file's ACL, which make the kernel discard LOOKUP replies.
  static void run_beside_acl_reads(const Path& path, const std::function<void()>& change) {
    const FileDescriptor file = open_file(path, O_PATH);
    const FileDescriptor watcher = watch_deletion(path);
    const std::string descriptor_path = fmt::format("/proc/self/fd/{}", file.get());
    std::atomic<bool> is_finished = false;
    run_in_parallel(5, [&](size_t index) {
      if (index == 0) {
        change();
        is_finished = true;
      }
      while (!is_finished) {
        EXPECT_EQ(
            get_errno(getxattr(descriptor_path.c_str(), "system.posix_acl_access", nullptr, 0)),
            ENODATA);
      }
    });
    expect_no_event(watcher);
  }

  // In each round, node 0 removes the second name of a new file, which `linking_mount` has added.
  void check_first_removals(mode_t type, const Path& linking_mount, bool is_rename) const {
    for (uint64_t round = 0; round < select_size(60, 1000) && !HasFailure(); ++round) {
      const std::string name = fmt::format("{}.{}.{}", type, is_rename, round);
      const Path path = local / name;
      ASSERT_EQ(mknod(path.c_str(), type | 0600, 0), 0);
      write_file(local / "other", "");
      run_beside_acl_reads(path, [&] {
        EXPECT_EQ(try_link_file(linking_mount / name, linking_mount / "link"), 0);
        EXPECT_EQ(is_rename ? try_rename(local / "other", local / "link")
                            : get_errno(unlink((local / "link").c_str())),
                  0);
        EXPECT_EQ(try_link_file(path, local / "last"), 0) << name;
      });
      fs::remove(local / "link");
      fs::remove(local / "last");
    }
  }

  // In each round, node 0 removes the only name that it knows of a file with two, while four
  // threads call `access_file` until it returns false.
  void check_removals_of_known_name(
      bool is_rename, const std::function<bool(const FileDescriptor&)>& access_file) const {
    for (uint64_t round = 0; round < select_size(100, 2000) && !HasFailure(); ++round) {
      const std::string name = fmt::format("{}.{}", is_rename, round);
      write_file(local / name, "");
      write_file(local / "other", "");
      const FileDescriptor file = open_file(local / name, O_WRONLY | O_APPEND);
      fs::create_hard_link(remote / name, remote / (name + ".remote"));
      std::atomic<bool> is_finished = false;
      run_in_parallel(5, [&](size_t index) {
        if (index == 0) {
          EXPECT_EQ(is_rename ? try_rename(local / "other", local / name)
                              : get_errno(unlink((local / name).c_str())),
                    0);
          is_finished = true;
        }
        while (!is_finished && access_file(file)) {
        }
      });
      // With fs.protected_hardlinks, the link's permission check corrects the kernel's count.
      EXPECT_NE(get_cached_link_count(file), 0) << name;
      EXPECT_EQ(try_link_descriptor(file, local / (name + ".last")), 0) << name;
    }
  }

  const Path local = get_mount(0);
  const Path remote = get_mount(1);
};

TEST_F(SharedLinkCountTest, FileOutlivesTheRemovalOfALocalLink) {
  check_first_removals(S_IFREG, local, /*is_rename=*/false);
}

TEST_F(SharedLinkCountTest, FileOutlivesARenameOntoALocalLink) {
  check_first_removals(S_IFREG, local, /*is_rename=*/true);
}

TEST_F(SharedLinkCountTest, FileOutlivesTheRemovalOfARemoteLink) {
  check_first_removals(S_IFREG, remote, /*is_rename=*/false);
}

TEST_F(SharedLinkCountTest, FifoAndSocketOutliveTheRemovalOfARemoteLink) {
  check_first_removals(S_IFIFO, remote, /*is_rename=*/false);
  check_first_removals(S_IFSOCK, remote, /*is_rename=*/true);
}

// The node is not shared at the unlink, so its count can be 0 when the next lookup shares it.
TEST_F(SharedLinkCountTest, DeliveredFileThatIsStillOpenCanBeLinked) {
  for (int round = 0; round < 30 && !HasFailure(); ++round) {
    const Path delivered = local / std::to_string(round);
    write_file(local / "temporary", "");
    run_beside_acl_reads(local / "temporary", [&] {
      EXPECT_EQ(try_link_file(local / "temporary", delivered), 0);
      EXPECT_EQ(get_errno(unlink((local / "temporary").c_str())), 0);
      EXPECT_EQ(try_link_file(delivered, delivered.string() + ".copy"), 0);
    });
  }
}

TEST_F(SharedLinkCountTest, FileOutlivesTheRemovalOfItsKnownNameDuringStat) {
  // A later reply would correct the kernel's count.
  const auto read_status = [](const FileDescriptor& file) {
    return get_status(file).st_nlink == 2;
  };
  check_removals_of_known_name(/*is_rename=*/false, read_status);
  check_removals_of_known_name(/*is_rename=*/true, read_status);
}

TEST_F(SharedLinkCountTest, FileOutlivesTheRemovalOfItsKnownNameDuringWrites) {
  const auto write_byte = [](const FileDescriptor& file) {
    EXPECT_EQ(write(file.get(), "x", 1), 1);
    return true;
  };
  check_removals_of_known_name(/*is_rename=*/false, write_byte);
  check_removals_of_known_name(/*is_rename=*/true, write_byte);
}

TEST_F(SharedLinkCountTest, FileOutlivesTheRemovalOfItsKnownNameDuringAclReads) {
  const auto read_acl = [](const FileDescriptor& file) {
    return fgetxattr(file.get(), "system.posix_acl_access", nullptr, 0) < 0;
  };
  check_removals_of_known_name(/*is_rename=*/false, read_acl);
  check_removals_of_known_name(/*is_rename=*/true, read_acl);
}

TEST_F(SharedLinkCountTest, WatchSurvivesTheRemovalOfTheKnownNameDuringAclReads) {
  for (uint64_t round = 0; round < select_size(60, 1000) && !HasFailure(); ++round) {
    const std::string name = std::to_string(round);
    write_file(local / name, "");
    const FileDescriptor watcher = watch_deletion(local / name);
    run_beside_acl_reads(local / name, [&] {
      fs::create_hard_link(remote / name, remote / (name + ".remote"));
      EXPECT_EQ(get_errno(unlink((local / name).c_str())), 0);
    });
    expect_no_event(watcher);
  }
}

// The kernel decrements the count of the inode that it has looked up, whichever loses its name.
TEST_F(SharedLinkCountTest, WatchSurvivesAnUnlinkThatRacesWithAnExchange) {
  for (uint64_t round = 0; round < select_size(200, 3000) && !HasFailure(); ++round) {
    const std::string name = std::to_string(round);
    write_file(local / name, "watched");
    write_file(remote / "other", "other");
    const FileDescriptor watcher = watch_deletion(local / name);
    int exchange_error = 0;
    run_in_parallel(2, [&](size_t index) {
      if (index == 0) {
        exchange_error = get_errno(renameat2(AT_FDCWD, (remote / "other").c_str(), AT_FDCWD,
                                             (remote / name).c_str(), RENAME_EXCHANGE));
      } else {
        std::this_thread::sleep_for(std::chrono::microseconds(round % 40 * 25));
        EXPECT_EQ(get_errno(unlink((local / name).c_str())), 0);
      }
    });
    if (exchange_error == 0) {
      EXPECT_EQ(read_file(remote / "other"), "watched");
      expect_no_event(watcher);
    }
    fs::remove(remote / "other");
  }
}

TEST_F(SharedLinkCountTest, DeliveryByLinkAndUnlinkNeedsNoHelperThread) {
  const auto deliver = [&](const std::string& name) {
    write_file(local / "temporary", "body");
    ASSERT_EQ(try_link_file(local / "temporary", local / name), 0);
    ASSERT_EQ(get_errno(unlink((local / "temporary").c_str())), 0);
  };
  deliver("first");
  const uint64_t attempt_count = query_counter("node-0", "fuse.permission_update_attempts");
  for (int index = 0; index < 50; ++index) {
    deliver(std::to_string(index));
  }
  EXPECT_EQ(query_counter("node-0", "fuse.permission_update_attempts"), attempt_count);
}

TEST_F(SharedLinkCountTest, StatxWithoutSyncShowsTheRealLinkCount) {
  write_file(local / "file", "");
  const FileDescriptor file = open_file(local / "file", O_PATH);
  fs::create_hard_link(local / "file", local / "link");
  ASSERT_EQ(get_status(local / "link").st_nlink, 2);
  EXPECT_KNOWN_BUG(731, get_cached_link_count(file) == 2);
}

TEST_F(SharedLinkCountTest, RestartKeepsTheRaisedLinkCount) {
  write_file(local / "file", "");
  const FileDescriptor file = open_file(local / "file", O_PATH);
  fs::create_hard_link(local / "file", local / "link");
  get_status(local / "link");
  crash_node_process("node-0");
  EXPECT_EQ(get_status(file).st_nlink, 2);
  EXPECT_EQ(get_cached_link_count(file), 65000);
}

// Each thread has two names of its own, so only the calls on "common" can fail.
TEST_F(SharedLinkCountTest, ThreadsOfTwoNodesChangeTheNamesOfOneFile) {
  for (uint64_t round = 0; round < select_size(15, 400) && !HasFailure(); ++round) {
    const std::string directory = std::to_string(round);
    fs::create_directory(local / directory);
    write_file(local / directory / "file", "");
    run_beside_acl_reads(local / directory / "file", [&] {
      run_in_parallel(6, [&](size_t index) {
        const Path base = (index % 2 == 0 ? local : remote) / directory;
        const Path first = base / fmt::format("first-{}", index);
        const Path second = base / fmt::format("second-{}", index);
        for (int count = 0; count < 3; ++count) {
          ASSERT_EQ(try_link_file(base / "file", first), 0);
          ASSERT_EQ(try_rename(first, second), 0);
          ASSERT_GE(get_status(second).st_nlink, 2);
          ASSERT_THAT(try_link_file(second, base / "common"), AnyOf(0, EEXIST));
          ASSERT_EQ(try_open(second, O_WRONLY | O_TRUNC), 0);
          ASSERT_THAT(get_errno(unlink((base / "common").c_str())), AnyOf(0, ENOENT));
          ASSERT_EQ(get_errno(unlink(second.c_str())), 0);
        }
      });
    });
    EXPECT_EQ(get_status(local / directory / "file").st_nlink, 1);
  }
}

}  // namespace
}  // namespace tandemfs
