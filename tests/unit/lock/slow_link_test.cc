// A node behind a slow link returns all its exclusive locks when another node asks for one.

#include "lock_fixture.h"

namespace tandemfs {
namespace {

class SlowLinkTest : public LockFixture {
 protected:
  static constexpr ResourceId kUnrequestedResource = 2 * kResource;
  static constexpr ResourceId kSharedResource = 3 * kResource;

  void SetUp() override {
    cluster.write_version(0, kResource, 1);
    cluster.write_version(0, kUnrequestedResource, 2);
    cluster.read_version(0, kSharedResource);
  }

  void revoke_one_lock() {
    EXPECT_EQ(cluster.read_version(1, kResource), 1);
    cluster.simulator.run_for(1s);
  }

  TestCluster cluster;
};

TEST_F(SlowLinkTest, RevocationReturnsTheOtherExclusiveLocks) {
  cluster.simulator.get_network().set_latency({.minimum = 50ms, .maximum = 60ms});
  cluster.simulator.run_for(2s);
  EXPECT_EQ(cluster.get_mode(0, kUnrequestedResource), kExclusive);
  revoke_one_lock();
  EXPECT_EQ(cluster.get_mode(0, kUnrequestedResource), kNone);
  EXPECT_EQ(cluster.get_mode(0, kSharedResource), kShared);
  EXPECT_EQ(cluster.read_version(1, kUnrequestedResource), 2);
}

TEST_F(SlowLinkTest, OnePauseOfTheServerReturnsNothing) {
  cluster.servers[0]->process.pause();
  cluster.simulator.run_for(1s);
  cluster.servers[0]->process.resume();
  revoke_one_lock();
  EXPECT_EQ(cluster.get_mode(0, kUnrequestedResource), kExclusive);
}

}  // namespace
}  // namespace tandemfs
