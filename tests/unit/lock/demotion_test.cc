#include "lock_fixture.h"

namespace tandemfs {
namespace {

// A lock in kShared is never written back, so a change under it would be lost to the next holder.
TEST(DemotionDeathTest, DirtyLockDoesNotLeaveTheNode) {
  TestCluster cluster;
  cluster.read_version(0, kResource);
  cluster.nodes[0]->owner.journal[kResource] = 1;
  EXPECT_DEATH(cluster.write_version(1, kResource, 2), "is_dirty");
}

}  // namespace
}  // namespace tandemfs
