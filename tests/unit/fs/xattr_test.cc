// The rules are compared with ext4 in tests/cluster/differential_test.cc.

#include <unistd.h>

#include "format/inode_pages.h"
#include "format/xattr_page.h"
#include "recovery_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr uint32_t kReaderId = 5001;
const Acl kReaderAcl = {
    {ACL_USER_OBJ, 7}, {ACL_USER, 5, kReaderId}, {ACL_GROUP_OBJ, 0}, {ACL_MASK, 5}, {ACL_OTHER, 0}};

class XattrTest : public FaultInjectionTest {
 protected:
  Status set_xattr(uint32_t node, InodeId inode, std::string_view name,
                   std::optional<std::string_view> value) {
    return run(node, get_node(node).set_xattr(caller, inode, name, value, 0));
  }
  Result<std::string> get_xattr(uint32_t node, InodeId inode, std::string_view name) {
    return run(node, get_node(node).get_xattr(caller, inode, name));
  }
  bool can_read(uint32_t node, InodeId inode, uint32_t uid) {
    return run(node, get_node(node).check_access({uid, uid}, inode, R_OK)).has_value();
  }
};

TEST_F(XattrTest, ChainGrowsToTheLimitAndShrinks) {
  const InodeId file = create_file(0, root, "file");
  ASSERT_TRUE(lookup(1, root, "file"));
  const std::string largest(kMaxXattrBytes - 4 - std::strlen("user.a"), 'x');
  ASSERT_TRUE(set_xattr(0, file, "user.a", largest));
  EXPECT_EQ(get_attributes(1, file).allocated_bytes, kMaxXattrPageCount * kBlockBytes);
  EXPECT_EQ(get_error(set_xattr(1, file, "user.a", largest + "x")), ENOSPC);
  EXPECT_EQ(get_error(set_xattr(1, file, "user.b", "")), ENOSPC);
  EXPECT_EQ(get_error(set_xattr(1, file, "user.a", std::string(64 * kKibibyte, 'x'))), ENOSPC);
  EXPECT_TRUE(get_xattr(1, file, "user.a") == largest);
  ASSERT_TRUE(set_xattr(1, file, "user.a", "short"));
  EXPECT_EQ(get_attributes(0, file).allocated_bytes, kBlockBytes);
  ASSERT_TRUE(set_xattr(0, file, "user.a", std::nullopt));
  EXPECT_EQ(get_attributes(1, file).allocated_bytes, 0U);
}

TEST_F(XattrTest, FeatureIsRequiredFromItsFirstUse) {
  const InodeId file = create_file(0, root, "file", "content");
  ASSERT_TRUE(set_xattr(0, file, kAccessAclName,
                        encode_acl({{ACL_USER_OBJ, 6}, {ACL_GROUP_OBJ, 0}, {ACL_OTHER, 0}})));
  EXPECT_EQ(get_attributes(0, file).mode, S_IFREG | 0600U);
  EXPECT_EQ(read_required_features(), 0U);
  ASSERT_TRUE(set_xattr(0, file, "user.a", "value"));
  EXPECT_EQ(read_required_features(), kFeatureXattrs);
  ASSERT_TRUE(lookup(1, root, "file"));
  ASSERT_TRUE(run(1, get_node(1).allocate_range(caller, file, 0, 0, kMebibyte)));
  restart_after_power_loss();
  EXPECT_EQ(read_required_features(), kFeatureXattrs | kFeatureUnwrittenExtents);
}

TEST_F(XattrTest, SyncedAttributesAndInheritedAclSurvivePowerLoss) {
  const InodeId directory = create_directory(0, root, "directory");
  ASSERT_TRUE(set_xattr(0, directory, kDefaultAclName, encode_acl(kReaderAcl)));
  const InodeId file = create_file(0, directory, "temporary");
  ASSERT_TRUE(set_xattr(0, file, "user.a", std::string(9000, 'x')));
  ASSERT_TRUE(rename(0, directory, "temporary", root, "file"));
  restart_after_power_loss();
  ASSERT_TRUE(lookup(1, root, "file"));
  EXPECT_TRUE(get_xattr(1, file, "user.a") == std::string(9000, 'x'));
  EXPECT_TRUE(can_read(1, file, kReaderId));
  EXPECT_FALSE(can_read(1, file, kReaderId + 1));
}

