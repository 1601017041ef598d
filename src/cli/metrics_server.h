#pragma once

// Serves the process's counters, gauges and latency histograms to Prometheus, from threads of its
// own. A scrape only reads atomic variables, so it wakes no event loop.

#include "cli/settings.h"

namespace tandemfs {

// Each process adds its offset and its id to the configured port, so that all processes of a
// cluster can share one configuration file and one machine.
enum class MetricsPortOffset : uint16_t { kBlockServer = 0, kLockServer = 10, kNode = 100 };

// Serves until the process exits. Fails if a configured address is unavailable. If the default one
// is, selects a free port.
Status start_metrics_server(const Settings& settings, MetricsPortOffset offset, uint32_t id);

}  // namespace tandemfs
