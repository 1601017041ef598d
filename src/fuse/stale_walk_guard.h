#pragma once

// Restarts system calls that may have followed a cached entry after the node had lost its lease.
//
// Entries expire long before the lease, unless jiffies stop while the machine is paused or
// suspended, or a thread processes its reply seconds late. The call that follows such an entry
// still ends in a request, which waits for the rejoin. If one of the entries above that request has
// become wrong meanwhile, it is answered with ESTALE, and the kernel looks up every component.

#include <map>
#include <set>

#include "fs/file_system.h"
#include "fuse/entry_cache.h"

namespace tandemfs {

class StaleWalkGuard {
 public:
  StaleWalkGuard(FileSystem& file_system, const NodeTable& nodes)
      : file_system_(file_system), locks_(file_system.get_entry_locks()), nodes_(nodes) {}

  void record_lost_entry(const EntryCache::Entry& entry);

  // Whether requests need must_restart. It is false except around a rejoin.
  bool is_active() const { return !lost_entries_.empty() || !locks_.has_lease(); }
  // Whether the thread's request on `directory` must be answered with ESTALE. Requires a call that
  // has not been restarted. Returns true once for each thread and wrong entry.
  Task<bool> must_restart(pid_t thread_id, NodeId directory, bool is_lookup);

 private:
  // Returns the lowest such node at or above `directory`, or 0.
  Task<NodeId> find_wrong_entry(NodeId directory);
  Task<bool> is_wrong(EntryCache::Entry entry);

  FileSystem& file_system_;
  EntryLocks& locks_;
  const NodeTable& nodes_;
  std::map<NodeId, EntryCache::Entry> lost_entries_;  // Except those found to be right since.
  std::set<std::pair<pid_t, NodeId>> restarts_;
  std::optional<Instant> end_time_;  // Set by the first request after the rejoin.
};

}  // namespace tandemfs
