#pragma once

// The sequential specification of one partition: a group of file names, a register, or the
// directory tree.

#include <array>
#include <string>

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
};

struct State {
  auto operator<=>(const State&) const = default;

  // For a group, the file id at each name, or 0. For the tree, the parent of each directory.
  // For a register, slot 0 has its value.
  std::array<uint64_t, kTreeDirectoryCount + 1> slots{};
};

// File ids from this one on match no read and no stat.
inline constexpr uint64_t kUnobservedFileId = uint64_t{1} << 63;

// Whether the step leaves State::slots unchanged.
bool is_observation(const Step& step);

// Applies the step. Returns false, leaving `state` unspecified, if its result is impossible there.
bool apply_step(const Step& step, State& state);

std::string describe_state(const State& state);

}  // namespace tandemfs::history
