#pragma once

#include <gmock/gmock.h>

#include "test_cluster.h"

namespace tandemfs {

using namespace std::chrono_literals;
using enum LockMode;

inline constexpr ResourceId kResource = 0x1000;

// The increase of a counter since construction.
class CounterDelta {
 public:
  explicit CounterDelta(std::string name)
      : name_(std::move(name)), initial_value_(get_counter(name_)) {}

  uint64_t get_value() const { return get_counter(name_) - initial_value_; }

 private:
  std::string name_;
  uint64_t initial_value_;
};

// Fails the test if either end detected a protocol violation, which a reconnection would hide.
class LockFixture : public testing::Test {
 protected:
  void TearDown() override {
    EXPECT_EQ(server_errors_.get_value(), 0);
    EXPECT_EQ(client_errors_.get_value(), 0);
  }

 private:
  CounterDelta server_errors_{"lock.server.protocol_errors"};
  CounterDelta client_errors_{"lock.client.protocol_errors"};
};

// Runs a task in a process, and tells whether it has finished. Destruction cancels it.
class BackgroundTask {
 public:
  template <typename T>
  BackgroundTask(SimulatedProcess& process, Task<T> task) {
    const Scheduler::Activation activation(process);
    scope_.spawn(run_task(std::move(task)));
  }

  bool is_finished() const { return is_finished_; }

 private:
  template <typename T>
  Task<> run_task(Task<T> task) {
    co_await task;
    is_finished_ = true;
  }

  bool is_finished_ = false;
  TaskScope scope_;
};

}  // namespace tandemfs
