// Removed files that no process has open, and that still keep their space.

#include "known_bugs/fault_fixture.h"

namespace tandemfs {
namespace {

using testing::AnyOf;

using RetainedSpaceTest = FaultFixture;

// All generations of an inode number have one lock, which stands for the references to each.
TEST_F(RetainedSpaceTest, StaleDescriptorDoesNotKeepALaterFileWithItsInodeNumber) {
  start_cluster({.node_count = 2, .lock_server_count = 1, .volume_size = "32M"});
  const FileDescriptor filler = open_file(get_mount(1) / "filler", O_WRONLY | O_CREAT);
  write_file(get_mount(1) / "first", "");
  const FileDescriptor stale_file = open_file(get_mount(0) / "first", O_RDONLY);
  const ino_t inode_number = get_status(stale_file).st_ino;
  pause_process("node-0");
  EXPECT_TRUE(wait_until_node_is_absent(0));
  std::filesystem::remove(get_mount(1) / "first");
  EXPECT_EQ(posix_fallocate(filler.get(), 0, kGibibyte), ENOSPC);  // This frees the inode.
  signal_process("node-0", SIGCONT);
  char byte = 0;
  ASSERT_EQ(get_errno(read(stale_file.get(), &byte, 1)), ESTALE);
  ASSERT_EQ(ftruncate(filler.get(), 0), 0);
  Path path;
  for (int index = 0; path.empty() || get_status(path).st_ino != inode_number;) {
    path = get_mount(1) / std::to_string(index++);
    write_file(path, "");
  }
  ASSERT_EQ(posix_fallocate(open_file(path, O_WRONLY).get(), 0, kGibibyte), ENOSPC);
  ASSERT_EQ(get_status(get_mount(0) / path.filename()).st_ino, inode_number);
  std::filesystem::remove(path);
  const int error = posix_fallocate(filler.get(), 0, kMebibyte);
  ASSERT_THAT(error, AnyOf(0, ENOSPC));
  EXPECT_KNOWN_BUG(130, error == 0);
}

}  // namespace
}  // namespace tandemfs
