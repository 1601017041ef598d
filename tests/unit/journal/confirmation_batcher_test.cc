#include "journal/confirmation_batcher.h"

#include <spdlog/spdlog.h>

#include "base/planted_bug.h"
#include "unit/block/protocol_fixture.h"
#include "unit/journal/test_volume.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRoundTrip = 4ms;
constexpr Duration kFlushLatency = 2ms;
constexpr uint64_t kCallerCount = 12;

// A node's session, far from a block server whose other clients are near.
class BatchedSession : public ProtocolFixture {
 public:
  BatchedSession() {
    spdlog::set_level(spdlog::level::warn);
    simulator.get_network().set_latency({10us, 10us, 0});
    set_disk_latency(10us);
    restart_server({.flush_latency = kFlushLatency});
    simulator.get_network().set_link_delay("node", endpoint.host, kRoundTrip);
    volume_.superblock = simulator.run(format_volume(disk, {.slot_count = 2})).value();
    client_ = connect_writer(0);
    journal_ = run(Journal::open(*client_, volume_.superblock, 0, {})).value();
    run(create_batcher());
    for (int index = 0; index < 8; ++index) {
      run(commit_change(0));
      run(confirm_registration());
    }
  }
  ~BatchedSession() override {
    simulator.kill_all_processes();
    spdlog::set_level(initial_level_);
  }

  void saturate_array() {
    queue_delay_ = 1ms;
    simulator.get_network().set_queue_delay(endpoint.host, queue_delay_);
  }

  // Each caller makes a change after some confirmations.
  void start_callers(uint64_t caller_count) {
    for (uint64_t index = 0; index < caller_count; ++index) {
      node.spawn(run_caller(index));
    }
    simulator.run_for(200ms);
  }

  // Calls that begin at any time, and requests that prove nothing.
  void start_other_requests() {
    node.spawn(repeat([this] { return confirm_registration(); }, 700us));
    node.spawn(repeat([this] { return discard_status(client_->flush()); }, 3ms));
    node.spawn(repeat(
        [this] {
          return discard_status(
              client_->write(kDiskBytes - kSectorBytes, ones, Durability::kVolatile));
        },
        2ms));
  }

  // Returns whether a call is confirmed by a write that the server admitted before a fence, and
  // answers after the start of the call.
  bool is_confirmed_by_earlier_record() {
    node.spawn(commit_change(0));
    simulator.run_for(kRoundTrip / 2 + kFlushLatency / 2);
    SimulatedProcess& other = simulator.create_process(endpoint.host);
    const auto client = require_value(other.run(BlockClient::connect(other, endpoint, kTimeout)));
    require_value(other.run(client->fence(/*slot=*/0)));
    const uint64_t sequence = journal_->get_durable_sequence();
    node.spawn(confirm_registration());
    run_and_measure(100ms);
    EXPECT_EQ(journal_->get_durable_sequence(), sequence + 1);
    return confirmation_count > 0;
  }

  // Fences the session after `delay`, and lets the slot's next admission write. Returns how long
  // after the fence the latest confirmed call began.
  Duration fence_session(Duration delay) {
    SimulatedProcess& successor = simulator.create_process(endpoint.host);
    const auto client =
        require_value(successor.run(BlockClient::connect(successor, endpoint, kTimeout)));
    simulator.run_for(delay);
    // A fence takes effect on arrival. Its reply waits for the writes in progress.
    const Duration fence_time = simulator.get_elapsed_time() + 2 * queue_delay_ + 10us;
    require_value(successor.run(
        client->register_writer(require_value(successor.run(client->fence(/*slot=*/0))))));
    require_value(
        successor.run(client->write(kDiskBytes - kSectorBytes, twos, Durability::kDurable)));
    simulator.run_for(100ms);
    EXPECT_GT(latest_confirmed_start_time_, fence_time - 10 * kRoundTrip);
    return latest_confirmed_start_time_ - fence_time;
  }

 protected:
  void TestBody() override {}

  Task<> confirm_registration() {
    const Duration start_time = simulator.get_elapsed_time();
    co_await batcher_->confirm_registration();
    latest_confirmed_start_time_ = std::max(latest_confirmed_start_time_, start_time);
    max_confirmation_latency =
        std::max(max_confirmation_latency, simulator.get_elapsed_time() - start_time);
    ++confirmation_count;
  }

  Task<> commit_change(uint64_t index) {
    const Duration start_time = simulator.get_elapsed_time();
    const PageUpdate page = volume_.make_inode(volume_.get_inode_address(index), ++version_, 0);
    co_await journal_->wait_until_durable(journal_->append({&page, 1}, {}));
    max_commit_latency = std::max(max_commit_latency, simulator.get_elapsed_time() - start_time);
  }

  void run_and_measure(Duration duration) {
    max_confirmation_latency = max_commit_latency = {};
    confirmation_count = 0;
    simulator.run_for(duration);
  }

  uint64_t confirmation_count = 0;
  Duration max_confirmation_latency{};
  Duration max_commit_latency{};

 private:
  Task<> create_batcher() {
    batcher_.emplace(*client_, *journal_);
    co_return;
  }

