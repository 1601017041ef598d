#pragma once

// Moves a directory's dentry to the name that the directory already has on the volume. No
// notification does that, so a helper thread makes system calls on the mount:
//
// - A lookup of the new name that returns the old node makes the kernel move the dentry
//   (d_splice_alias). The kernel only tries the locks that this needs, and else fails with ESTALE.
// - A rename waits for these locks. Its requests are answered from the node table, and change
//   nothing on the volume. It fails for a mount point.

#include <atomic>
#include <memory>

#include "base/result.h"
#include "fuse/mount_root.h"
#include "fuse/node_table.h"
#include "runtime/wait.h"

namespace tandemfs {

class DentryMover {
 public:
  enum class Method : uint8_t {
    kLookUpNewName,
    kRename,
    kLookUpOldName,  // Only unhashes the dentry, after which getcwd fails with ENOENT.
  };
  struct Move {
    NodeId node = 0;
    Method method = Method::kLookUpNewName;
    InodeId new_parent;
    std::vector<std::string> new_path;  // From the mount's root.
  };

  DentryMover(NodeTable& nodes, const MountRoot& root) : nodes_(nodes), root_(root) {}

  // Moves run one at a time.
  Task<Status> run_move(Move move);

  // Whether the helper is waiting for a kernel lock.
  bool is_helper_blocked() const;
  bool is_helper(pid_t thread_id) const;
  // Returns the node that answers the helper's lookup whatever the volume holds, 0 for ENOENT, or
  // nullopt if the volume decides.
  std::optional<NodeId> find_replayed_node(EntryName entry) const;
  // Returns the node that answers the helper's lookup which has found `inode`, or 0 for the usual.
  NodeId select_moved_node(EntryName entry, InodeId inode);
  // Serves the helper's RENAME.
  Status accept_rename(EntryName source, EntryName target);

  // Precedes the reply to another thread's lookup that has found `inode`. Until the helper returns,
  // it is unknown which node that name has in the kernel.
  Task<> wait_for_result(InodeId inode);

 private:
  enum class Phase : uint8_t { kOldPath, kNewPath, kRename };
  struct HelperState {
    std::atomic<pid_t> thread_id = 0;
    std::atomic<Phase> phase = Phase::kOldPath;
  };
  struct ActiveMove {
    Move move;
    InodeId inode;
    std::vector<NodeId> old_nodes;  // The dentries from below the root to `move.node`.
    std::shared_ptr<HelperState> helper = std::make_shared<HelperState>();
    NodeId lookup_parent = 0;  // Of the lookup that has returned `move.node`.
  };

  static int make_system_calls(const MountRoot& root, const Move& move,
                               const std::vector<std::string>& old_path,
                               const std::shared_ptr<HelperState>& state);

  NodeTable& nodes_;
  const MountRoot& root_;
  std::optional<ActiveMove> active_;
  WaitQueue move_finished_;
};

}  // namespace tandemfs
