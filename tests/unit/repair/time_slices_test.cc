#include "unit/repair/repair_fixture.h"

namespace tandemfs {
namespace {

// /new has names from before its first period, and from several periods.
class TimeSlicesRepairTest : public RepairTest {
 protected:
  void SetUp() override {
    cluster.adjust_mount_options = [](MountOptions& options) {
      options.min_slice_bytes = kBlockBytes;
    };
    RepairTest::SetUp();
    const InodeId directory = create_directory(0, root, "new");
    for (int index = 0; index < 400; ++index) {
      create_file(0, directory, fmt::format("{}.M{:0200}.mx", 1'700'000'000 + index, index));
    }
    stop_cleanly();
    ASSERT_GE(edit_page<InodePage>(get_address("/new")).slice_schedule.periods.size(), 2);
  }
};

TEST_F(TimeSlicesRepairTest, LostInodeLosesNoName) {
  zero_page({get_address("/new"), PageType::kInode});
  tree["/new"].mode = S_IFDIR | 0700;
  tree["/new"].uid = 0;
  EXPECT_EQ(repair_and_read_tree(), tree);
}

TEST_F(TimeSlicesRepairTest, LostIndexesLoseNoName) {
  for (const StoredPage& page : find_pages("/new", PageType::kDirectory)) {
    if (!page.holds_names) {
      zero_page(page);
    }
  }
  EXPECT_EQ(repair_and_read_tree(), tree);
}

TEST_F(TimeSlicesRepairTest, EarlierScheduleIsReportedAndLosesNoName) {
  edit_page<InodePage>(get_address("/new"),
                       [](InodePage& inode) { inode.slice_schedule.periods.resize(1); });
  EXPECT_THAT(check_crash_image().errors,
              testing::Contains(testing::HasSubstr("does not have the hash of its name")));
  EXPECT_EQ(repair_and_read_tree(), tree);
}

}  // namespace
}  // namespace tandemfs
