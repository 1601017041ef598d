#pragma once

#include <cstdint>
#include <string_view>

namespace tandemfs {

// Whether a node's machine can be stopped together with its clock. See journal/clock-mode.md.
enum class ClockMode : uint32_t {
  kStoppable,   // The node confirms its admission at the block server for each call.
  kContinuous,  // The node trusts its lease instead.
};

constexpr std::string_view get_clock_mode_name(ClockMode mode) {
  return mode == ClockMode::kContinuous ? "continuous" : "stoppable";
}

inline constexpr int kStalledCallLeases = 10;

// How a node confirms its admission, and what its callers wait for.
struct ClockReport {
  ClockMode declared_mode = ClockMode::kStoppable;
  // Nonzero once a coordinator has let the current admission trust its lease.
  uint8_t trusts_lease = 0;
  uint8_t has_stalled_call = 0;  // Nonzero while a call has waited for kStalledCallLeases.
  // The share of about the last second in which a call waited for a ping.
  uint8_t ping_wait_percent = 0;
  // The same for renames between directories, on the mount with the largest share.
  uint8_t serial_section_percent = 0;
};

}  // namespace tandemfs
