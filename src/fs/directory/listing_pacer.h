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
  void record_scan(InodeId directory, Instant start_time, size_t reader_count) {
    if (directories_.size() >= kMaxDirectoryCount) {
      directories_.clear();
    }
    const Instant now = get_time();
    Directory& state = directories_[directory.number];
    state.next_start_time = now + std::min(kDelayFactor * (now - start_time), kMaxDelay);
    state.gathering_duration =
        reader_count > 1 ? std::min((now - start_time) / 4, kMaxGatheringDuration) : Duration();
  }

  Instant get_next_start_time(InodeId directory) const {
    return get_state(directory).next_start_time;
  }

  // How long a scan waits for further readers. Those that were delayed together arrive at about the
  // same time, and the first would otherwise get a scan of its own.
  Duration get_gathering_duration(InodeId directory) const {
    const Directory state = get_state(directory);
    const Instant now = get_time();
    return now >= state.next_start_time && now < state.next_start_time + kMaxDelay
               ? state.gathering_duration
               : Duration();
  }

 private:
  // Scans then take a ninth of the time.
  static constexpr int kDelayFactor = 8;
  static constexpr Duration kMaxDelay = std::chrono::milliseconds(400);
  static constexpr Duration kMaxGatheringDuration = std::chrono::milliseconds(10);
  static constexpr size_t kMaxDirectoryCount = 4096;

  struct Directory {
    Instant next_start_time = Instant::min();
    Duration gathering_duration{};
  };

  Directory get_state(InodeId directory) const {
    const auto found = directories_.find(directory.number);
    return found == directories_.end() ? Directory() : found->second;
  }

  boost::unordered_flat_map<uint64_t, Directory> directories_;  // By inode number.
};

}  // namespace tandemfs
