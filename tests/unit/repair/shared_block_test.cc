// The storage loses the write of an inode whose blocks another file has reused.

#include "unit/repair/repair_fixture.h"

namespace tandemfs {
namespace {

using testing::HasSubstr;

// The parameter is whether the volume is full.
class SharedBlockTest : public RepairTest, public testing::WithParamInterface<bool> {};

TEST_P(SharedBlockTest, BlocksStayWithTheFileWhoseChecksumsMatch) {
  const InodeId first = create_file(0, root, "first");
  const InodeId second = create_file(0, root, "second");
  ASSERT_TRUE(write(0, first.number < second.number ? second : first, 0,
                    std::string(48 * kBlockBytes, 'x')));
  if (GetParam()) {
    const InodeId filler = create_file(0, root, "preallocated filler");
    ASSERT_EQ(get_error(run(0, get_node(0).allocate_range(caller, filler, FALLOC_FL_KEEP_SIZE, 0,
                                                          kVolumeBytes))),
              ENOSPC);
  }
  stop_cleanly();
  // The repair visits the lower address first.
  const std::string stale_path = first.number < second.number ? "/first" : "/second";
  const std::string intact_path = first.number < second.number ? "/second" : "/first";
  const auto intact = edit_page<InodePage>(get_address(intact_path));
  edit_page<InodePage>(get_address(stale_path), [&](InodePage& inode) {
    inode.size = intact.size;
    inode.block_count = intact.block_count;
    inode.items = intact.items;
    for (Extent& extent : inode.items) {
      std::ranges::fill(extent.checksums, BlockChecksum{1});
    }
  });

  const Tree actual = repair_and_read_tree();
  EXPECT_EQ(actual.at(intact_path), tree.at(intact_path));
  EXPECT_EQ(actual.at(stale_path).content_hash, 0);
  EXPECT_THAT(changes, HasSubstr(stale_path + "\": damaged"));
  EXPECT_THAT(changes, testing::Not(HasSubstr(intact_path)));
}

INSTANTIATE_TEST_SUITE_P(FreeSpace, SharedBlockTest, testing::Bool());

}  // namespace
}  // namespace tandemfs
