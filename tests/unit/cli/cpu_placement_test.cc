#include "cli/local/cpu_placement.h"

#include <gmock/gmock.h>

#include <numeric>

namespace tandemfs {
namespace {

using testing::ElementsAre;

const std::vector<int> kCpus = {2, 3, 4, 5, 10, 11, 12, 13, 14};

TEST(CpuPlacementTest, ServersAndNodesOfAnOversubscribedClusterShareNoCpu) {
  EXPECT_THAT(select_cpus(kCpus, {Role::kBlockServer}, 9), ElementsAre(2, 3));
  EXPECT_THAT(select_cpus(kCpus, {Role::kLockServer, 2}, 9), ElementsAre(2, 3));
  EXPECT_THAT(select_cpus(kCpus, {Role::kNode, 0}, 9), ElementsAre(4));
  EXPECT_THAT(select_cpus(kCpus, {Role::kNode, 6}, 9), ElementsAre(14));
  EXPECT_THAT(select_cpus(kCpus, {Role::kNode, 8}, 9), ElementsAre(5));
}

TEST(CpuPlacementTest, ServersGetAFifthOfManyCpus) {
  std::vector<int> cpus(32);
  std::iota(cpus.begin(), cpus.end(), 0);
  EXPECT_THAT(select_cpus(cpus, {Role::kBlockServer}, 64), ElementsAre(0, 1, 2, 3, 4, 5));
}

TEST(CpuPlacementTest, OnlyABoundNodeRunsInTheBatchPolicy) {
  const auto count_cpus = [] {
    cpu_set_t cpus{};
    sched_getaffinity(0, sizeof(cpus), &cpus);
    return CPU_COUNT(&cpus);
  };
  const int cpu_count = count_cpus();
  const int policy = sched_getscheduler(0);
  for (const Role role : {Role::kNode, Role::kBlockServer}) {
    const ScopedCpuPlacement placement({role}, CPU_SETSIZE);
    const bool is_batch = role == Role::kNode && count_cpus() < cpu_count && policy == SCHED_OTHER;
    EXPECT_EQ(sched_getscheduler(0), is_batch ? SCHED_BATCH : policy);
  }
  EXPECT_EQ(count_cpus(), cpu_count);
}

TEST(CpuPlacementTest, FewNodesOrFewCpusAreNotDivided) {
  EXPECT_EQ(select_cpus(kCpus, {Role::kNode, 0}, 8), kCpus);
  EXPECT_THAT(select_cpus({0, 1}, {Role::kBlockServer}, 64), ElementsAre(0, 1));
}

}  // namespace
}  // namespace tandemfs
