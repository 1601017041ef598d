#include "block/storage/change_tracker.h"

#include <gmock/gmock.h>

#include "test_support.h"

namespace tandemfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(ChangeTrackerTest, SubscriptionHasEachKindOfChangeSinceItsStartOnce) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path("image");
  require_value(create_file(path, 16 * kChangeRegionBytes, Allocation::kSparse));
  const auto file = require_value(open_file(path, FileAccess::kDirect));
  const AlignedBuffer buffer(2 * kBlockBytes);
  std::ranges::fill(buffer.get_bytes(), 1);
  require_value(file->write(0, buffer.get_bytes(), Durability::kVolatile));

  ChangeTracker::Subscription subscription(file->get_change_tracker());
  require_value(
      file->write(2 * kChangeRegionBytes - kBlockBytes, buffer.get_bytes(), Durability::kDurable));
  ChangeTracker::Subscription later_subscription(file->get_change_tracker());
  std::array writes = {RangeWrite{4 * kChangeRegionBytes, buffer.get_bytes()},
                       RangeWrite{6 * kChangeRegionBytes, buffer.get_bytes()}};
  require_value(file->write_ranges(writes));
  require_value(file->discard(8 * kChangeRegionBytes, 2 * kChangeRegionBytes));

  EXPECT_THAT(subscription.take_regions(3), ElementsAre(1, 2, 4));
  EXPECT_THAT(subscription.take_regions(100), ElementsAre(6, 8, 9));
  EXPECT_THAT(subscription.take_regions(100), IsEmpty());
  EXPECT_THAT(later_subscription.take_regions(100), ElementsAre(4, 6, 8, 9));
}

}  // namespace
}  // namespace tandemfs
