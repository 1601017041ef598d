#include <sys/prctl.h>
#include <sys/syscall.h>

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

}  // namespace
}  // namespace tandemfs
