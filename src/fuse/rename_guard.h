#pragma once

// The kernel walks to both parents of a rename, looks up the source and the target, and may then
// fail the call without sending RENAME. The guard finds the lookups after which that error could
// be wrong, and chooses a reply that makes the kernel send RENAME, so that the volume decides.
// Neither reply restarts the call, so a call may meet any number of races.
//
// - EINVAL and ENOTEMPTY follow if the looked-up dentry is an ancestor of the other parent's. If
//   the volume disagrees, the directory gets a new node ID, and so a dentry without descendants.
// - EEXIST, EISDIR and ENOTDIR follow from the two lookups together. If the source has changed
//   since its lookup, the target is reported as absent.

#include <boost/unordered/unordered_flat_map.hpp>

#include "fs/file_system.h"
#include "fuse/node_table.h"

namespace tandemfs {

class RenameGuard {
 public:
  enum class Verdict : uint8_t { kReply, kReplyWithNewNode, kReportAbsent };

  struct Lookup {
    NodeId parent = 0;
    std::string name;
    NodeId node = 0;  // 0 if the lookup failed.
    Attributes attributes;
    // The parent in the first of the consecutive lookups that descended to this one.
    NodeId walk_start = 0;
    uint64_t move_count = 0;  // NodeTable::get_directory_move_count() at that first lookup.
  };

  RenameGuard(FileSystem& file_system, const NodeTable& nodes)
      : file_system_(file_system), nodes_(nodes) {}

  // Every lookup calls this first, then check_lookup if it finds the name.
  void begin_lookup(pid_t thread_id, EntryName entry);
  Task<Verdict> check_lookup(pid_t thread_id, Attributes attributes);
  void record_reply(pid_t thread_id, NodeId node, const Attributes& attributes);
  void record_other_request(pid_t thread_id) { histories_.erase(thread_id); }

  // Brackets a RENAME between two directories, during which the kernel starts no other.
  void set_move_in_progress(bool is_in_progress) { is_move_in_progress_ = is_in_progress; }

 private:
  // A thread's latest lookups. A system call that sends only lookups has no visible end, so they
  // may belong to earlier calls.
  struct History {
    Lookup current;
    Lookup previous;
    NodeId second_previous_node = 0;
  };

  bool is_unverified_ancestor(const Lookup& previous, NodeId ancestor) const;
  Task<bool> has_stale_descendant(pid_t thread_id, const History& history, InodeId directory);
  Task<bool> has_changed(const Lookup& lookup);
  static Task<bool> is_target_lookup(pid_t thread_id, const History& history);

  FileSystem& file_system_;
  const NodeTable& nodes_;
  boost::unordered_flat_map<pid_t, History> histories_;
  bool is_move_in_progress_ = false;
};

}  // namespace tandemfs
