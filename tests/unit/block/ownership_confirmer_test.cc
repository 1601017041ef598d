#include "block/ownership_confirmer.h"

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

}  // namespace
}  // namespace tandemfs
