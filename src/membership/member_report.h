#pragma once

#include <cstdint>

#include "base/versions.h"
#include "membership/clock_mode.h"

namespace tandemfs {

// What a node knows of the volume's size. See fs/allocation/volume_growth.h.
struct KnownGeometry {
  uint64_t addressable_chunk_count = 0;
  uint64_t allocatable_chunk_count = 0;

  bool operator==(const KnownGeometry&) const = default;
};

// What one lock server knows of a connected node that has an admission or is rejoining.
struct MemberReport {
  uint32_t node_id = 0;
  uint32_t join_token = 0;
  int64_t heartbeat_age_ns = 0;
  // Until the node is fenced without a further heartbeat. Negative unless the server is the
  // coordinator.
  int64_t remaining_lease_ns = -1;
  uint32_t is_rejoining = 0;
  uint32_t is_refused = 0;  // Of a rejoining process, which may have exited since.
  KnownGeometry geometry;
  ClockReport clock;
  FixedText<64> address;
  ProgramVersion program_version;
};

}  // namespace tandemfs
