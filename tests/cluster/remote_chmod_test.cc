#include <sys/xattr.h>

#include <thread>

#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

using RemoteChmodTest = ClusterTest;

// The kernel ignores the attributes of a reply if a WRITE has completed since the request.
TEST_F(RemoteChmodTest, IsSeenWhileTheFileIsBeingWritten) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "changing the user ID requires root";
  }
  start_cluster({.node_count = 2});
  const Path path = get_mount(1) / "file";
  const FileDescriptor file = open_file(path, O_CREAT | O_WRONLY);
  const std::jthread writer([&](const std::stop_token& token) {
    while (!token.stop_requested()) {
      write_range(file, 0, "x");
    }
  });
  for (int round = 0; round < 100; ++round) {
    const bool is_readable = round % 2 == 1;
    ASSERT_EQ(chmod((get_mount(0) / "file").c_str(), is_readable ? 0644 : 0600), 0);
    run_as_user({5001, 6001}, [&] {
      EXPECT_EQ(get_errno(access(path.c_str(), R_OK)), is_readable ? 0 : EACCES);
      EXPECT_EQ(try_open(path, O_RDONLY), is_readable ? 0 : EACCES);
    });
  }
}

// These calls send no lookup, and each update of the size makes the kernel ignore a GETATTR reply.
TEST_F(RemoteChmodTest, IsSeenThroughADescriptorDuringRemoteAppends) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "changing the user ID requires root";
  }
  start_cluster({.node_count = 3});
  const FileDescriptor log = open_file(get_mount(0) / "file", O_CREAT | O_WRONLY | O_APPEND);
  ASSERT_EQ(fsetxattr(log.get(), "user.key", "", 0, 0), 0);
  const FileDescriptor file = open_file(get_mount(1) / "file", O_RDONLY);
  const std::jthread appender([&](const std::stop_token& token) {
    while (!token.stop_requested()) {
      ASSERT_EQ(try_write(log, "x"), 0);
    }
  });
  for (int round = 0; round < 100; ++round) {
    const bool is_readable = round % 2 == 1;
    ASSERT_EQ(chmod((get_mount(2) / "file").c_str(), is_readable ? 0644 : 0600), 0);
    run_as_user({5001, 6001}, [&] {
      const ssize_t result = round % 4 < 2
                                 ? faccessat(file.get(), "", R_OK, AT_EMPTY_PATH | AT_EACCESS)
                                 : fgetxattr(file.get(), "user.key", nullptr, 0);
      EXPECT_EQ(get_errno(result), is_readable ? 0 : EACCES) << "round " << round;
    });
  }
}

TEST_F(RemoteChmodTest, CapabilityOverridesEveryModeOfAnOpenFile) {
  if (geteuid() != 0) {
    GTEST_SKIP() << "changing the user ID requires root";
  }
  start_cluster({.node_count = 2});
  const Path path = get_mount(1) / "file";
  const FileDescriptor file = open_file(path, O_CREAT | O_RDONLY, 0600);
  const std::jthread changer([&](const std::stop_token& token) {
    for (mode_t mode = 0600; !token.stop_requested(); mode ^= S_IRGRP) {
      EXPECT_EQ(chmod((get_mount(0) / "file").c_str(), mode), 0);
    }
  });
  run_checked_command({"setpriv", "--reuid=5001", "--regid=6001", "--clear-groups",
                       "--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search", "sh",
                       "-ec", R"(for index in $(seq 200); do true <"$0"; done)", path});
}

}  // namespace
}  // namespace tandemfs
