#include "fs/reference_table.h"

#include <gtest/gtest.h>

namespace tandemfs {
namespace {

class ReferenceTableTest : public testing::Test {
 protected:
  void add_reference(InodeId inode) { ReferenceTable::Hold(table, inode).pass_to_caller(); }
  std::optional<InodeId> find_reference(InodeId inode) const {
    return table.find_referenced_inode(get_inode_resource(inode));
  }

  ReferenceTable table;
};

TEST_F(ReferenceTableTest, InodeMayReturnToItsFirstAddress) {
  const InodeId first{.number = 1, .generation = 7};
  const InodeId second{.number = 2, .generation = 7};
  add_reference(first);
  table.add_alias(first, second);
  table.add_alias(second, first);
  EXPECT_EQ(table.resolve_alias(first), first);
  EXPECT_EQ(table.resolve_alias(second), first);
  EXPECT_EQ(find_reference(first), first);
  EXPECT_EQ(find_reference(second), std::nullopt);
}

TEST_F(ReferenceTableTest, InodesThatSwapAddressesKeepTheirOwnReferences) {
  const InodeId first{.number = 1, .generation = 7};
  const InodeId second{.number = 2, .generation = 8};
  const InodeId moved_first{.number = 2, .generation = 7};
  const InodeId moved_second{.number = 1, .generation = 8};
  add_reference(first);
  add_reference(second);
  table.add_alias(first, moved_first);
  table.add_alias(second, moved_second);
  EXPECT_EQ(find_reference(moved_first), moved_first);
  EXPECT_EQ(find_reference(moved_second), moved_second);
  table.drop_references(second, 1);
  EXPECT_EQ(find_reference(moved_first), moved_first);
  EXPECT_EQ(find_reference(moved_second), std::nullopt);
}

}  // namespace
}  // namespace tandemfs
