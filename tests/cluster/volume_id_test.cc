// The volume id seeds the page checksums, so a user who knows it can write file data that passes
// for a metadata page once its blocks are reused.

#include <fmt/format.h>
#include <sys/file.h>

#include "cli/image.h"
#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

using VolumeIdTest = ClusterTest;

TEST_F(VolumeIdTest, NameOfTheLockHolderFileDoesNotRevealIt) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  FileDescriptor file = open_file(get_mount(0) / "file", O_WRONLY | O_CREAT);
  ASSERT_EQ(flock(file.get(), LOCK_EX), 0);
  const std::vector<std::string> names = list_names("/run");
  file = FileDescriptor();
  stop_cluster();
  const std::string volume_id =
      fmt::format("{:x}", read_image_superblock(get_image_path()).value().volume_id);
  EXPECT_THAT(names, testing::Contains(testing::StartsWith("tandemfs-locks.")));
  EXPECT_THAT(names, testing::Not(testing::Contains(testing::HasSubstr(volume_id))));
}

TEST_F(VolumeIdTest, NameOfTheBootIdFileDoesNotRevealIt) {
  start_cluster({.node_count = 1, .lock_server_count = 1});
  stop_cluster();
  const std::vector<std::string> names = list_names(get_directory());
  const std::string volume_id =
      fmt::format("{:x}", read_image_superblock(get_image_path()).value().volume_id);
  EXPECT_THAT(names, testing::Contains(testing::StartsWith("boot-id-")));
  EXPECT_THAT(names, testing::Not(testing::Contains(testing::HasSubstr(volume_id))));
}

}  // namespace
}  // namespace tandemfs
