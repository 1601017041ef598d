#pragma once

#include "known_bugs/known_bug.h"
#include "recovery_fixture.h"

namespace tandemfs {

// The longest stall that one node may cause on another.
inline constexpr Duration kMaxStall = std::chrono::seconds(3);

// Adds calls that run while the test continues.
class SimulatedStallTest : public FaultInjectionTest {
 protected:
  struct CallState {
    std::optional<int> error;  // 0 or errno, once the call has returned.
    Duration duration{};
  };
  using PendingCall = std::shared_ptr<const CallState>;

  using FaultInjectionTest::FaultInjectionTest;

  template <typename T>
  PendingCall start_call(uint32_t node, Task<Result<T>> task) {
    const auto state = std::make_shared<CallState>();
    cluster.spawn_client(node, record_result(std::move(task), state));
    return state;
  }

  // `name` must outlive the call.
  PendingCall start_create(uint32_t node, InodeId directory, std::string_view name) {
    return start_call(node, get_node(node).create(caller, directory, name, {.mode = S_IFREG}));
  }

  // Returns false if the call is still pending after `timeout`. Expects no error.
  bool wait_for_call(const PendingCall& call, Duration timeout = std::chrono::minutes(5)) {
    const bool has_returned = simulator.run_until([&] { return call->error.has_value(); }, timeout);
    EXPECT_EQ(call->error.value_or(0), 0);
    return has_returned;
  }

 private:
  template <typename T>
  Task<> record_result(Task<Result<T>> task, std::shared_ptr<CallState> state) {
    const Duration start_time = simulator.get_elapsed_time();
    state->error = get_error(co_await task);
    state->duration = simulator.get_elapsed_time() - start_time;
  }
};

}  // namespace tandemfs
