// The operator's checks list a file that has lost buffered writes before any call has failed on it.

#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

using testing::HasSubstr;

using LostBufferReportTest = ClusterTest;

TEST_F(LostBufferReportTest, ScrubAndFsckListAFileThatHasLostBufferedWrites) {
  start_cluster(
      {.node_count = 2, .lock_server_count = 1, .volume_size = "256M", .buffers_writes = true});
  // A buffer ends after an idle second, so a slow machine can need another attempt.
  int attempt = 0;
  const auto create_lost_file = [&](const std::vector<std::string>& process_names) {
    const std::string name = "file" + std::to_string(++attempt);
    const FileDescriptor file = open_file(get_mount(0) / name, O_WRONLY | O_CREAT | O_EXCL);
    EXPECT_EQ(try_write(file, "data"), 0);
    kill_processes(process_names);
    return name;
  };
  const auto is_listed = [&](const std::string& name, const ProcessResult& result) {
    restart_processes();
    const bool is_lost = try_open(get_mount(1) / name, O_RDONLY) == EIO;
    EXPECT_EQ(result.exit_code != 0, is_lost) << result.output << result.error_output;
    EXPECT_EQ(testing::Value(result.output, testing::AllOf(HasSubstr(name + "\": "),
                                                           HasSubstr("writes have been lost"))),
              is_lost);
    EXPECT_EQ(get_errno(unlink((get_mount(1) / name).c_str())), 0);
    return is_lost;
  };
  EXPECT_TRUE(wait_until([&] {
    const std::string name = create_lost_file({"node-0"});
    return is_listed(name,
                     run_command(make_tandemfs_command(
                         {"scrub", get_mount(1), "--state-directory", get_directory() / "scrub"})));
  }));
  EXPECT_TRUE(wait_until([&] {
    const std::string name = create_lost_file(list_process_names());
    return is_listed(
        name, run_command(make_tandemfs_command({"fsck", "--verify-data", get_image_path()})));
  }));
}

TEST_F(LostBufferReportTest, ScrubKeepsTheBufferedWritesOfAPausedNode) {
  start_cluster(
      {.node_count = 2, .lock_server_count = 1, .volume_size = "256M", .buffers_writes = true});
  CommandLine command = make_tandemfs_command(
      {"scrub", get_mount(1), "--state-directory", get_directory() / "scrub"});
  command.insert(command.begin(), {"sh", "-c", R"(cat && exec "$@")", "sh"});
  int attempt = 0;
  EXPECT_TRUE(wait_until([&] {
    // A later start would close the inherited descriptor, which ends the buffering.
    Subprocess scrub(command);
    const std::string name = "file" + std::to_string(++attempt);
    const FileDescriptor file = open_file(get_mount(0) / name, O_WRONLY | O_CREAT | O_EXCL);
    EXPECT_EQ(try_write(file, "data"), 0);
    pause_process("node-0");
    const ProcessResult result = scrub.wait_for_exit();
    signal_process("node-0", SIGCONT);
    EXPECT_EQ(get_errno(fsync(file.get())), 0);
    EXPECT_EQ(read_file(get_mount(1) / name), "data");
    return testing::Value(result.output, HasSubstr("unless their node is waiting"));
  }));
}

}  // namespace
}  // namespace tandemfs
