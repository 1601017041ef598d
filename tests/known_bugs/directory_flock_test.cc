#include <sys/file.h>

#include "cluster/local_cluster.h"
#include "known_bugs/known_bug.h"

namespace tandemfs {
namespace {

using DirectoryFlockTest = ClusterTest;

TEST_F(DirectoryFlockTest, ExcludesAnotherNode) {
  start_cluster({.node_count = 2});
  std::filesystem::create_directory(get_mount(0) / "spool");
  const FileDescriptor first = open_file(get_mount(0) / "spool", O_RDONLY | O_DIRECTORY);
  const FileDescriptor second = open_file(get_mount(1) / "spool", O_RDONLY | O_DIRECTORY);
  ASSERT_EQ(get_errno(flock(first.get(), LOCK_EX)), 0);
  const int error = get_errno(flock(second.get(), LOCK_EX | LOCK_NB));
  ASSERT_THAT(error, testing::AnyOf(0, EWOULDBLOCK));
  EXPECT_KNOWN_BUG(26, error == EWOULDBLOCK);
}

}  // namespace
}  // namespace tandemfs
