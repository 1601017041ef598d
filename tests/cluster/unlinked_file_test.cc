#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

using UnlinkedFileTest = ClusterTest;
using DisconnectedNodeTest = FaultFixture;

TEST_F(UnlinkedFileTest, StaysReadableAfterALongPause) {
  start_cluster({.node_count = 2, .lock_server_count = 1});
  write_file(get_mount(1) / "file", "data");
  const FileDescriptor file = open_file(get_mount(0) / "file", O_RDONLY);
  std::filesystem::remove(get_mount(1) / "file");
  pause_process("node-0");
  EXPECT_TRUE(wait_until_node_is_absent(0));
  std::this_thread::sleep_for(12s);  // Longer than the grace period of 5 leases.
  signal_process("node-0", SIGCONT);
  char byte = 0;
  const int error = get_errno(read(file.get(), &byte, 1));
  EXPECT_EQ(error, 0);
}

TEST_F(DisconnectedNodeTest, UnlinkedFileStaysReadableAfterALongPause) {
  start_cluster({.node_count = 2, .lock_server_count = 1});
  write_file(get_mount(1) / "file", "data");
  std::promise<void> read_signal;
  const auto is_open = std::make_shared<std::atomic<bool>>();
  const BackgroundCall call = start_call([=, this, may_read = read_signal.get_future().share()] {
    const FileDescriptor file = open_file(get_mount(0) / "file", O_RDONLY);
    *is_open = true;
    may_read.wait();
    char byte = 0;
    return get_errno(read(file.get(), &byte, 1));
  });
  ASSERT_TRUE(wait_until([&] { return is_open->load(); }));
  std::filesystem::remove(get_mount(1) / "file");
  pause_process("node-0");
  EXPECT_TRUE(wait_until_node_is_absent(0));
  kill_processes({"lock-0"});
  start_daemon("lock-0", {"lock-server", "--id", "0"});
  std::this_thread::sleep_for(13s);  // Longer than the grace period of 5 leases.
  signal_process("node-0", SIGCONT);
  read_signal.set_value();
  EXPECT_EQ(wait_for_result(call, 60s), 0);
}

TEST_F(UnlinkedFileTest, SpaceIsUsableAfterTheLastCloseOfOneOfManyOrphans) {
  start_cluster({.node_count = 2, .lock_server_count = 1, .volume_size = "32M"});
  std::vector<FileDescriptor> files(130);  // More than a shortage asks about at once.
  for (FileDescriptor& file : files) {
    file = open_file(get_mount(0) / "file", O_WRONLY | O_CREAT);
    std::filesystem::remove(get_mount(0) / "file");
  }
  const FileDescriptor target = open_file(get_mount(0) / "target", O_WRONLY | O_CREAT);
  FileDescriptor filler = open_file(get_mount(1) / "filler", O_WRONLY | O_CREAT);
  ASSERT_EQ(posix_fallocate(filler.get(), 0, kGibibyte), ENOSPC);
  std::filesystem::remove(get_mount(0) / "filler");
  std::this_thread::sleep_for(200ms);
  filler = FileDescriptor();
  pause_process("node-1");
  const std::jthread resumer([this] {
    std::this_thread::sleep_for(700ms);
    signal_process("node-1", SIGCONT);
  });
  const int error = try_write(target, "data");
  EXPECT_EQ(error, 0);
}

TEST_F(UnlinkedFileTest, SurvivesAShortageBeforeItsNodeRejoins) {
  start_cluster({.node_count = 2, .lock_server_count = 1, .volume_size = "32M"});
  write_file(get_mount(0) / "file", "data");
  const FileDescriptor file = open_file(get_mount(1) / "file", O_RDONLY);
  std::filesystem::remove(get_mount(0) / "file");
  const FileDescriptor filler = open_file(get_mount(0) / "filler", O_WRONLY | O_CREAT);
  {
    // Unlike a block server restart, a pause fixes which node rejoins late.
    pause_process("node-1");
    const std::jthread resumer([this] {
      std::this_thread::sleep_for(5s);  // Half of the grace period.
      signal_process("node-1", SIGCONT);
    });
    ASSERT_EQ(posix_fallocate(filler.get(), 0, kGibibyte), ENOSPC);
  }
  char byte = 0;
  const int error = get_errno(read(file.get(), &byte, 1));
  EXPECT_EQ(error, 0);
}

class ReusedInodeNumberTest : public ClusterTest {
 protected:
  void TearDown() override {
    if (!replacement_servers_.empty()) {
      replacement_servers_.clear();
      restart_processes();  // A clean shutdown needs the cluster's own servers.
    }
    ClusterTest::TearDown();
  }

