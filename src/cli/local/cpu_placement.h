#pragma once

// Where a local cluster has at least as many nodes as CPUs, the kernel tends to wake them on busy
// CPUs, and a real-time server can keep one from running. The servers then share a fifth of the
// CPUs, and each node is bound to one of the rest. It runs in SCHED_BATCH, so that a request does
// not interrupt another node on that CPU. See journal/wakeups.md.

#include <sched.h>

#include <vector>

#include "cli/local/cluster_directory.h"

namespace tandemfs {

// Returns the subset of `cpus` on which `process` should run.
std::vector<int> select_cpus(std::vector<int> cpus, ProcessId process, uint32_t node_count);

// Restricts the calling thread, and so the processes that it starts, to select_cpus of its own, and
// sets their scheduling policy.
class ScopedCpuPlacement {
 public:
  ScopedCpuPlacement(ProcessId process, uint32_t node_count);
  ScopedCpuPlacement(const ScopedCpuPlacement&) = delete;
  ScopedCpuPlacement& operator=(const ScopedCpuPlacement&) = delete;
  ~ScopedCpuPlacement();

 private:
  cpu_set_t original_cpus_{};
  bool uses_batch_policy_ = false;
};

}  // namespace tandemfs
