#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "lock_fixture.h"

namespace tandemfs {
namespace {

// A lock in kShared is never written back, so a change under it would be lost to the next holder.
TEST(DemotionDeathTest, DirtyLockDoesNotLeaveTheNode) {
  TestCluster cluster;
  cluster.read_version(0, kResource);
  cluster.nodes[0]->owner.journal[kResource] = 1;
  const auto revoke_lock = [&] {
    spdlog::set_default_logger(spdlog::stderr_logger_st("death_test"));
    cluster.write_version(1, kResource, 2);
  };
  EXPECT_DEATH(revoke_lock(), "is_dirty");
}

}  // namespace
}  // namespace tandemfs
