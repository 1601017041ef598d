#pragma once

// Does the part of RenameGuard that concerns EEXIST, EISDIR and ENOTDIR for callers that have no
// thread ID.
//
// Each of their successful lookups may be of a rename's source, until something else has held the
// parent's i_rwsem. That is probed when the inode is about to change. While a possible source has
// lost its name and its parent is still locked, a lookup that finds a new target is answered with
// ESTALE. The kernel restarts the call, or, if it has done so already, fails it with that error.

#include <array>
#include <boost/circular_buffer.hpp>
#include <map>
#include <set>

#include "fs/file_system.h"
#include "fuse/node_table.h"
#include "fuse/notifier.h"
#include "runtime/task_scope.h"

namespace tandemfs {

class AnonymousRenameGuard {
 public:
  // `requests` has the mount's unanswered requests.
  AnonymousRenameGuard(FileSystem& file_system, const NodeTable& nodes, Notifier& notifier,
                       const TaskScope& requests)
      : file_system_(file_system), nodes_(nodes), notifier_(notifier), requests_(requests) {}

  // Whether the lookup of `entry`, which has found `target`, must be answered with ESTALE.
  Task<bool> must_restart(EntryName entry, const Attributes& target);
  // As RenameGuard::is_moved_source, for the lookup of `entry`.
  Task<bool> may_be_moved_source(EntryName entry, const Attributes& target);
  void record_reply(NodeId node);

  // Follows a request for which the kernel has locked `parent` exclusively, after its lookups.
  void record_locked_parent(NodeId parent);
  // Precedes the removal of `node` from the table.
  void record_removal(const KernelNode& node) { watches_.erase({node.parent, node.id}); }

 private:
  struct Watch {
    bool is_running = false;
    TaskScope scope;
  };

  Task<> watch_source(KernelNode source, Watch& watch);
  uint64_t add_suspect(const KernelNode& source);
  Task<> probe_parent(NodeId parent);
  Task<bool> has_lost_name(const KernelNode& source, const Attributes& target);
  // Whether `target` is seen to have both names at one instant. A rename between them then
  // succeeds without a change.
  Task<bool> has_both_names(const Attributes& target, std::array<EntryName, 2> entries);

  FileSystem& file_system_;
  const NodeTable& nodes_;
  Notifier& notifier_;
  const TaskScope& requests_;
  std::map<std::pair<NodeId, NodeId>, Watch> watches_;  // By parent and source.
  // The possible sources that may have changed, by parent and a rising number.
  std::map<std::pair<NodeId, uint64_t>, KernelNode> suspects_;
  uint64_t suspect_count_ = 0;
  std::set<NodeId> probed_parents_;
  size_t running_probe_count_ = 0;
  WaitQueue suspects_removed_;
  // The inodes and change times of the latest targets that have caused a restart.
  boost::circular_buffer<std::pair<InodeId, int64_t>> restarted_targets_{256};
  TaskScope probes_;
};

}  // namespace tandemfs
