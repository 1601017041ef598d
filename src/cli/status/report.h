#pragma once

// The report of `tandemfs status`. Its fields are listed in docs/operations.md.

#include <nlohmann/json.hpp>

#include "membership/view.h"

namespace tandemfs {

using StatusReport = nlohmann::ordered_json;

// Fails only if no lock server answers. Omits what is on the volume if `config` has no block
// server.
Task<Result<StatusReport>> collect_status_report(Network& network, const ClusterConfig& config);

void print_status_report(const StatusReport& report);

// Returns one line of ASCII. Bytes of a name that are not UTF-8 become U+FFFD.
inline std::string format_json(const StatusReport& value) {
  return value.dump(-1, ' ', /*ensure_ascii=*/true, StatusReport::error_handler_t::replace);
}

}  // namespace tandemfs
