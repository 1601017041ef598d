#include "cli/local/cpu_placement.h"

namespace tandemfs {
namespace {
// With fewer, the servers' share is too small for a load that is mostly theirs.
constexpr size_t kMinDividedCpuCount = 8;
}  // namespace

std::vector<int> select_cpus(std::vector<int> cpus, ProcessId process, uint32_t node_count) {
  if (cpus.size() < kMinDividedCpuCount || node_count < cpus.size()) {
    return cpus;
  }
  const size_t server_cpu_count = cpus.size() / 3;
  if (process.role == Role::kNode) {
    return {cpus[server_cpu_count + process.index % (cpus.size() - server_cpu_count)]};
  }
  cpus.resize(server_cpu_count);
  return cpus;
}

// If a call fails, as on a machine with more than CPU_SETSIZE CPUs, the affinity stays as it is.
ScopedCpuPlacement::ScopedCpuPlacement(ProcessId process, uint32_t node_count) {
  sched_getaffinity(0, sizeof(original_cpus_), &original_cpus_);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &original_cpus_)) {
      cpus.push_back(cpu);
    }
  }
  cpu_set_t selected_cpus{};
  for (const int cpu : select_cpus(std::move(cpus), process, node_count)) {
    CPU_SET(cpu, &selected_cpus);
  }
  sched_setaffinity(0, sizeof(selected_cpus), &selected_cpus);
}

ScopedCpuPlacement::~ScopedCpuPlacement() {
  sched_setaffinity(0, sizeof(original_cpus_), &original_cpus_);
}

}  // namespace tandemfs
