// The kernel's permission checks, which send GETATTR.

#include <sys/xattr.h>

#include <atomic>
#include <thread>

#include "cluster/hidden_callers.h"
#include "known_bugs/known_bug.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using std::chrono::steady_clock;

class PermissionCheckTest : public ClusterTest {
 protected:
  void SetUp() override {
    if (geteuid() != 0) {
      GTEST_SKIP() << "switching users requires root";
    }
    start_cluster({.node_count = 2, .lock_server_count = 1});
  }

  static std::jthread repeat_as_other_user(const std::function<void()>& call) {
    return std::jthread([call](const std::stop_token& stop) {
      run_as_user({1000, 1000, {}}, [&] {
        while (!stop.stop_requested() && !HasFailure()) {
          call();
        }
      });
    });
  }
};

TEST_F(PermissionCheckTest, ConcurrentChecksUseTheNewMode) {
  const Path remote_path = get_mount(1) / "file";
  const FileDescriptor file = open_file(get_mount(0) / "file", O_CREAT | O_RDONLY);
  std::atomic<int> step = 1;  // Odd during chmod, and a multiple of 4 while access is denied.
  std::atomic<int> wrong_result_count = 0;
  const auto check_access = [&] {
    const int first_step = step;
    const int error = get_errno(faccessat(file.get(), "", R_OK, AT_EMPTY_PATH | AT_EACCESS));
    ASSERT_THAT(error, testing::AnyOf(0, EACCES));
    if (first_step == step && first_step % 2 == 0 && (error == EACCES) != (first_step % 4 == 0)) {
      ++wrong_result_count;
    }
  };
  std::array<std::jthread, 8> checkers;
  for (std::jthread& checker : checkers) {
    checker = repeat_as_other_user(check_access);
  }
  for (; step < 1200 && wrong_result_count == 0; ++step) {
    ASSERT_EQ(chmod(remote_path.c_str(), step % 4 == 1 ? 0755 : 0750), 0);
    ++step;
    for (int count = 0; count < 3; ++count) {
      ASSERT_EQ(utimensat(AT_FDCWD, remote_path.c_str(), nullptr, 0), 0);
    }
  }
  EXPECT_INTERMITTENT_BUG(110, wrong_result_count == 0);
}

TEST_F(PermissionCheckTest, ChangeOfTimesByAnotherUserDoesNotStallAppends) {
  write_file(get_mount(0) / "log", "");
  const FileDescriptor appended_file = open_file(get_mount(0) / "log", O_WRONLY | O_APPEND);
  ASSERT_EQ(fchmod(appended_file.get(), 0666), 0);
  const FileDescriptor remote_file = open_file(get_mount(1) / "log", O_RDONLY);
  const std::jthread time_changer = repeat_as_other_user([&] {
    ASSERT_EQ(get_errno(futimens(remote_file.get(), nullptr)), 0);
    std::this_thread::sleep_for(3ms);
  });
  bool has_stalled = false;
  for (int count = 0; count < 400 && !has_stalled; ++count) {
    const auto start_time = steady_clock::now();
    ASSERT_EQ(write(appended_file.get(), "line\n", 5), 5);
    has_stalled = steady_clock::now() - start_time >= 900ms;
  }
  EXPECT_INTERMITTENT_BUG(111, !has_stalled);
}

}  // namespace
}  // namespace tandemfs
