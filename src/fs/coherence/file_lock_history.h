#pragma once

// Shows that nobody has taken a node's expired file lock, after its server has lost the record.
//
// A server sends the view that ends an admission before any answer that contradicts that
// admission's locks. So a lock is intact if no other slot has locked its file, or found it free,
// under a later view. There are two records of that, and either suffices for a slot:
// - The one on the volume (file_lock_usage.h), which outlives a process. It is complete for a node
//   from its absence until it reports that it has reclaimed its locks, unless the view record is
//   lost.
// - The memory of a process that has seen the admission, which has far fewer collisions.

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "fs/coherence/file_lock_usage.h"
#include "membership/view_tracker.h"

namespace tandemfs {

struct TransactionContext;

class FileLockHistory {
 public:
  Task<> follow_views(ViewTracker& views);
  // `request` has succeeded, and `view` is the node's newest.
  void record_success(const View& view, const FileLockMessage& request);
  // Each lock of the node is held under `admission`, or is known to be lost.
  void set_baseline(const View& view, Registration admission);

  // The last view in which no node had expired locks. No node asks about an earlier use.
  ViewVersion get_obsolete_version() const { return obsolete_version_; }
  // Whether the server that had the record of `key` at the baseline may have been replaced.
  bool has_shard_changed(const View& view, FileLockKey key) const;
  // Whether, from the baseline until this call, no other node's request for `key` that conflicts
  // with `type` has succeeded. It may wait for another node, so the caller needs a timeout.
  Task<bool> confirm_unused(TransactionContext& session, FileLockKey key, FileLockType type) const;
  // Answers a broadcast of confirm_unused.
  Task<bool> handle_query(TransactionContext& session, ResourceId resource,
                          uint64_t argument) const;

 private:
  struct Baseline {
    Registration admission;
    View view;  // The last that the node has seen with `admission`.
  };

  void observe_view(const View& view);

  std::optional<Baseline> baseline_;
  ViewVersion view_version_;
  ViewVersion obsolete_version_;
  uint32_t view_count_ = 0;
  // The last view_count_ with each admission, by hash_admission.
  std::map<uint64_t, uint32_t> admission_view_counts_;
  // The view_count_ at the last success that conflicts with a lock, by hash_lock.
  boost::unordered_flat_map<uint32_t, uint32_t> conflict_view_counts_;
};

}  // namespace tandemfs
