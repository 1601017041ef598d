// The kernel's permission checks, which send GETATTR.

#include <sys/xattr.h>

#include <atomic>
#include <thread>

#include "cluster/hidden_callers.h"
#include "known_bugs/known_bug.h"

namespace tandemfs {
namespace {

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

TEST_F(PermissionCheckTest, UsesTheNewModeWhileTheAclIsBeingRead) {
  const Path remote_path = get_mount(1) / "directory";
  std::filesystem::create_directory(remote_path);
  const FileDescriptor directory = open_file(get_mount(0) / "directory", O_DIRECTORY);
  std::atomic<int> step = 1;  // Odd during chmod, and a multiple of 4 while access is denied.
  std::atomic<int> wrong_result_count = 0;
  const auto check_access = [&] {
    const int first_step = step;
    const int error = get_errno(faccessat(directory.get(), "", R_OK, AT_EMPTY_PATH | AT_EACCESS));
    ASSERT_THAT(error, testing::AnyOf(0, EACCES));
    if (first_step == step && first_step % 2 == 0 && (error == EACCES) != (first_step % 4 == 0)) {
      ++wrong_result_count;
    }
  };
  const std::jthread first_checker = repeat_as_other_user(check_access);
  const std::jthread second_checker = repeat_as_other_user(check_access);
  const std::jthread acl_reader([path = get_mount(0) / "directory"](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      ASSERT_EQ(get_errno(getxattr(path.c_str(), "system.posix_acl_access", nullptr, 0)), ENODATA);
    }
  });
  for (; step < 1200 && wrong_result_count == 0; ++step) {
    ASSERT_EQ(chmod(remote_path.c_str(), step % 4 == 1 ? 0755 : 0750), 0);
    ++step;
    for (int count = 0; count < 3; ++count) {
      ASSERT_EQ(utimensat(AT_FDCWD, remote_path.c_str(), nullptr, 0), 0);
    }
  }
  EXPECT_INTERMITTENT_BUG(110, wrong_result_count == 0);
}

}  // namespace
}  // namespace tandemfs
