#pragma once

// What the callers of the filesystem wait for. Background work is not recorded, so the sums add up
// to the callers' latency; see "Where the time goes" in docs/benchmark.md.

#include "runtime/latency_histogram.h"

namespace tandemfs {

inline LatencyHistogram lock_wait_latency("fs.wait", "lock");
inline LatencyHistogram page_wait_latency("fs.wait", "page_read");
inline LatencyHistogram journal_wait_latency("fs.wait", "journal");
inline LatencyHistogram ping_wait_latency("fs.wait", "ping");
// Splits, space, kernel caches and the like.
inline LatencyHistogram other_wait_latency("fs.wait", "other");

}  // namespace tandemfs
