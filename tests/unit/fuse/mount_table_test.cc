#include "fuse/process/mount_table.h"

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

#include "counters.h"
#include "fuse/process/submount_cache.h"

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

TEST(SubmountCacheTest, ReadsTheTableAgainOnlyAfterAChange) {
  std::jthread([] {
    if (unshare(CLONE_NEWNS | CLONE_FS) != 0) {
      GTEST_SKIP() << "cannot create a mount namespace";
    }
    const std::filesystem::path root = testing::TempDir();
    ASSERT_EQ(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr), 0);
    ASSERT_EQ(mount("none", root.c_str(), "tmpfs", 0, nullptr), 0);
    struct stat status{};
    ASSERT_EQ(stat(root.c_str(), &status), 0);
    std::filesystem::create_directory(root / "inner");
    SubmountCache cache;
    const uint64_t read_count = get_counter("fuse.submount_table_reads");
    const auto expect_submount = [&](bool expected) {
      for (int index = 0; index < 100; ++index) {
        EXPECT_EQ(cache.has_submount(gettid(), status.st_dev), expected);
      }
    };
    expect_submount(false);
    ASSERT_EQ(mount("none", (root / "inner").c_str(), "tmpfs", 0, nullptr), 0);
    expect_submount(true);
    ASSERT_EQ(umount((root / "inner").c_str()), 0);
    expect_submount(false);
    // Another process that removes a mount point also changes this table.
    EXPECT_LT(get_counter("fuse.submount_table_reads") - read_count, 200);
  }).join();
}

}  // namespace
}  // namespace tandemfs
