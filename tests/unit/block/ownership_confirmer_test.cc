#include "block/ownership_confirmer.h"

#include <semaphore>

#include "base/planted_bug.h"
#include "block/storage/owner_record_checker.h"
#include "protocol_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// A check sees the record as it is at its start, and returns once the test releases it.
class OwnershipConfirmerTest : public testing::Test {
 protected:
  using PendingResult = std::shared_ptr<std::optional<bool>>;

  Status check_owner_record() {
    const Status status = is_owner ? Status() : make_error(EBUSY);
    ++check_count;
    check_count.notify_all();
    check_permits.acquire();
    return status;
  }

  static Task<> store_result(OwnershipConfirmer& confirmer, PendingResult result) {
    *result = co_await confirmer.confirm_ownership();
  }

  Task<PendingResult> spawn_call(OwnershipConfirmer& confirmer) {
    const auto result = std::make_shared<std::optional<bool>>();
    calls.spawn(store_result(confirmer, result));
    co_await sleep_for(1ms);
    co_return result;
  }

  static Task<bool> await_result(PendingResult result) {
    while (!*result) {
      co_await sleep_for(1ms);
    }
    co_return **result;
  }

  // Returns once the first check has started.
  PendingResult start_call(size_t confirmer_index) {
    PendingResult result = loop.run(spawn_call(*confirmers[confirmer_index]));
    check_count.wait(0);
    return result;
  }

  bool wait_for_result(const PendingResult& result) { return loop.run(await_result(result)); }

  std::atomic<bool> is_owner = true;
  std::atomic<int> check_count = 0;
  std::counting_semaphore<> check_permits{0};
  EventLoop loop{generate_cluster_key()};
  OwnerRecordChecker checker{[this] { return check_owner_record(); }};
  std::array<std::unique_ptr<OwnershipConfirmer>, 2> confirmers = {checker.create_confirmer(loop),
                                                                   checker.create_confirmer(loop)};
  TaskScope calls;
};

TEST_F(OwnershipConfirmerTest, CheckThatStartedBeforeACallDoesNotConfirmIt) {
  const PendingResult early_result = start_call(0);
  is_owner = false;
  const std::array late_results = {start_call(0), start_call(1)};
  check_permits.release(100);
  EXPECT_TRUE(wait_for_result(early_result));
  EXPECT_FALSE(wait_for_result(late_results[0]));
  EXPECT_FALSE(wait_for_result(late_results[1]));
}

TEST_F(OwnershipConfirmerTest, CallsThatArriveDuringOneCheckShareTheNext) {
  std::vector<PendingResult> results(50);
  for (size_t index = 0; index < results.size(); ++index) {
    results[index] = start_call(index % confirmers.size());
  }
  check_permits.release(100);
  for (const PendingResult& result : results) {
    EXPECT_TRUE(wait_for_result(result));
  }
  EXPECT_EQ(check_count, 2);
}

TEST_F(OwnershipConfirmerTest, FailedCheckAffectsNoLaterCall) {
  check_permits.release(100);
  is_owner = false;
  EXPECT_FALSE(wait_for_result(start_call(0)));
  is_owner = true;
  EXPECT_TRUE(wait_for_result(start_call(0)));
}

class SimulatedConfirmer final : public OwnershipConfirmer {
 public:
  // Sees the record as it is at the start, and returns 10 ms later.
  Task<bool> confirm_ownership() override {
    const bool was_owner = is_owner;
    co_await sleep_for(10ms);
    co_return was_owner;
  }

  bool is_owner = true;
};

// The server's lease stays valid, as if its clock had been stopped during the takeover.
class ReplacedServerTest : public ProtocolFixture {
 protected:
  ~ReplacedServerTest() override { simulator.kill_all_processes(); }

  Task<> serve_with_confirmer() {
    const auto server = require_value(BlockServer::create(disk, fence_store, {}));
    const auto listener = require_value(server_process->listen(endpoint));
    HandshakeLimiter limiter(1);
    co_await server->serve_connection(co_await listener->accept(), disk, limiter, &confirmer);
  }

  // Returns the requests that succeed after the takeover, of those that need not write the device.
  std::vector<std::string> list_answered_requests() {
    server_process->kill();
    server_process = &simulator.create_process(endpoint.host);
    server_process->spawn(serve_with_confirmer());
    simulator.run_for(1ms);
    const auto client = connect_writer(0);
    confirmer.is_owner = false;
    const WriteSegment release{.length = kBlockBytes, .sectors = kReleasedSectors};
    const std::map<std::string, std::shared_ptr<std::optional<Status>>> results = {
        {"ping", start(client->confirm_registration())},
        {"flush", start(client->flush())},
        {"plain write", start(client->write(kMebibyte, ones, Durability::kVolatile))},
        {"durable release",
         start(client->write_batch({{&release, 1}, {}}, BatchMode::kDurable, Instant::min()))}};
    simulator.run_for(2 * kTimeout);
    std::vector<std::string> names;
    for (const auto& [name, result] : results) {
      if (result->value().has_value()) {
        names.push_back(name);
      }
    }
    return names;
  }

  SimulatedConfirmer confirmer;
};

TEST_F(ReplacedServerTest, AnswersNoRequestThatNeedNotWriteTheDevice) {
  EXPECT_EQ(list_answered_requests(), std::vector<std::string>());
}

#ifdef TANDEMFS_PLANTED_BUGS
TEST_F(ReplacedServerTest, DetectsPlantedBug) {
  planted_bug = PlantedBug::kConfirmByAnyWriteOrFlush;
  EXPECT_EQ(list_answered_requests(),
            (std::vector<std::string>{"durable release", "flush", "plain write"}));
  planted_bug = PlantedBug::kNone;
}
#endif

}  // namespace
}  // namespace tandemfs
