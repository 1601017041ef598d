// ETXTBSY for a file that has several kernel inodes on one mount.

#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

namespace fs = std::filesystem;

class RunningProgramTest : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster({.node_count = 2, .lock_server_count = 1});
    fs::create_directory(first_path.parent_path());
    fs::create_directory(second_path.parent_path());
    fs::copy_file("/bin/cat", first_path);
  }

  const Path first_path = get_mount(0) / "a/cat";
  const Path second_path = get_mount(0) / "b/cat";
};

TEST_F(RunningProgramTest, IsNotWritableThroughAHardLink) {
  const Subprocess program({first_path});
  fs::create_hard_link(first_path, second_path);
  EXPECT_EQ(try_open(second_path, O_RDONLY), 0);
  EXPECT_EQ(try_open(second_path, O_WRONLY), ETXTBSY);
  EXPECT_EQ(try_open(second_path, O_RDONLY | O_TRUNC), ETXTBSY);
  EXPECT_EQ(get_errno(truncate(second_path.c_str(), 0)), ETXTBSY);
}

TEST_F(RunningProgramTest, IsNotWritableAfterARemoteRename) {
  const Subprocess program({first_path});
  fs::rename(get_mount(1) / "a/cat", get_mount(1) / "b/cat");
  EXPECT_EQ(try_open(second_path, O_WRONLY), ETXTBSY);
}

TEST_F(RunningProgramTest, DoesNotStartWhileAHardLinkIsOpenForWriting) {
  fs::create_hard_link(first_path, second_path);
  const FileDescriptor writer = open_file(second_path, O_WRONLY);
  EXPECT_THAT(run_command({"env", first_path, "/dev/null"}).error_output,
              testing::HasSubstr("Text file busy"));
}

TEST_F(RunningProgramTest, ExitAndCloseEndTheExclusionAtOnce) {
  fs::create_hard_link(first_path, second_path);
  for (int round = 0; round < 50; ++round) {
    ASSERT_EQ(run_command({first_path, "/dev/null"}).exit_code, 0);
    ASSERT_EQ(try_open(second_path, O_WRONLY), 0);
  }
}

}  // namespace
}  // namespace tandemfs
