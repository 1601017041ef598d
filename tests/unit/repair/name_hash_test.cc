#include "unit/repair/repair_fixture.h"

namespace tandemfs {
namespace {

// The root directory has NameHashVersion::kPlain, as have all those of earlier releases.
class NameHashRepairTest : public RepairTest {
 protected:
  void SetUp() override {
    RepairTest::SetUp();
    for (const InodeId directory : {root, create_directory(0, root, "new")}) {
      for (int index = 0; index < 150; ++index) {
        create_file(0, directory, fmt::format("1700000000.M{:012}.mx{}", index, index % 3));
      }
    }
    stop_cleanly();
  }
};

TEST_F(NameHashRepairTest, LostInodeLosesNoNameOfEitherVersion) {
  for (const std::string path : {"", "/new"}) {
    zero_page({get_address(path), PageType::kInode});
    tree[path].mode = S_IFDIR | 0700;
    tree[path].uid = 0;
  }
  EXPECT_EQ(repair_and_read_tree(), tree);
}

TEST_F(NameHashRepairTest, LostRootPageLosesNoNameOfEitherVersion) {
  for (const std::string path : {"", "/new"}) {
    for (const StoredPage& page : find_pages(path, PageType::kDirectory)) {
      if (!page.holds_names) {
        zero_page(page);
      }
    }
  }
  EXPECT_EQ(repair_and_read_tree(), tree);
}

}  // namespace
}  // namespace tandemfs
