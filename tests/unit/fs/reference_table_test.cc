#include "fs/transaction/reference_table.h"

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

TEST_F(ReferenceTableTest, InodesAtOneAddressKeepTheirOwnReferences) {
  const InodeId freed{.number = 1, .generation = 7};
  const InodeId replacement{.number = 1, .generation = 8};
  add_reference(freed);
  add_reference(replacement);
  add_reference(replacement);
  table.drop_references(freed, 3);
  EXPECT_EQ(find_reference(freed), replacement);
  table.drop_references(replacement, 1);
  EXPECT_EQ(find_reference(replacement), replacement);
  table.drop_references(replacement, 1);
  EXPECT_EQ(find_reference(replacement), std::nullopt);
}

}  // namespace
}  // namespace tandemfs
