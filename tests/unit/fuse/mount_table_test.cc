#include "fuse/process/mount_table.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

namespace tandemfs {
namespace {

// mountinfo escapes the first four characters, and no other whitespace.
TEST(MountTableTest, FindsAMountBelowANameWithWhitespace) {
  std::jthread([] {
    if (unshare(CLONE_NEWNS | CLONE_FS) != 0) {
      GTEST_SKIP() << "cannot create a mount namespace";
    }
    const std::filesystem::path root = testing::TempDir();
    ASSERT_EQ(mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr), 0);
    ASSERT_EQ(mount("none", root.c_str(), "tmpfs", 0, nullptr), 0);
    struct stat status{};
    ASSERT_EQ(stat(root.c_str(), &status), 0);
    for (const char character : std::string_view(" \t\n\\\r\v\f")) {
      const std::string name = std::string("a") + character + "b";
      std::filesystem::create_directories(root / name / "inner");
      EXPECT_FALSE(has_submount_below(gettid(), status.st_dev, "/" + name));
      ASSERT_EQ(mount("none", (root / name / "inner").c_str(), "tmpfs", 0, nullptr), 0);
      EXPECT_TRUE(has_submount_below(gettid(), status.st_dev, "/" + name))
          << "character " << static_cast<int>(character);
    }
    const std::filesystem::path suffixed_path = root / "a (deleted)";
    std::filesystem::create_directory(suffixed_path);
    ASSERT_EQ(mount("none", suffixed_path.c_str(), "tmpfs", 0, nullptr), 0);
    EXPECT_EQ(read_mount_table(gettid()).back().path, suffixed_path);
  }).join();
}

}  // namespace
}  // namespace tandemfs
