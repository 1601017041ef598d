#include "cli/local/cpu_placement.h"

#include <gmock/gmock.h>

namespace tandemfs {
namespace {

using testing::ElementsAre;

const std::vector<int> kCpus = {2, 3, 4, 5, 10, 11, 12, 13, 14};

TEST(CpuPlacementTest, ServersAndNodesOfAnOversubscribedClusterShareNoCpu) {
  EXPECT_THAT(select_cpus(kCpus, {Role::kBlockServer}, 9), ElementsAre(2, 3, 4));
  EXPECT_THAT(select_cpus(kCpus, {Role::kLockServer, 2}, 9), ElementsAre(2, 3, 4));
  EXPECT_THAT(select_cpus(kCpus, {Role::kNode, 0}, 9), ElementsAre(5));
  EXPECT_THAT(select_cpus(kCpus, {Role::kNode, 5}, 9), ElementsAre(14));
  EXPECT_THAT(select_cpus(kCpus, {Role::kNode, 7}, 9), ElementsAre(10));
}

TEST(CpuPlacementTest, FewNodesOrFewCpusAreNotDivided) {
  EXPECT_EQ(select_cpus(kCpus, {Role::kNode, 0}, 8), kCpus);
  EXPECT_THAT(select_cpus({0, 1}, {Role::kBlockServer}, 64), ElementsAre(0, 1));
}

}  // namespace
}  // namespace tandemfs
