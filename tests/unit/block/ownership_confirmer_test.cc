#include "block/ownership_confirmer.h"

#include "base/planted_bug.h"
#include "protocol_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

class OwnershipConfirmerTest : public ProtocolFixture {
 protected:
  // Sees the record as it is at the start, and returns 10 ms later.
  Task<Status> check_owner_record() {
    ++check_count;
    const Status status = is_owner ? Status() : make_error(EBUSY);
    co_await sleep_for(10ms);
    co_return status;
  }

  bool is_owner = true;
  int check_count = 0;
  OwnershipConfirmer confirmer{[this] { return check_owner_record(); }};
};

TEST_F(OwnershipConfirmerTest, CheckThatStartedBeforeACallDoesNotConfirmIt) {
  const auto early_result = start(confirmer.confirm_ownership());
  simulator.run_for(1ms);
  is_owner = false;
  EXPECT_FALSE(run(confirmer.confirm_ownership()));
  EXPECT_EQ(*early_result, true);
}

TEST_F(OwnershipConfirmerTest, CallsThatArriveDuringOneCheckShareTheNext) {
  std::vector<std::shared_ptr<std::optional<bool>>> results;
  for (int index = 0; index < 50; ++index) {
    results.push_back(start(confirmer.confirm_ownership()));
    simulator.run_for(100us);
  }
  simulator.run_for(1s);
  for (const auto& result : results) {
    EXPECT_EQ(*result, true);
  }
  EXPECT_EQ(check_count, 2);
}

TEST_F(OwnershipConfirmerTest, FailedCheckAffectsNoLaterCall) {
  is_owner = false;
  EXPECT_FALSE(run(confirmer.confirm_ownership()));
  is_owner = true;
  EXPECT_TRUE(run(confirmer.confirm_ownership()));
}

// The server's lease stays valid, as if its clock had been stopped during the takeover.
class ReplacedServerTest : public OwnershipConfirmerTest {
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
    is_owner = false;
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
