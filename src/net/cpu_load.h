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
  // Returns 0 if the count is unknown.
  double get_threads_per_cpu(Instant now);

 private:
  void update_sample(Instant now);

  FileDescriptor load_file_;
  Instant next_sample_time_ = Instant::min();
  double threads_per_cpu_ = 0;
  bool has_spare_cpus_ = false;
};

}  // namespace tandemfs
