#pragma once

#include <string>
#include <vector>

#include "history/driver/network.h"
#include "history/driver/options.h"

namespace tandemfs::history {

// How a fault differs from the plain one of its kind.
enum class FaultVariant {
  kPlain,
  // A kill that starts with SIGTERM.
  kPlannedStop,
  // A stop: SIGKILL of the node process, which its supervisor replaces behind the same mounts.
  kProcessKill,
  // A stop: `tandemfs reload`.
  kReload,
  // A partition that drops nothing, but limits the bandwidth of the host's link.
  kSlowLink,
};

// A fault whose start and end are offsets from the start of its round.
struct PlannedFault : Fault {
  std::vector<Link> blocked_links;
  FaultVariant variant = FaultVariant::kPlain;
  uint32_t link_kilobits_per_second = 0;
  // It hits its node when a change that is not durable has just returned, and not in a rename.
  bool follows_unsynced_change = false;
};

// Faults with distinct targets. The cluster must recover from one round before the next starts.
using Round = std::vector<PlannedFault>;

std::vector<std::string> get_fault_type_names();

// Depends only on the options, the seed included. Except when everything is killed, one lock server
// stays healthy, so a lock server's fault never justifies fencing a node.
std::vector<Round> plan_faults(const DriverOptions& options);

}  // namespace tandemfs::history