TEST_F(XattrTest, ReturnedChangesAreVisibleWhileTheirNodeIsFenced) {
  const InodeId directory = create_directory(0, root, "directory");
  ASSERT_TRUE(set_xattr(0, directory, "user.removed", "value"));
  ASSERT_TRUE(sync(0, create_file(0, directory, "first")));
  ASSERT_TRUE(set_xattr(0, directory, "user.removed", std::nullopt));
  ASSERT_TRUE(set_xattr(0, directory, kDefaultAclName, encode_acl(kReaderAcl)));
  ASSERT_TRUE(set_xattr(0, directory, kAccessAclName, encode_acl(kReaderAcl)));
  ASSERT_TRUE(create(0, directory, "file"));
  isolate_first_node();
  ASSERT_TRUE(lookup(1, root, "directory"));
  EXPECT_EQ(get_error(get_xattr(1, directory, "user.removed")), ENODATA);
  EXPECT_EQ(get_attributes(1, directory).mode, S_IFDIR | 0750U);
  const Attributes attributes = lookup(1, directory, "file").value();
  EXPECT_EQ(attributes.mode, S_IFREG | 0640U);
  EXPECT_TRUE(can_read(1, attributes.id, kReaderId));
}

TEST_F(XattrTest, RemovedInodesFreeTheirPages) {
  const uint64_t used_bytes = check_crash_image().used_bytes;
  for (const uint32_t type : {S_IFREG, S_IFDIR, S_IFIFO}) {
    const InodeId inode = create(0, root, "name", type | 0644).value().id;
    ASSERT_TRUE(set_xattr(0, inode, "trusted.a", std::string(13'000, 'x')));
    drop_reference(0, inode);
    ASSERT_TRUE(type == S_IFDIR ? remove_directory(0, root, "name") : unlink(0, root, "name"));
  }
  simulator.run_for(30s);
  EXPECT_EQ(check_crash_image().used_bytes, used_bytes);
}

TEST_F(XattrTest, MalformedPageGivesEioAndAnFsckError) {
  const InodeId file = create_file(0, root, "file");
  ASSERT_TRUE(set_xattr(0, file, "user.a", "value"));
  simulator.run_for(30s);
  SimulatedDisk& disk = cluster.get_disk();
  const uint64_t volume_id = cluster.get_superblock().volume_id;
  const uint64_t inode_address = file.number * kSectorBytes;
  const Bytes sector = disk.read_immediately(inode_address, kSectorBytes);
  const uint64_t address =
      InodePage::decode(extract_image(sector, inode_address, volume_id).value())
          .value()
          .xattr_address;
  const Bytes original = disk.read_immediately(address, kBlockBytes);
  const std::pair<XattrPage, std::string> cases[] = {
      {{{inode_address + kSectorBytes}}, "xattr page"},
      {{{inode_address, address}}, "another owner"},
      {{{inode_address}, {9, 0, 0, 0}}, "malformed extended attributes"},
      {{{inode_address}, encode_xattrs({{std::string(kAccessAclName), "value"}})}, "malformed"}};
  for (const auto& [page, expected_error] : cases) {
    Bytes image = page.encode();
    seal_page(image, address, get_page_header(original).version, volume_id);
    disk.write_immediately(address, pad_image(image));
    EXPECT_THAT(check_crash_image().errors, testing::Contains(HasSubstr(expected_error)));
    ASSERT_TRUE(set_attributes(0, file, {.mode = 0644}));  // Node 1 drops the cached page.
    ASSERT_TRUE(lookup(1, root, "file"));
    EXPECT_EQ(get_error(get_xattr(1, file, "user.a")), EIO);
  }
  disk.write_immediately(address, original);
}

TEST(AclTest, DecodingRejectsMalformedLists) {
  EXPECT_EQ(decode_acl(encode_acl(kReaderAcl)), kReaderAcl);
  EXPECT_FALSE(decode_acl(encode_acl(kReaderAcl) + "x"));
  EXPECT_FALSE(decode_acl(encode_acl(kReaderAcl).substr(1)));
  for (size_t index = 0; index < kReaderAcl.size(); ++index) {
    const bool is_named = kReaderAcl[index].tag == ACL_USER;
    const auto is_valid_after = [&](const std::function<void(Acl&, Acl::iterator)>& edit) {
      Acl acl = kReaderAcl;
      edit(acl, acl.begin() + static_cast<ptrdiff_t>(index));
      return decode_acl(encode_acl(acl)).has_value();
    };
    EXPECT_EQ(is_valid_after([](Acl& acl, auto entry) { acl.erase(entry); }), is_named);
    EXPECT_EQ(is_valid_after([](Acl& acl, auto entry) { acl.insert(entry, AclEntry(*entry)); }),
              is_named);
    EXPECT_FALSE(is_valid_after([](Acl&, auto entry) { entry->permissions = 8; }));
    EXPECT_FALSE(is_valid_after([](Acl&, auto entry) { entry->tag = 3; }));
  }
}

}  // namespace
}  // namespace tandemfs
