#pragma once

#include <csignal>

#include "cluster/mapping_fixture.h"

namespace tandemfs {

// Node 2 holds the cluster lock of the root's attributes, which SizeChannel's calls need.
class PausedRootHolderTest : public ClusterTest {
 protected:
  // Appends "d" to "abc" on node 0 while node 2 is paused. Returns what sendfile gives on node 1.
  std::string send_file_after_append() {
    write_file(get_config_path(), "lease = '60s'\n");
    start_cluster({.node_count = 3, .lock_server_count = 1});
    std::filesystem::create_directory(get_mount(0) / "directory");
    const FileDescriptor writer =
        open_file(get_mount(0) / "directory/file", O_CREAT | O_WRONLY | O_APPEND);
    const FileDescriptor reader = open_file(get_mount(1) / "directory/file", O_RDONLY);
    EXPECT_EQ(try_write(writer, "abc"), 0);
    EXPECT_EQ(utimensat(AT_FDCWD, get_mount(2).c_str(), nullptr, 0), 0);
    pause_process("node-2");
    EXPECT_EQ(try_write(writer, "d"), 0);
    std::string data = send_file(reader);
    signal_process("node-2", SIGCONT);
    return data;
  }
};

}  // namespace tandemfs
