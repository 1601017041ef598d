#pragma once

// The kernel holds a directory's mutex while a reader waits for the scan, so consumers that list a
// busy directory without pause leave their mount no time for renames into it. The node therefore
// delays their next opendir, during which the kernel holds no lock. Each listing then finds more
// messages for the same work. See journal/listings.md.

#include <boost/unordered/unordered_flat_map.hpp>

#include "fs/types.h"
#include "runtime/scheduler.h"

namespace tandemfs {

class ListingPacer {
 public:
  // A scan of a directory that several nodes are writing has just ended.
  void record_scan(InodeId directory, Instant start_time) {
    if (next_start_times_.size() >= kMaxDirectoryCount) {
      next_start_times_.clear();
    }
    const Instant now = get_time();
    next_start_times_[directory.number] =
        now + std::min(kDelayFactor * (now - start_time), kMaxDelay);
  }

  Instant get_next_start_time(InodeId directory) const {
    const auto found = next_start_times_.find(directory.number);
    return found == next_start_times_.end() ? Instant::min() : found->second;
  }

 private:
  // Scans then take a ninth of the time.
  static constexpr int kDelayFactor = 8;
  static constexpr Duration kMaxDelay = std::chrono::milliseconds(400);
  static constexpr size_t kMaxDirectoryCount = 4096;

  boost::unordered_flat_map<uint64_t, Instant> next_start_times_;  // By inode number.
};

}  // namespace tandemfs
