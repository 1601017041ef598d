// Extended attributes, ACLs, and sparse and large files through real mounts: what the random
// operations of differential_test.cc do not reach.

#include <sys/xattr.h>

#include "cluster/local_cluster.h"
#include "cluster/random_operations.h"
#include "format/acl.h"

namespace tandemfs {
namespace {

class PosixFeaturesTest : public ClusterTest {
 protected:
  void SetUp() override { start_cluster({.node_count = 2}); }

  static int set_xattr(const Path& path, std::string_view name, std::string_view value) {
    return get_errno(
        setxattr(path.c_str(), std::string(name).c_str(), value.data(), value.size(), 0));
  }

  // Returns the offsets at which data and holes start, in blocks.
  static std::vector<off_t> list_segments(const Path& path) {
    const FileDescriptor file = open_file(path, O_RDONLY);
    std::vector<off_t> blocks;
    for (off_t offset = 0; (offset = lseek(file.get(), offset,
                                           blocks.size() % 2 == 0 ? SEEK_DATA : SEEK_HOLE)) >= 0;) {
      blocks.push_back(offset / static_cast<off_t>(kBlockBytes));
    }
    EXPECT_EQ(errno, ENXIO);
    return blocks;
  }
};

TEST_F(PosixFeaturesTest, LongestNameAndAValueAboveTheLimitOfExt4AreStored) {
  write_file(get_mount(0) / "file", "");
  const std::string name = "user." + std::string(250, '\xfe');
  const std::string value = generate_data(15'000, 1);
  ASSERT_EQ(set_xattr(get_mount(0) / "file", name, value), 0);
  EXPECT_EQ(set_xattr(get_mount(0) / "file", name + "x", ""), ERANGE);
  EXPECT_EQ(set_xattr(get_mount(1) / "file", name, generate_data(64 * kKibibyte, 1)), ENOSPC);
  std::string actual(value.size(), '\0');
  EXPECT_EQ(getxattr((get_mount(1) / "file").c_str(), name.c_str(), actual.data(), actual.size()),
            std::ssize(value));
  EXPECT_TRUE(actual == value);
}

TEST_F(PosixFeaturesTest, ArchiveCopyKeepsHolesAttributesAndAcls) {
  const Path source = get_mount(0) / "source";
  const FileDescriptor file = open_file(source, O_CREAT | O_WRONLY);
  write_range(file, 0, generate_data(10 * kBlockBytes, 1));
  ASSERT_EQ(fallocate(file.get(), 0, 0, 64 * kMebibyte), 0);
  ASSERT_EQ(
      fallocate(file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 5000, 4 * kBlockBytes), 0);
  write_range(file, 1000 * kBlockBytes + 1, "data");
  ASSERT_EQ(set_xattr(source, "user.a", "value"), 0);
  const Acl acl = {
      {ACL_USER_OBJ, 6}, {ACL_USER, 4, 5001}, {ACL_GROUP_OBJ, 0}, {ACL_MASK, 4}, {ACL_OTHER, 0}};
  ASSERT_EQ(set_xattr(source, kAccessAclName, encode_acl(acl)), 0);

  run_checked_command({"cp", "--archive", get_mount(1) / "source", get_mount(1) / "copy"});
  EXPECT_EQ(describe_file(get_mount(0) / "copy"), describe_file(source));
  for (const char* name : {"source", "copy"}) {
    EXPECT_THAT(list_segments(get_mount(0) / name), testing::ElementsAre(0, 2, 5, 10, 1000, 1001));
  }
}

// The kernel asks for security.capability before some writes and truncations.
TEST_F(PosixFeaturesTest, DeliveryUnderADefaultAclSendsNoAttributeRequest) {
  const Acl acl = {
      {ACL_USER_OBJ, 7}, {ACL_USER, 5, 5001}, {ACL_GROUP_OBJ, 0}, {ACL_MASK, 5}, {ACL_OTHER, 0}};
  ASSERT_EQ(set_xattr(get_mount(0), kDefaultAclName, encode_acl(acl)), 0);
  std::filesystem::create_directory(get_mount(0) / "tmp");
  const uint64_t read_count = query_counter("node-0", "fuse.xattr_reads");
  for (const int flags : {O_EXCL, O_TRUNC}) {
    const FileDescriptor file = open_file(get_mount(0) / "tmp/message", O_CREAT | O_WRONLY | flags);
    EXPECT_EQ(try_write(file, "first"), 0);
    EXPECT_EQ(try_write(file, "second"), 0);
    EXPECT_EQ(fsync(file.get()), 0);
    EXPECT_EQ(try_rename(get_mount(0) / "tmp/message", get_mount(0) / "message"), 0);
  }
  EXPECT_EQ(query_counter("node-0", "fuse.xattr_reads"), read_count);
  EXPECT_GT(getxattr((get_mount(0) / "message").c_str(), "system.posix_acl_access", nullptr, 0), 0);
  EXPECT_EQ(query_counter("node-0", "fuse.xattr_reads"), read_count + 1);
}

using LargeFileTest = ClusterTest;

// The intent log still holds the small files' data when the large file receives their blocks.
TEST_F(LargeFileTest, StreamedFileSurvivesTheReplayOfOlderWritesToItsBlocks) {
  start_cluster({.node_count = 1, .lock_server_count = 1, .volume_size = "64M"});
  const std::string content = generate_data(64 * kMebibyte, 1);
  for (int index = 0; index < 40; ++index) {
    write_file(get_mount(0) / "small", content.substr(index, 60 * kKibibyte));
    EXPECT_EQ(try_rename(get_mount(0) / "small", get_mount(0) / std::to_string(index)), 0);
  }
  for (int index = 0; index < 40; ++index) {
    std::filesystem::remove(get_mount(0) / std::to_string(index));
  }
  uint64_t size = 0;
  {
    const FileDescriptor file = open_file(get_mount(0) / "large", O_CREAT | O_RDWR);
    EXPECT_EQ(try_write(file, content), ENOSPC);
    ASSERT_EQ(fsync(file.get()), 0);
    size = get_status(file).st_size;
  }
  EXPECT_GT(size, 48 * kMebibyte);
  EXPECT_LE(get_free_bytes(get_mount(0)), kBlockBytes);
  // One for each whole transaction. A short rest is journaled.
  EXPECT_GE(query_counter("node-0", "fs.direct_writes"), size / (512 * kKibibyte));
  kill_processes(list_process_names());
  restart_processes();
  EXPECT_TRUE(read_file(get_mount(0) / "large") == content.substr(0, size));
}

}  // namespace
}  // namespace tandemfs
