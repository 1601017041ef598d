#pragma once

// The sequential specification of one partition: a group of file names, a register, or the
// directory tree.

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "history/checker/history.h"

namespace tandemfs::history {

// An operation as the linearizability search sees it.
struct Step {
  enum class Outcome {
    kAsLogged,
    // Interrupted, but known to have succeeded.
    kSucceeded,
    // Either succeeded or had no effect.
    kUnknown,
  };

  const Operation* operation = nullptr;
  Outcome outcome = Outcome::kAsLogged;
  // For a store to a mapping that its node may lose. With may_rejoin it may also apply it again.
  std::optional<Disturbance> disturbance;
  // For such a store: its close succeeded, so it must not stay undone.
  bool is_confirmed = false;
};

// A change that has taken effect, and that may still be undone or applied again.
struct VolatileChange {
  auto operator<=>(const VolatileChange&) const = default;

  const Step* step = nullptr;
  uint8_t slot = 0;
  uint64_t old_value = 0;
  uint64_t new_value = 0;
  bool is_undone = false;
};

struct State {
  auto operator<=>(const State&) const = default;

  // For a group, the file id at each name, or 0. For the tree, the parent of each directory.
  // For a register, slot 0 has its value.
  std::array<uint64_t, kTreeDirectoryCount + 1> slots{};
  std::vector<VolatileChange> volatile_changes;
};

// File ids from this one on match no read and no stat.
inline constexpr uint64_t kUnobservedFileId = uint64_t{1} << 63;

// Whether the step leaves State::slots unchanged.
bool is_observation(const Step& step);

// Applies the step. Returns false, leaving `state` unspecified, if its result is impossible there.
bool apply_step(const Step& step, State& state);

// Returns the states that one undone or repeated change leads to, no later than time `now`.
std::vector<State> list_recovery_transitions(const State& state, Time now);

std::string describe_state(const State& state);

}  // namespace tandemfs::history
