// open(O_CREAT) after it has lost a race for its name, which uses up the kernel's only restart.

#include <sys/syscall.h>
#include <sys/xattr.h>

#include <atomic>
#include <barrier>
#include <thread>

#include "format/acl.h"
#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

using testing::AnyOf;

class RestartedCreateTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 2, .lock_server_count = 1});
    if (geteuid() != 0) {
      GTEST_SKIP() << "changing the user ID requires root";
    }
    ASSERT_EQ(chmod(get_mount(0).c_str(), 0777), 0);
  }

  // For 5 s, an ordinary user repeats `open_name` on node 0, and three threads repeat `add_name` on
  // node 1. Each removes "name" after its call.
  void race_for_name(const std::function<void()>& open_name,
                     const std::function<int(const Path&)>& add_name) {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(5);
    run_in_parallel(4, [&](size_t index) {
      const Path path = get_mount(index == 0 ? 0 : 1) / "name";
      run_as_user(user, [&] {
        while (std::chrono::steady_clock::now() < deadline && !HasFailure()) {
          if (index == 0) {
            open_name();
          } else {
            EXPECT_THAT(get_errno(add_name(path)), AnyOf(0, EEXIST));
          }
          EXPECT_THAT(get_errno(unlink(path.c_str())), AnyOf(0, ENOENT));
        }
      });
    });
  }

  static int make_fifo(const Path& path) { return mkfifo(path.c_str(), 0644); }

  const User user{5001, 6001};
};

TEST_F(RestartedCreateTest, RecurringFifoGivesNoEstale) {
  race_for_name([&] { EXPECT_EQ(try_open(get_mount(0) / "name", O_RDWR | O_CREAT), 0); },
                make_fifo);
}

// The kernel applies the mode 0444 to the caller unless a CREATE returns the file.
TEST_F(RestartedCreateTest, CreatorOfAReadOnlyFileMayWriteIt) {
  const Path source = get_mount(1) / "source";
  run_as_user(user, [&] { write_file(source, ""); });
  race_for_name(
      [&] { EXPECT_EQ(try_open(get_mount(0) / "name", O_WRONLY | O_CREAT | O_TRUNC, 0444), 0); },
      [&](const Path& path) { return link(source.c_str(), path.c_str()); });
}

// The second race is for another name than the first.
TEST_F(RestartedCreateTest, RaceForALinkAndThenForItsTargetGivesNoEstale) {
  race_for_name([&] { EXPECT_EQ(try_open(get_mount(0) / "link", O_RDWR | O_CREAT), 0); },
                [](const Path& path) {
                  const Path link = path.parent_path() / "link";
                  EXPECT_THAT(get_errno(unlink(link.c_str())), AnyOf(0, ENOENT));
                  EXPECT_THAT(get_errno(symlink("name", link.c_str())), AnyOf(0, EEXIST));
                  return make_fifo(path);
                });
}

// A round's first open can be restarted, and then fail at "top" without another request. Its second
// open has the same registers, and another umask.
TEST_F(RestartedCreateTest, OpenAfterARefusedOneFollowsNoRemovedLink) {
  constexpr int kRoundCount = 400;
  const Path top = get_mount(1) / "top";
  const Path name = top / "directory/name";
  std::filesystem::create_directories(name.parent_path());
  ASSERT_EQ(chmod(name.parent_path().c_str(), 0777), 0);
  Path path = get_mount(0) / "top";
  for (int count = 0; count < 20; ++count) {
    path /= ".";  // One more permission check of "top".
  }
  path /= "directory/name";
  std::barrier step(2);
  const auto open_name = [&] {
    EXPECT_EQ(unshare(CLONE_FS), 0);
    for (int count = 0; count < 2 * kRoundCount; ++count) {
      umask(count % 2 == 0 ? 0 : 077);
      step.arrive_and_wait();
      const FileDescriptor file(static_cast<int>(
          syscall(SYS_openat, AT_FDCWD, path.c_str(), O_WRONLY | O_CREAT, 0666, 0L, 0L)));
      EXPECT_THAT(file ? 0 : errno, AnyOf(0, count % 2 == 0 ? EACCES : 0));
      step.arrive_and_wait();
    }
  };
  const auto publish_links = [&] {
    for (int round = 0; round < kRoundCount; ++round) {
      step.arrive_and_wait();
      std::this_thread::sleep_for(std::chrono::microseconds(round % 40 * 50));
      EXPECT_THAT(get_errno(symlink("/dev/null", name.c_str())), AnyOf(0, EEXIST));
      EXPECT_EQ(chmod(top.c_str(), 0700), 0);
      step.arrive_and_wait();
      EXPECT_EQ(get_errno(unlink(name.c_str())), 0);
      EXPECT_EQ(chmod(top.c_str(), 0755), 0);
      step.arrive_and_wait();
      step.arrive_and_wait();
      struct stat status{};
      EXPECT_EQ(get_errno(lstat(name.c_str(), &status)), 0) << "round " << round;
      EXPECT_EQ(status.st_mode, S_IFREG | 0600);
      unlink(name.c_str());
    }
  };
  run_in_parallel(2, [&](size_t node) {
    if (node == 0) {
      run_as_user(user, open_name);
    } else {
      publish_links();
    }
  });
}

