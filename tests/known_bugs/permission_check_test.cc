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
