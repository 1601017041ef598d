#pragma once

#include "scale/population.h"

namespace tandemfs::scale {

struct Measurement {
  std::string name;
  uint64_t operation_count = 0;
  Duration duration{};
  Costs costs{};
};

struct ProbeOptions {
  uint64_t batch_count = 0;  // Of the population so far.
  uint64_t operation_count = 0;
  size_t concurrency = 0;
};

// Measures a mount, and then create, lookup, unlink and rename, in /hot/new and in random
// mailboxes. Each measurement has a mount of its own, so it starts with empty caches and its costs
// include all deferred writes. Leaves the same files as it found.
Task<Result<std::vector<Measurement>>> run_probes(Network& network, MountOptions mount_options,
                                                  ProbeOptions options);

}  // namespace tandemfs::scale
