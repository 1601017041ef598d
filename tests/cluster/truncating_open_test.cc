#include <sys/prctl.h>
#include <sys/syscall.h>

#include <barrier>

#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

class TruncatingOpenTest : public ClusterTest {
 protected:
  // Repeats `open_name` in one new thread for 5 s, while node 1 links and unlinks that name. The
  // linked file gets its content again if `may_truncate` is set, and must keep it otherwise.
  void race_with_links(bool may_truncate, const std::function<void(const Path&)>& open_name) {
    start_cluster({.node_count = 2, .lock_server_count = 1});
    const Path file = get_mount(1) / "file";
    write_file(file, "data");
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(5);
    run_in_parallel(2, [&](size_t node) {
      const Path path = get_mount(node) / "link";
      while (std::chrono::steady_clock::now() < deadline && !HasFailure()) {
        if (node == 0) {
          open_name(path);
          continue;
        }
        EXPECT_THAT(get_errno(link(file.c_str(), path.c_str())), testing::AnyOf(0, EEXIST));
        std::filesystem::remove(path);
        if (get_status(file).st_size == 0) {
          EXPECT_TRUE(may_truncate);
          write_file(file, "data");
        }
      }
    });
  }
};

// The kernel refuses this truncation only after OPEN has succeeded.
TEST_F(TruncatingOpenTest, FailedOpenOfARunningProgramKeepsItsContent) {
  start_cluster({.node_count = 1});
  const Path program = get_mount(0) / "cat";
  write_file(program, read_file("/bin/cat"));
  ASSERT_EQ(chmod(program.c_str(), 0755), 0);
  Subprocess process({program});
  EXPECT_EQ(try_open(program, O_RDONLY | O_TRUNC), ETXTBSY);
  EXPECT_TRUE(read_file(program) == read_file("/bin/cat"));
  EXPECT_EQ(process.wait_for_exit().exit_code, 0);
}

// After a successful CREATE, the kernel neither checks nor performs a truncation.
TEST_F(TruncatingOpenTest, RacingCreationTruncatesNothingThatLandlockProtects) {
  constexpr uint64_t kTruncateAccess = 1 << 14;  // LANDLOCK_ACCESS_FS_TRUNCATE of Linux 6.2.
  const FileDescriptor ruleset(static_cast<int>(
      syscall(SYS_landlock_create_ruleset, &kTruncateAccess, sizeof(kTruncateAccess), 0)));
  if (!ruleset) {
    GTEST_SKIP() << "Landlock cannot restrict truncation";
  }
  bool is_restricted = false;
  race_with_links(/*may_truncate=*/false, [&](const Path& path) {
    if (!std::exchange(is_restricted, true)) {
      EXPECT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
      EXPECT_EQ(syscall(SYS_landlock_restrict_self, ruleset.get(), 0), 0);
    }
    EXPECT_THAT(try_open(path, O_WRONLY | O_CREAT | O_TRUNC), testing::AnyOf(0, EACCES));
  });
}

TEST_F(TruncatingOpenTest, RacingCreationIsRestartedOnlyOnce) {
  race_with_links(/*may_truncate=*/true, [](const Path& path) {
    EXPECT_EQ(try_open(path, O_WRONLY | O_CREAT | O_TRUNC), 0);
  });
}

// A round's first open can be restarted, and then fail at "top" without another request. Its second
// open has the same registers.
TEST_F(TruncatingOpenTest, OpenTruncatesNoFileThatWasRenamedBeforeTheCall) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "changing the user ID requires root";
  }
  constexpr int kRoundCount = 400;
  start_cluster({.node_count = 2, .lock_server_count = 1});
  const Path top = get_mount(1) / "top";
  const Path directory = top / "directory";
  std::filesystem::create_directories(directory);
  ASSERT_EQ(chmod(directory.c_str(), 0777), 0);
  Path path = get_mount(0) / "top";
  for (int count = 0; count < 20; ++count) {
    path /= ".";  // One more permission check of "top".
  }
  path /= "directory/name";
  std::barrier step(2);
  const auto open_name = [&] {
    for (int count = 0; count < 2 * kRoundCount; ++count) {
      step.arrive_and_wait();
      const FileDescriptor file(static_cast<int>(
          syscall(SYS_openat, AT_FDCWD, path.c_str(), O_WRONLY | O_CREAT | O_TRUNC, 0644, 0L, 0L)));
      EXPECT_THAT(file ? 0 : errno, testing::AnyOf(0, count % 2 == 0 ? EACCES : 0));
      step.arrive_and_wait();
    }
  };
  const auto publish_files = [&] {
    for (int round = 0; round < kRoundCount; ++round) {
      write_file(directory / "temporary", "data");
      EXPECT_EQ(chmod((directory / "temporary").c_str(), 0666), 0);
      step.arrive_and_wait();
      std::this_thread::sleep_for(std::chrono::microseconds(round % 40 * 50));
      std::filesystem::rename(directory / "temporary", directory / "name");
      EXPECT_EQ(chmod(top.c_str(), 0700), 0);
      step.arrive_and_wait();
      write_file(directory / "name", "data");
      std::filesystem::rename(directory / "name", directory / "published");
      EXPECT_EQ(chmod(top.c_str(), 0755), 0);
      step.arrive_and_wait();
      step.arrive_and_wait();
      EXPECT_EQ(read_file(directory / "published"), "data");
      EXPECT_TRUE(std::filesystem::remove(directory / "name"));
    }
  };
  run_in_parallel(2, [&](size_t node) {
    if (node == 0) {
      run_as_user({5001, 6001}, open_name);
    } else {
      publish_files();
    }
  });
}

}  // namespace
}  // namespace tandemfs
