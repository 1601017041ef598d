#pragma once

#include <string>
#include <vector>

#include "history/driver/network.h"
#include "history/driver/options.h"

namespace tandemfs::history {

// A fault whose start and end are offsets from the start of its round.
struct PlannedFault : Fault {
  std::vector<Link> blocked_links;
  // A kill that starts with SIGTERM.
  bool is_planned_stop = false;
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
