// Compares the sweep with a search of all permutations, on random small histories.

#include "history/checker/linearizability.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <bitset>
#include <random>

namespace tandemfs::history {
namespace {

constexpr size_t kOperationCount = 7;

// `remaining` has a bit for each step that is not yet ordered.
bool has_serial_order(const History& history, std::span<const Step> steps, const State& state,
                      std::bitset<kOperationCount> remaining) {
  for (size_t index = 0; index < steps.size(); ++index) {
    bool is_minimal = remaining[index];
    for (size_t other = 0; other < steps.size(); ++other) {
      is_minimal &=
          !remaining[other] || !history.is_before(*steps[other].operation, *steps[index].operation);
    }
    const auto rest = std::bitset(remaining).reset(index);
    State next = state;
    if (is_minimal &&
        ((apply_step(steps[index], next) && has_serial_order(history, steps, next, rest)) ||
         (steps[index].outcome == Step::Outcome::kUnknown &&
          has_serial_order(history, steps, state, rest)))) {
      return true;
    }
  }
  return remaining.none();
}

std::vector<Operation> draw_operations(std::mt19937_64& random) {
  constexpr std::array kKinds = {Kind::kDeliver,       Kind::kDeliver, Kind::kLink, Kind::kMove,
                                 Kind::kUnlink,        Kind::kRead,    Kind::kRead, Kind::kStat,
                                 Kind::kMoveNoReplace, Kind::kExchange};
  std::vector<Operation> operations(kOperationCount);
  Time start = 0;
  for (Operation& operation : operations) {
    operation.kind = kKinds[random() % kKinds.size()];
    operation.target = random() % 2;
    operation.source = 1 - operation.target;
    operation.value = 1 + random() % 2;
    if (operation.kind == Kind::kStat) {
      operation.value = get_file_size(operation.value);
    }
    if (operation.kind != Kind::kDeliver && random() % 3 == 0) {
      operation.error = operation.kind == Kind::kLink ? EEXIST : ENOENT;
    }
    operation.node = random() % 2;
    operation.start = start += static_cast<Time>(random() % 6);
    operation.end = start + static_cast<Time>(random() % 12);
  }
  return operations;
}

TEST(Linearizability, AgreesWithExhaustiveSearch) {
  std::mt19937_64 random(1);
  std::array<int, 2> result_counts{};
  for (int trial = 0; trial < 40'000; ++trial) {
    const Time clock_error = trial % 2;
    const History history = History::merge_logs({}, {}, {.clock_error = clock_error}).value();
    const std::vector<Operation> operations = draw_operations(random);
    std::vector<Step> steps;
    for (const Operation& operation : operations) {
      Step& step = steps.emplace_back(Step{&operation});
      // With a clock error, the sweep does not order a node's calls after its interrupted ones.
      if (clock_error == 0 && !is_observation(step) && random() % 5 == 0) {
        step.outcome = Step::Outcome::kUnknown;
      }
    }
    const bool expected = has_serial_order(history, steps, {}, ~std::bitset<kOperationCount>());
    ASSERT_EQ(check_linearizability(history, steps).empty(), expected) << "trial " << trial;
    ++result_counts[expected ? 1 : 0];
  }
  EXPECT_GT(std::ranges::min(result_counts), 2000);
}

}  // namespace
}  // namespace tandemfs::history
