#pragma once

// The kernel holds a directory's lock while READDIR waits for a scan. A rename into that directory
// would wait for it with the mount's rename mutex, and so stall every other rename. During a slow
// scan, such renames therefore wait in their path walk, which holds no lock.
//
// This changes only when calls run. A rename that passes the barrier stalls the mount until the
// scan ends. See journal/listing-convoy.md.

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>

#include "base/result.h"
#include "fuse/nodes/node_table.h"
#include "runtime/wait.h"

namespace tandemfs {

class ListingBarrier {
 public:
  void record_rename(NodeId source_parent, NodeId target_parent);

  // Whether a recent parent of a rename has no known scan duration. Then call estimate_scan.
  bool needs_estimate(NodeId directory) const;
  void estimate_scan(NodeId directory, bool is_large);
  // For opendir(3). Closes the barrier if a slow scan is likely to meet a rename, and returns when
  // the renames that have passed it should have ended.
  Instant announce_scan(NodeId directory);
  // Runs a READDIR that starts a pass.
  Task<Status> run_scan(NodeId directory, Task<Status> scan);

  bool is_closed(NodeId directory) const;
  // Precedes a GETATTR of a directory for which is_closed is true. Waits for at most one scan.
  Task<> delay_rename(pid_t thread_id, NodeId directory);

 private:
  // A directory that has had a slow scan or an estimate.
  struct Directory {
    // A walk through an ancestor looks like one to a parent, so only a recent parent gets a
    // barrier.
    bool needs_barrier() const;

    Duration scan_duration{};
    Instant last_rename_time = Instant::min();
    Instant opening_time = Instant::min();  // Of the barrier. Instant::max() during a scan.
    uint64_t closure_id = 0;
  };

  struct Rename {
    NodeId parent = 0;
    Instant time = Instant::min();
  };

  Directory& find_or_add_directory(NodeId directory);
  void close_until(NodeId directory, Instant opening_time);

  boost::unordered_flat_map<NodeId, Directory> directories_;
  std::array<Rename, 64> recent_renames_;  // Direct-mapped by parent.
  uint64_t last_closure_id_ = 0;
  WaitQueue scan_ended_;
};

}  // namespace tandemfs
