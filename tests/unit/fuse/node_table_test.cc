#include "fuse/nodes/node_table.h"

#include <gmock/gmock.h>

namespace tandemfs {
namespace {

constexpr InodeId kRoot{.number = 1, .is_directory = true};
constexpr InodeId kDirectory{.number = 2, .is_directory = true};
constexpr InodeId kFile{.number = 3};
constexpr InodeId kOtherFile{.number = 4};
constexpr EntryName kFirstName{kRootNodeId, "first"};
constexpr EntryName kSecondName{kRootNodeId, "second"};

TEST(NodeTableTest, EachNameAndInodeHasItsOwnId) {
  NodeTable table(kRoot);
  const NodeId id = table.add_lookup(kFirstName, kFile).id;
  EXPECT_EQ(table.add_lookup(kFirstName, kFile).id, id);
  EXPECT_NE(table.add_lookup(kFirstName, {.number = kFile.number, .generation = 1}).id, id);
  const NodeId link_id = table.add_lookup(kSecondName, kFile).id;
  std::vector<NodeId> ids;
  table.append_nodes_of_inode(kFile, ids);
  EXPECT_THAT(ids, testing::UnorderedElementsAre(id, link_id));
}

TEST(NodeTableTest, NodeLastsUntilAllLookupsAreForgottenAndItsIdIsNotReused) {
  NodeTable table(kRoot);
  table.add_lookup(kFirstName, kFile);
  const NodeId id = table.add_lookup(kFirstName, kFile).id;
  table.forget_lookups(id, 1);
  EXPECT_NE(table.find_node(id), nullptr);
  table.forget_lookups(id, 1);
  EXPECT_EQ(table.find_node(id), nullptr);
  EXPECT_EQ(table.get_node(kRootNodeId).child_count, 0);
  EXPECT_GT(table.add_lookup(kFirstName, kFile).id, id);
}

TEST(NodeTableTest, MoveCarriesTheIdAndDetachesTheTarget) {
  NodeTable table(kRoot);
  const KernelNode& directory = table.add_lookup(kSecondName, kDirectory);
  const EntryName target{directory.id, "target"};
  const NodeId moved_id = table.add_lookup(kFirstName, kFile).id;
  const NodeId replaced_id = table.add_lookup(target, kOtherFile).id;
  table.move_entry(kFirstName, target);
  EXPECT_EQ(directory.child_count, 1);
  EXPECT_EQ(table.get_node(kRootNodeId).child_count, 1);
  EXPECT_EQ(table.add_lookup(target, kFile).id, moved_id);
  EXPECT_NE(table.add_lookup(kFirstName, kFile).id, moved_id);
  EXPECT_NE(table.add_lookup(target, kOtherFile).id, replaced_id);
}

TEST(NodeTableTest, HashedDirectoryIsFoundInAParentThatHadNoSubdirectory) {
  NodeTable table(kRoot);
  const KernelNode& parent = table.add_lookup(kFirstName, {.number = 100, .is_directory = true});
  const EntryName target{parent.id, "target"};
  const NodeId id = table.add_lookup(kSecondName, kDirectory).id;
  EXPECT_EQ(table.find_hashed_directory(target), 0);
  table.move_entry(kSecondName, target);
  EXPECT_EQ(table.find_hashed_directory(target), id);
  EXPECT_EQ(table.get_node(kRootNodeId).subdirectory_count, 1);
  table.forget_lookups(parent.id, 1);
  EXPECT_EQ(table.find_hashed_directory(target), id);
}

TEST(NodeTableTest, ExchangeCarriesBothIds) {
  NodeTable table(kRoot);
  const NodeId first_id = table.add_lookup(kFirstName, kFile).id;
  const NodeId second_id = table.add_lookup(kSecondName, kOtherFile).id;
  table.exchange_entries(kFirstName, kSecondName);
  EXPECT_EQ(table.add_lookup(kSecondName, kFile).id, first_id);
  EXPECT_EQ(table.add_lookup(kFirstName, kOtherFile).id, second_id);
}

// The kernel marks a removed directory's inode dead, even if another node had moved it away.
TEST(NodeTableTest, RemovedEntryIsNeverReturnedAgain) {
  NodeTable table(kRoot);
  const NodeId id = table.add_lookup(kFirstName, kDirectory).id;
  table.remove_entry(kFirstName);
  EXPECT_NE(table.add_lookup(kFirstName, kDirectory).id, id);
}

TEST(NodeTableTest, RotationFollowsLookupOrder) {
  NodeTable table(kRoot);
  const NodeId first_id = table.add_lookup(kFirstName, kFile).id;
  const NodeId second_id = table.add_lookup(kSecondName, kOtherFile).id;
  table.add_lookup(kFirstName, kFile);
  EXPECT_EQ(table.rotate_oldest_node().id, kRootNodeId);
  EXPECT_EQ(table.rotate_oldest_node().id, second_id);
  EXPECT_EQ(table.rotate_oldest_node().id, first_id);
}

}  // namespace
}  // namespace tandemfs