  Task<> run_caller(uint64_t index) {
    Random& random = simulator.get_random();
    while (true) {
      co_await sleep_for(random.draw_duration(20us, 200us));
      co_await (random.draw_chance(0.25) ? commit_change(index) : confirm_registration());
    }
  }

  static Task<> discard_status(Task<Status> task) { std::ignore = co_await task; }

  static Task<> repeat(std::function<Task<>()> create_task, Duration interval) {
    TaskScope scope;
    while (true) {
      scope.spawn(create_task());
      co_await sleep_for(interval);
    }
  }

  const spdlog::level::level_enum initial_level_ = spdlog::get_level();
  TestVolume volume_;  // Only builds pages.
  std::unique_ptr<BlockClient> client_;
  std::unique_ptr<Journal> journal_;
  std::optional<ConfirmationBatcher> batcher_;
  Duration queue_delay_{};  // In each direction.
  uint64_t version_ = 0;
  Duration latest_confirmed_start_time_{};
};

// Returns the number of fences, at each phase of a batch, that a later call has failed to notice.
int count_unnoticed_fences(bool is_saturated) {
  int count = 0;
  for (Duration delay{}; delay < 20ms; delay += 250us) {
    BatchedSession session;
    if (is_saturated) {
      session.saturate_array();
    }
    session.start_other_requests();
    const uint64_t initial_count = get_counter("journal.confirmations_by_record");
    session.start_callers(kCallerCount);
    EXPECT_EQ(get_counter("journal.confirmations_by_record") > initial_count, is_saturated);
    count += session.fence_session(delay) > Duration::zero() ? 1 : 0;
  }
  return count;
}

TEST(ConfirmationBatcherFenceTest, NoCallThatBeginsAfterAFenceIsConfirmed) {
  EXPECT_EQ(count_unnoticed_fences(/*is_saturated=*/false), 0);
  EXPECT_EQ(count_unnoticed_fences(/*is_saturated=*/true), 0);
}

TEST(ConfirmationBatcherFenceTest, RecordInFlightConfirmsNoLaterCall) {
  EXPECT_FALSE(BatchedSession().is_confirmed_by_earlier_record());
}

#ifdef TANDEMFS_PLANTED_BUGS
TEST(ConfirmationBatcherFenceTest, DetectsPlantedBugs) {
  planted_bug = PlantedBug::kConfirmBySentBatch;
  EXPECT_GT(count_unnoticed_fences(/*is_saturated=*/false), 0);
  EXPECT_GT(count_unnoticed_fences(/*is_saturated=*/true), 0);
  planted_bug = PlantedBug::kConfirmByEarlierRecord;
  EXPECT_TRUE(BatchedSession().is_confirmed_by_earlier_record());
  planted_bug = PlantedBug::kNone;
}
#endif

using ConfirmationBatcherTest = BatchedSession;

uint64_t count_requests() {
  return get_counter("block.client.pings") + get_counter("journal.records");
}

TEST_F(ConfirmationBatcherTest, BusyNodeSendsOneRequestForAllCallersToASaturatedArray) {
  saturate_array();
  start_callers(kCallerCount);
  const uint64_t initial_count = count_requests();
  run_and_measure(1s);
  EXPECT_GT(confirmation_count, 7 * (count_requests() - initial_count));
}

TEST_F(ConfirmationBatcherTest, CallersThatReturnTogetherShareTheNextPing) {
  start_callers(3);
  run_and_measure(1s);
  // If the first caller takes a ping for itself, there are 330.
  EXPECT_GT(confirmation_count, 400);
}

TEST_F(ConfirmationBatcherTest, SingleCallerWaitsOnlyForItsOwnRequest) {
  start_callers(1);
  run_and_measure(1s);
  EXPECT_LT(max_confirmation_latency, kRoundTrip + 300us);
  EXPECT_LT(max_commit_latency, kRoundTrip + kFlushLatency + 300us);
}

TEST_F(ConfirmationBatcherTest, RecordsWaitForNoBatchUnlessTheArrayIsSaturated) {
  start_callers(kCallerCount);
  run_and_measure(1s);
  EXPECT_LT(max_commit_latency, kRoundTrip + kFlushLatency + 300us);
}

TEST_F(ConfirmationBatcherTest, BriefQueueIsNoSaturation) {
  start_callers(kCallerCount);
  const uint64_t initial_count = get_counter("journal.confirmations_by_record");
  saturate_array();
  simulator.run_for(45ms);
  simulator.get_network().set_queue_delay(endpoint.host, {});
  simulator.run_for(1s);
  EXPECT_EQ(get_counter("journal.confirmations_by_record"), initial_count);
}

TEST_F(ConfirmationBatcherTest, StalledDiskDoesNotStallConfirmations) {
  saturate_array();
  start_other_requests();
  start_callers(kCallerCount);
  set_disk_latency(500ms);
  run_and_measure(700ms);
  EXPECT_GT(max_commit_latency, 500ms);
  EXPECT_LT(max_confirmation_latency, 60ms);
}

}  // namespace
}  // namespace tandemfs
