#pragma once

// Shows that nobody has taken a node's expired file lock, after its server has lost the record.
//
// A server sends the view that ends an admission before any answer that contradicts that
// admission's locks. So a lock is intact if no other slot has locked its file, or found it free,
// under a later view. There are two records of that, and either suffices for a slot:
// - The one on the volume (file_lock_usage.h), which outlives a process. It is complete for a node
//   from its absence until it reports that it has reclaimed its locks, unless the view record is
//   lost.
// - The memory of a process that has seen the admission, which has the exact files and ranges.

#include <map>

#include "fs/coherence/file_lock_usage.h"
#include "lock/node_file_locks.h"
#include "membership/view_tracker.h"

namespace tandemfs {

struct TransactionContext;

// From when a node must show that its expired locks were unused. All zeros before its first
// session.
struct FileLockBaseline {
  uint64_t journal_id = 0;  // Of the node's latest journal.
  Registration admission;
  View view;  // The last that the node has seen with `admission`.

  bool exists() const { return view.epoch != 0; }
};

class FileLockHistory {
 public:
  using BaselineHandler = std::function<void(const FileLockBaseline&)>;
  using UsageBySlot = std::map<uint32_t, FileLockUsage>;

  // Continues from the baseline of the node's previous process. `on_change` gets each later one.
  void track_baseline(const FileLockBaseline& inherited_baseline, BaselineHandler on_change);
  // Returns 0 before the first record_journal_id.
  uint64_t get_journal_id() const { return baseline_.journal_id; }
  void record_journal_id(uint64_t journal_id);
  // For when another process may have locked files under this node id.
  void clear();

  Task<> follow_views(ViewTracker& views);
  // `request` has succeeded, and `view` is the node's newest.
  void record_success(const View& view, const FileLockMessage& request);
  // Each lock of the node is held under `admission`, or is known to be lost.
  void set_baseline(const View& view, Registration admission);

  // The last view in which no node had expired locks. No node asks about an earlier use.
  ViewVersion get_obsolete_version() const { return obsolete_version_; }
  // Whether the server that had the record of `key` at the baseline may have been replaced.
  bool has_shard_changed(const View& view, FileLockKey key) const;
  // Reads the record of each other slot that may have had a node since the baseline.
  Task<UsageBySlot> read_usage(TransactionContext& session) const;
  // Whether, from the baseline until the call of read_usage, no other node's request for `key` that
  // conflicts with `ranges` has succeeded. It may wait for another node, so the caller needs a
  // timeout.
  Task<bool> confirm_unused(TransactionContext& session, const UsageBySlot& usage, FileLockKey key,
                            const RangeSet& ranges) const;
  // Answers a broadcast of confirm_unused.
  Task<bool> handle_query(TransactionContext& session, ResourceId resource, Bytes query) const;

 private:
  void observe_view(const View& view);
  void erase_older_uses();

  FileLockBaseline baseline_;
  BaselineHandler on_baseline_change_ = [](const FileLockBaseline& /*baseline*/) {};
  ViewVersion view_version_;
  ViewVersion obsolete_version_;
  uint32_t view_count_ = 0;
  // The last view_count_ with each admission, by hash_admission.
  std::map<uint64_t, uint32_t> admission_view_counts_;
  // The view_count_ at the last success of each request since obsolete_version_. The owner is 0.
  std::map<FileLockRange, uint32_t> use_view_counts_;
  // Of the latest use that has been erased for lack of room.
  uint32_t erased_view_count_ = 0;
};

}  // namespace tandemfs
