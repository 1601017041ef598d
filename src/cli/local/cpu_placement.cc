#include "cli/local/cpu_placement.h"

#include <algorithm>

namespace tandemfs {
namespace {

// With fewer, the servers' share is too small for a load that is mostly theirs.
constexpr size_t kMinDividedCpuCount = 8;
constexpr size_t kMinServerCpuCount = 2;

bool is_oversubscribed(size_t cpu_count, uint32_t node_count) {
  return cpu_count >= kMinDividedCpuCount && node_count >= cpu_count;
}

void set_scheduling_policy(int policy) {
  const sched_param parameters{};
  sched_setscheduler(0, policy, &parameters);
}

}  // namespace

std::vector<int> select_cpus(std::vector<int> cpus, ProcessId process, uint32_t node_count) {
  if (!is_oversubscribed(cpus.size(), node_count)) {
    return cpus;
  }
  const size_t server_cpu_count = std::max(cpus.size() / 5, kMinServerCpuCount);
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
  uses_batch_policy_ = process.role == Role::kNode && is_oversubscribed(cpus.size(), node_count) &&
                       sched_getscheduler(0) == SCHED_OTHER;
  if (uses_batch_policy_) {
    set_scheduling_policy(SCHED_BATCH);
  }
  cpu_set_t selected_cpus{};
  for (const int cpu : select_cpus(std::move(cpus), process, node_count)) {
    CPU_SET(cpu, &selected_cpus);
  }
  sched_setaffinity(0, sizeof(selected_cpus), &selected_cpus);
}

ScopedCpuPlacement::~ScopedCpuPlacement() {
  sched_setaffinity(0, sizeof(original_cpus_), &original_cpus_);
  if (uses_batch_policy_) {
    set_scheduling_policy(SCHED_OTHER);
  }
}

}  // namespace tandemfs