// Node 1 keeps adding and removing a symbolic link at the name that an ordinary user opens.
class RestartedCreateFaultTest : public FaultFixture {
 protected:
  void SetUp() override {
    if (geteuid() != 0) {
      GTEST_SKIP() << "changing the user ID requires root";
    }
    start_cluster({.node_count = 3, .lock_server_count = 1});
    write_file(get_mount(1) / "target", "");
    ASSERT_EQ(chmod((get_mount(1) / "target").c_str(), 0666), 0);
    ASSERT_EQ(mkdir(directory.c_str(), 0777), 0);
    ASSERT_EQ(chmod(directory.c_str(), 0777), 0);
  }

  // Runs `inject_faults` during the race. Returns the number of opens with each result.
  std::map<int, size_t> run_race(const std::function<void()>& inject_faults) {
    std::map<int, size_t> counts;
    std::atomic<bool> is_finished = false;
    const Path name = directory / "name";
    const auto open_name = [&] {
      int error = 0;
      run_as_user({5001, 6001}, [&] {
        error = try_open(get_mount(0) / "directory/name", O_WRONLY | O_CREAT | O_TRUNC, 0444);
      });
      ++counts[error];
      // The other thread removes only its own links.
      if (struct stat status{}; lstat(name.c_str(), &status) == 0 && S_ISREG(status.st_mode)) {
        EXPECT_EQ(error, 0) << "a failed open has created its file";
        EXPECT_EQ(get_errno(unlink(name.c_str())), 0);
      }
    };
    run_in_parallel(3, [&](size_t index) {
      if (index == 0) {
        inject_faults();
        is_finished = true;
      }
      while (!is_finished) {
        if (index == 1) {
          open_name();
        } else if (symlink("../target", name.c_str()) == 0) {
          EXPECT_EQ(get_errno(unlink(name.c_str())), 0);
        }
      }
    });
    return counts;
  }

  // For 5 s of the race, node 2 gives the directory these modes in turn.
  std::map<int, size_t> run_race_with_modes(const std::vector<mode_t>& modes) {
    return run_race([&] {
      const auto deadline = std::chrono::steady_clock::now() + 5s;
      for (size_t index = 0; std::chrono::steady_clock::now() < deadline; ++index) {
        EXPECT_EQ(chmod((get_mount(2) / "directory").c_str(), modes[index % modes.size()]), 0);
      }
    });
  }

  const Path directory = get_mount(1) / "directory";
};

TEST_F(RestartedCreateFaultTest, CrashAfterTheLookupHasCreatedTheFileFailsNoCall) {
  terminate_process("block");
  start_daemon("block", {"block-server", get_image_path(), "--flush-latency=50ms"});
  const auto counts = run_race([&] {
    for (int count = 0; count < 3; ++count) {
      EXPECT_TRUE(
          wait_until([&] { return query_counter("node-0", "fuse.creations_by_lookup") > 0; }));
      crash_node_process("node-0");
    }
  });
  EXPECT_THAT(counts, testing::ElementsAre(testing::Key(0)));
}

TEST_F(RestartedCreateFaultTest, OpenThatAConcurrentChmodFailsCreatesNoFile) {
  const auto counts = run_race([&] {
    const auto deadline = std::chrono::steady_clock::now() + 8s;
    while (std::chrono::steady_clock::now() < deadline) {
      EXPECT_EQ(chmod(directory.c_str(), 0755), 0);
      EXPECT_EQ(chmod(directory.c_str(), 0777), 0);
      std::this_thread::sleep_for(2ms);
    }
  });
  EXPECT_THAT(counts, testing::Each(testing::Key(AnyOf(0, EACCES))));
}

TEST_F(RestartedCreateFaultTest, ChmodThatPermitsTheCreationFailsNoCall) {
  EXPECT_THAT(run_race_with_modes({0737, 0777}), testing::ElementsAre(testing::Key(0)));
}

// Only the ACL permits the creation, and only with the mask of the first two modes.
TEST_F(RestartedCreateFaultTest, ChmodOfADirectoryWithAnAclGivesNoEstale) {
  const std::string acl = encode_acl(
      {{ACL_USER_OBJ, 7}, {ACL_USER, 7, 5001}, {ACL_GROUP_OBJ, 0}, {ACL_MASK, 7}, {ACL_OTHER, 1}});
  ASSERT_EQ(setxattr(directory.c_str(), "system.posix_acl_access", acl.data(), acl.size(), 0), 0);
  EXPECT_THAT(run_race_with_modes({0771, 0731}), testing::ElementsAre(testing::Key(0)));
  EXPECT_THAT(run_race_with_modes({0771, 0731, 0751}),
              testing::Each(testing::Key(AnyOf(0, EACCES))));
}

}  // namespace
}  // namespace tandemfs
