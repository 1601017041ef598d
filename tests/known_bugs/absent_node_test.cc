// What a node loses while it is fenced, although another design could keep it.

#include "cluster/local_cluster.h"
#include "known_bugs/known_bug.h"

namespace tandemfs {
namespace {

using AbsentNodeTest = ClusterTest;

TEST_F(AbsentNodeTest, UnlinkedFileSurvivesALongPauseOnAFullVolume) {
  start_cluster({.node_count = 2, .lock_server_count = 1, .volume_size = "32M"});
  write_file(get_mount(0) / "file", "data");
  const FileDescriptor file = open_file(get_mount(1) / "file", O_RDONLY);
  std::filesystem::remove(get_mount(0) / "file");
  const FileDescriptor filler = open_file(get_mount(0) / "filler", O_WRONLY | O_CREAT);
  pause_process("node-1");
  EXPECT_EQ(posix_fallocate(filler.get(), 0, kGibibyte), ENOSPC);
  signal_process("node-1", SIGCONT);
  char byte = 0;
  const int error = get_errno(read(file.get(), &byte, 1));
  ASSERT_THAT(error, testing::AnyOf(0, ESTALE));
  EXPECT_INTERMITTENT_BUG(23, error == 0);
}

}  // namespace
}  // namespace tandemfs
