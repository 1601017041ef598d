#include <unistd.h>

#include "file_system_fixture.h"

namespace tandemfs {
namespace {

constexpr uint32_t kOwner = 1000;
constexpr uint32_t kOtherUser = 1001;
constexpr uint32_t kGroup = 50;

class PermissionTest : public FileSystemTest {
 protected:
  void set_user(uint32_t uid) { caller = {.uid = uid, .gid = uid}; }
  int check_access(InodeId inode, int mask) {
    return get_error(run(0, get_node(0).check_access(caller, inode, mask)));
  }
  // Leaves the caller set to the file's owner.
  InodeId create_owned_file(InodeId directory, uint32_t permissions) {
    set_user(kOwner);
    return create(0, directory, "file", S_IFREG | permissions).value().id;
  }
};

TEST_F(PermissionTest, DirectoryNeedsSearchAndWritePermission) {
  const InodeId closed = create_directory(0, root, "closed", 0700);
  const InodeId file = create_file(0, root, "file");
  set_user(kOwner);
  EXPECT_EQ(get_error(lookup(0, closed, "absent")), EACCES);
  EXPECT_EQ(get_error(create(0, root, "new")), EACCES);
  EXPECT_EQ(get_error(unlink(0, root, "file")), EACCES);
  EXPECT_EQ(get_error(rename(0, root, "file", root, "new")), EACCES);
  EXPECT_EQ(lookup(1, root, "file").value().id, file);
}

TEST_F(PermissionTest, ModeChangeAppliesOnOtherNodeAtOnce) {
  const InodeId directory = create_directory(0, root, "directory", 0777);
  ASSERT_TRUE(lookup(1, root, "directory"));
  set_user(kOwner);
  EXPECT_TRUE(create(1, directory, "a"));
  set_user(0);
  ASSERT_TRUE(set_attributes(0, directory, {.mode = 0755}));
  set_user(kOwner);
  EXPECT_EQ(get_error(create(1, directory, "b")), EACCES);
}

TEST_F(PermissionTest, AccessUsesOwnerGroupOrOtherBits) {
  const InodeId file = create_owned_file(create_directory(0, root, "directory", 0777), 0640);
  EXPECT_EQ(check_access(file, R_OK | W_OK), 0);
  set_user(kOtherUser);
  EXPECT_EQ(check_access(file, R_OK), EACCES);
  caller.has_supplementary_group = [](const Credentials&, uint32_t gid) {
    return std::optional(gid == kOwner);
  };
  EXPECT_EQ(check_access(file, R_OK), 0);
  EXPECT_EQ(check_access(file, W_OK), EACCES);
  set_user(0);
  EXPECT_EQ(check_access(file, R_OK | W_OK), 0);
  EXPECT_EQ(check_access(file, X_OK), EACCES);
}

TEST_F(PermissionTest, StickyDirectoryProtectsFilesOfOtherUsers) {
  const InodeId directory = create_directory(0, root, "directory", 01777);
  create_owned_file(directory, 0666);
  set_user(kOtherUser);
  create_file(0, directory, "other");
  EXPECT_EQ(get_error(unlink(0, directory, "file")), EPERM);
  EXPECT_EQ(get_error(rename(0, directory, "file", directory, "new")), EPERM);
  EXPECT_EQ(get_error(rename(0, directory, "other", directory, "file")), EPERM);
  set_user(kOwner);
  EXPECT_TRUE(unlink(0, directory, "file"));
}

TEST_F(PermissionTest, SetgidDirectoryPassesOnItsGroup) {
  const InodeId directory = create_directory(0, root, "directory");
  ASSERT_TRUE(set_attributes(0, directory, {.mode = 02777, .gid = kGroup}));
  EXPECT_EQ(get_attributes(0, create_owned_file(directory, 0644)).gid, kGroup);
  EXPECT_EQ(get_attributes(0, create_directory(0, directory, "child")).mode, S_IFDIR | 02755U);
}

TEST_F(PermissionTest, OnlyOwnerChangesAttributes) {
  const InodeId file = create_owned_file(create_directory(0, root, "directory", 0777), 0666);
  EXPECT_EQ(get_error(set_attributes(0, file, {.uid = kOtherUser})), EPERM);
  EXPECT_EQ(get_error(set_attributes(0, file, {.gid = kGroup})), EPERM);
  EXPECT_EQ(set_attributes(0, file, {.modification_time_ns = 5}).value().modification_time_ns, 5);
  set_user(kOtherUser);
  EXPECT_EQ(get_error(set_attributes(0, file, {.mode = 0777})), EPERM);
  EXPECT_EQ(get_error(set_attributes(0, file, {.modification_time_ns = 6})), EPERM);
  EXPECT_TRUE(set_attributes(0, file,
                             {.access_time_ns = AttributeChanges::kCurrentTime,
                              .modification_time_ns = AttributeChanges::kCurrentTime}));
}

TEST_F(PermissionTest, WriteClearsSetuid) {
  const InodeId file = create_owned_file(create_directory(0, root, "directory", 0777), 04777);
  set_user(kOtherUser);
  ASSERT_TRUE(write(0, file, 0, "content"));
  EXPECT_EQ(get_attributes(0, file).mode, S_IFREG | 0777U);
}

}  // namespace
}  // namespace tandemfs
