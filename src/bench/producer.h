#pragma once

#include "bench/posix.h"
#include "bench/run_state.h"

namespace tandemfs::bench {

struct Schedule {
  Clock::time_point start;
  Clock::time_point warmup_end;
  Clock::time_point end;
};

// Delivers messages through the working directory until the schedule or the count ends.
void run_producer(RunState& state, size_t mount_index, const Schedule& schedule);

}  // namespace tandemfs::bench
