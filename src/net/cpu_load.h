#pragma once

#include "base/file_descriptor.h"
#include "runtime/scheduler.h"

namespace tandemfs {

// Samples how many threads of the whole machine are runnable.
class CpuLoad {
 public:
  CpuLoad();

  // Whether they recently needed at most half of the CPUs that this process may use.
  bool has_spare_cpus(Instant now);

 private:
  FileDescriptor load_file_;
  Instant next_sample_time_ = Instant::min();
  bool has_spare_cpus_ = false;
};

}  // namespace tandemfs