  // Removes a file that fills the volume, and whose inode number node 0 has cached for an earlier
  // file. Node 0 keeps the earlier file open with `open_flags`, if any. Returns an empty file.
  FileDescriptor remove_successor(std::optional<int> open_flags = std::nullopt) {
    start_cluster({.node_count = 2, .lock_server_count = 1, .volume_size = "32M"});
    const Path start_marker = get_directory() / "start";
    spawn_replacement_server(start_marker, "block", {"block-server", get_image_path()});
    spawn_replacement_server(start_marker, "lock-0", {"lock-server", "--id", "0"});
    FileDescriptor filler = open_file(get_mount(1) / "filler", O_WRONLY | O_CREAT);
    write_file(get_mount(1) / "first", "");
    const ino_t inode_number = get_status(get_mount(0) / "first").st_ino;
    if (open_flags) {
      stale_file = open_file(get_mount(0) / "first", *open_flags);
    }
    pause_process("node-0");
    EXPECT_TRUE(wait_until_node_is_absent(0));
    // The replacements have no connection to node 0, which therefore counts as cut off.
    kill_processes({"block", "lock-0"});
    write_file(start_marker, "");
    std::filesystem::remove(get_mount(1) / "first");
    EXPECT_EQ(posix_fallocate(filler.get(), 0, kGibibyte), ENOSPC);  // This frees the inode.
    signal_process("node-0", SIGCONT);
    if (struct stat status{}; open_flags) {
      EXPECT_EQ(get_errno(fstat(stale_file.get(), &status)), ESTALE);
    }
    EXPECT_EQ(ftruncate(filler.get(), 0), 0);
    std::string name;
    for (int index = 0; name.empty() || get_status(get_mount(1) / name).st_ino != inode_number;) {
      name = std::to_string(index++);
      write_file(get_mount(1) / name, "");
    }
    EXPECT_EQ(posix_fallocate(open_file(get_mount(1) / name, O_WRONLY).get(), 0, kGibibyte),
              ENOSPC);
    EXPECT_EQ(get_status(get_mount(0) / name).st_ino, inode_number);
    std::filesystem::remove(get_mount(1) / name);
    return filler;
  }

  FileDescriptor stale_file;

 private:
  // Spawns a process that becomes the server `name` once `start_marker` exists. Spawning it during
  // the pause would block in closing its inherited copy of `stale_file`.
  void spawn_replacement_server(const Path& start_marker, const std::string& name,
                                CommandLine arguments) {
    constexpr const char* kScript = R"(
exec >>"$1" 2>&1
shift
until [ -e "$0" ]; do sleep 0.05; done
exec "$@"
)";
    const Path log_path = get_directory() / "log" / (name + ".log");
    arguments.insert(arguments.end(), {"--config", get_config_path(), "--metrics-address", "off"});
    CommandLine command = make_tandemfs_command(arguments);
    command.insert(command.begin(),
                   {"setpriv", "--pdeathsig", "KILL", "sh", "-c", kScript, start_marker, log_path});
    replacement_servers_.emplace_back(command);
  }

  std::list<Subprocess> replacement_servers_;
};

TEST_F(ReusedInodeNumberTest, StaleDescriptorDoesNotKeepTheSuccessor) {
  const FileDescriptor file = remove_successor(O_RDONLY);
  EXPECT_EQ(posix_fallocate(file.get(), 0, kMebibyte), 0);
  stale_file = FileDescriptor();
}

TEST_F(ReusedInodeNumberTest, InodeFreedDuringAPauseDoesNotKeepItsSuccessor) {
  const FileDescriptor file = remove_successor();
  EXPECT_EQ(posix_fallocate(file.get(), 0, kMebibyte), 0);
}

TEST_F(ReusedInodeNumberTest, SuccessorIsFreedWithoutAShortage) {
  remove_successor();
  EXPECT_TRUE(wait_until([&] { return get_free_bytes(get_mount(1)) > 4 * kMebibyte; }, 20s));
}

// The kernel cannot forget either inode, although neither is open.
TEST_F(UnlinkedFileTest, ShortageEndsWhileUnlinkedInodesHavePathDescriptors) {
  start_cluster({.node_count = 2, .lock_server_count = 1, .volume_size = "32M"});
  std::filesystem::create_directory(get_mount(0) / "directory");
  FileDescriptor writer = open_file(get_mount(0) / "file", O_WRONLY | O_CREAT);
  const FileDescriptor filler = open_file(get_mount(0) / "filler", O_WRONLY | O_CREAT);
  const FileDescriptor directory = open_file(get_mount(1) / "directory", O_PATH);
  const FileDescriptor file = open_file(get_mount(1) / "file", O_PATH);
  std::filesystem::remove(get_mount(0) / "directory");
  std::filesystem::remove(get_mount(0) / "file");
  ASSERT_EQ(try_write(writer, "data"), 0);  // Node 0 learns that node 1 is no subscriber.
  writer = FileDescriptor();
  EXPECT_EQ(posix_fallocate(filler.get(), 0, kGibibyte), ENOSPC);
  EXPECT_EQ(get_status(file).st_size, 4);
  EXPECT_THAT(read_log("node-1"), testing::Not(testing::HasSubstr("fuse: writing device")));
}

// Repeating each eviction for 1 s would make every ENOSPC take a second for each 128 inodes.
TEST_F(UnlinkedFileTest, ShortageDoesNotRepeatTheEvictionOfAnInodeWithAPathDescriptor) {
  constexpr uint64_t kRepeatedEvictionCount = 50;
  start_cluster({.node_count = 2, .lock_server_count = 1, .volume_size = "32M"});
  write_file(get_mount(0) / "file", "");
  const FileDescriptor filler = open_file(get_mount(0) / "filler", O_WRONLY | O_CREAT);
  const FileDescriptor file = open_file(get_mount(1) / "file", O_PATH);
  std::filesystem::remove(get_mount(0) / "file");
  const auto count_evictions = [&] {
    return query_counter("node-1", "fuse.pruned_nodes") +
           query_counter("node-1", "fuse.invalidated_entries");
  };
  EXPECT_TRUE(wait_until([&] {
    const uint64_t initial_count = count_evictions();
    EXPECT_EQ(posix_fallocate(filler.get(), 0, 32 * kMebibyte), ENOSPC);
    return count_evictions() - initial_count < kRepeatedEvictionCount;
  }));
}

}  // namespace
}  // namespace tandemfs
