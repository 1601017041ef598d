#include "lock_fixture.h"

namespace tandemfs {
namespace {

// A call of acquire_unless_overwritten.
class Overwrite {
 public:
  Overwrite(TestCluster& cluster, uint32_t slot, std::string key)
      : cluster_(cluster), node_(*cluster.nodes[slot]), key_(std::move(key)) {
    {
      const Scheduler::Activation activation(node_.process);
      scope_.spawn(acquire_lock());
    }
    cluster_.run_until_quiescent();
  }

  bool is_waiting() const { return !guard_; }
  bool is_granted() const { return guard_ && *guard_; }
  bool is_coalesced() const { return guard_ && !*guard_; }

  // Changes the value, and releases the guard.
  void commit_change(bool is_overwrite = true) {
    ASSERT_TRUE(is_granted());
    {
      const Scheduler::Activation activation(node_.process);
      node_.owner.write_version(kResource, *guard_, 1);
      if (is_overwrite) {
        guard_->record_overwrite(key_);
      }
      guard_.reset();
    }
    cluster_.run_until_quiescent();
  }

 private:
  Task<> acquire_lock() {
    guard_ = co_await node_.client->acquire_unless_overwritten(kResource, key_);
  }

  TestCluster& cluster_;
  TestNode& node_;
  std::string key_;
  std::optional<LockGuard> guard_;
  TaskScope scope_;
};

class CoalescingTest : public LockFixture {
 protected:
  TestCluster cluster_{{.node_count = 5}};
};

TEST_F(CoalescingTest, OnlyAGrantAfterTheRequestCoalescesIt) {
  Overwrite first(cluster_, 0, "a");
  Overwrite second(cluster_, 1, "a");
  const Overwrite third(cluster_, 2, "a");
  first.commit_change();
  EXPECT_TRUE(third.is_waiting());
  Overwrite late(cluster_, 3, "a");
  second.commit_change();
  EXPECT_TRUE(third.is_coalesced());
  EXPECT_EQ(cluster_.get_mode(2, kResource), kNone);
  late.commit_change();
  EXPECT_EQ(cluster_.get_counts().waiter_count, 0);
}

TEST_F(CoalescingTest, NeedsAnOverwriteOfTheSameKey) {
  Overwrite first(cluster_, 0, "a");
  Overwrite other_change(cluster_, 1, "a");
  Overwrite other_key(cluster_, 2, "b");
  Overwrite last(cluster_, 3, "a");
  first.commit_change();
  other_change.commit_change(/*is_overwrite=*/false);
  other_key.commit_change();
  last.commit_change();
}

TEST_F(CoalescingTest, WaitsUntilTheOverwriteIsWrittenBack) {
  Overwrite first(cluster_, 0, "a");
  Overwrite second(cluster_, 1, "a");
  const Overwrite third(cluster_, 2, "a");
  first.commit_change();
  cluster_.nodes[1]->owner.write_back_latency = 200ms;
  second.commit_change();
  EXPECT_TRUE(third.is_waiting());
  cluster_.simulator.run_for(200ms);
  EXPECT_TRUE(third.is_coalesced());
}

TEST_F(CoalescingTest, LocalCallerThatArrivesAfterTheRequestIsNotCoalescedWithIt) {
  Overwrite first(cluster_, 0, "a");
  Overwrite second(cluster_, 1, "a");
  const Overwrite early(cluster_, 2, "a");
  first.commit_change();
  Overwrite late(cluster_, 2, "a");
  second.commit_change();
  EXPECT_TRUE(early.is_coalesced());
  late.commit_change();
}

TEST_F(CoalescingTest, OverwriteOfANodeThatFailsCoalescesNothing) {
  Overwrite first(cluster_, 0, "a");
  auto second = std::make_unique<Overwrite>(cluster_, 1, "a");
  Overwrite third(cluster_, 2, "a");
  first.commit_change();
  cluster_.nodes[1]->owner.write_back_latency = 1h;
  second->commit_change();
  second.reset();
  cluster_.kill_node(1);
  cluster_.recover_node(1);
  cluster_.publish_view();
  cluster_.run_until_quiescent();
  third.commit_change();
}

}  // namespace
}  // namespace tandemfs
