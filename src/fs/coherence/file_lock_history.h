#pragma once

// Shows that nobody has taken a node's expired file lock, after its server has lost the record.
//
// Each node remembers under which view it last locked a file or found it free. A server sends the
// view that ends an admission before any answer that contradicts that admission's locks. So a lock
// is intact if each process that has been a member since then has seen the admission, and has used
// the file under no later view. A process that has started later must instead be the first in its
// slot since then, and must never have used the file. A process that has exited cannot say so, and
// the lock is then lost.

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "lock/file_lock_protocol.h"
#include "membership/view_tracker.h"

namespace tandemfs {

struct TransactionContext;

class FileLockHistory {
 public:
  Task<> follow_views(ViewTracker& views);
  // `request` has succeeded, and `view` is the node's newest.
  void record_success(const View& view, const FileLockMessage& request);
  // The node's admission has directly followed the registration of its slot with this hash.
  void record_preceding_registration(uint32_t registration_hash);
  // Each lock of the node is held under `admission`, or is known to be lost.
  void set_baseline(const View& view, Registration admission);

  // Whether the server that had the record of `key` at the baseline may have been replaced.
  bool has_shard_changed(const View& view, FileLockKey key) const;
  // Whether all other nodes confirm that, from the baseline until this call, none of their requests
  // for `key` that conflict with `type` has succeeded. Waits for those that may rejoin, so the
  // caller needs a timeout.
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
  Task<bool> query_slot(TransactionContext& session, uint32_t slot, uint32_t lock_hash) const;

  std::optional<Baseline> baseline_;
  std::pair<uint64_t, uint32_t> view_version_;  // Boot id and epoch.
  uint32_t view_count_ = 0;
  // The last view_count_ with each admission, by hash_admission, and before each of the node's own,
  // by hash_preceding_registration.
  std::map<uint64_t, uint32_t> admission_view_counts_;
  // The view_count_ at the last success that conflicts with a lock, by hash_lock.
  boost::unordered_flat_map<uint32_t, uint32_t> conflict_view_counts_;
};

}  // namespace tandemfs
