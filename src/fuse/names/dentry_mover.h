#pragma once

// Moves a directory's dentry to the name that the directory already has on the volume. No
// notification does that, so a helper thread makes system calls on the mount:
//
// - A lookup of the new name that returns the old node makes the kernel move the dentry
//   (d_splice_alias). The kernel only tries the locks that this needs, and else fails with ESTALE.
// - A rename waits for these locks. It changes nothing on the volume, and fails for a mount point.
//
// The helper opens the known parents by their node IDs. A walk would revalidate their ancestors
// with no lock, and unhash one whose local rename the table and the kernel have not both applied.
//
// Its requests are answered from the Move. If that is outdated they get EINTR, which unlike other
// errors of a lookup unhashes no dentry and detaches no mount.

#include <atomic>
#include <memory>

#include "base/result.h"
#include "fuse/nodes/mount_root.h"
#include "fuse/nodes/pending_lookup_move.h"
#include "fuse/process/thread_map.h"
#include "runtime/wait.h"

namespace tandemfs {

struct PathComponent {
  InodeId parent;
  std::string name;
  InodeId inode;

  bool operator==(const PathComponent&) const = default;
};

class DentryMover {
 public:
  enum class Method : uint8_t {
    kLookUpNewName,
    kRename,
    kExchange,
    kLookUpOldName,  // Only unhashes the dentry, after which getcwd fails with ENOENT.
  };
  struct Move {
    NodeId node = 0;
    Method method = Method::kLookUpNewName;
    std::vector<PathComponent> new_path;  // From the mount's root.
    NodeId replaced_node = 0;             // The hashed dentry at `new_path`, or 0.
    bool is_retired = false;              // The value of KernelNode::is_retired after the move.
    // Set for a move to a temporary name in the same parent, which fails unless `node` has this
    // entry.
    std::optional<PathComponent> vacated_entry;
  };

  DentryMover(NodeTable& nodes, const MountRoot& root) : nodes_(nodes), root_(root) {}

  // The first precedes the reply to the helper's lookup of a new name in another parent. The second
  // follows each move, when the table has its result.
  std::function<void(const PendingLookupMove&)> on_move_pending;
  std::function<void()> on_move_finished;

  // Asks the kernel for the result of the previous process's move. Must start before any request.
  Task<> resume_move(PendingLookupMove move);
  // Moves run one at a time. Fails with ENODEV if the helper cannot open the mount.
  Task<Status> run_move(Move move);

  bool is_helper(pid_t thread_id) const;
  // Whether the active move gives `node` another parent than the inode `parent_number`.
  bool is_leaving_parent(NodeId node, uint64_t parent_number) const;
  // Returns the active move if it is that of `node`.
  std::optional<Move> find_active_move(NodeId node) const {
    return active_ && active_->move.node == node ? std::optional(active_->move) : std::nullopt;
  }
  // The old and the new name of the active move.
  std::vector<std::string> list_changing_names() const;

  // These serve the helper's requests.
  // Whether the helper is looking up the last component for Method::kLookUpNewName.
  bool is_last_lookup() const {
    return active_->helper->phase == Phase::kLastComponent &&
           active_->move.method == Method::kLookUpNewName;
  }
  // Whether the table already has the moved node's dentry at `entry`.
  bool is_rehash(EntryName entry) const;
  // The last lookup is a revalidation of that dentry, and gets EINTR. The move then succeeds
  // without a change.
  void record_hashed_dentry() { active_->is_already_hashed = true; }
  // Returns the reply to a lookup, or 0 if it needs the volume.
  Result<NodeId> select_node(EntryName entry) const;
  bool is_in_new_path(EntryName entry, InodeId inode) const;
  void record_reply(EntryName entry, NodeId node);
  void record_rename(EntryName source, EntryName target);

  // Precedes the reply to another thread's lookup that has found `inode`. Until the helper returns,
  // it is unknown which node that name has in the kernel.
  Task<> wait_for_result(InodeId inode);

  // A caller attaches a directory's dentry only when it runs again after the reply. If the helper's
  // lookup has moved that dentry meanwhile, the caller moves it back or fails with ESTALE. So that
  // lookup first waits for the earlier replies with `node`. A rename does, by the parent's i_rwsem.
  void record_entry_reply(pid_t thread_id, NodeId node) { replied_nodes_[thread_id] = node; }
  bool has_entry_reply(NodeId node) const;
  Task<> wait_for_entry_replies(NodeId node);

 private:
  enum class Phase : uint8_t { kParents, kLastComponent, kFinished };
  struct HelperState {
    std::atomic<pid_t> thread_id = 0;
    std::atomic<Phase> phase = Phase::kParents;
  };
  struct ActiveMove {
    Move move;
    PathComponent source;
    std::shared_ptr<HelperState> helper = std::make_shared<HelperState>();
    NodeId lookup_parent = 0;  // Of the lookup of the new name that has returned `move.node`.
    std::pair<NodeId, std::string> entry_at_lookup;  // Of `move.node` in the table, at that time.
    bool is_already_hashed = false;
  };
  struct HelperCalls {
    Method method = Method::kLookUpNewName;
    NodeId old_parent = 0;
    std::string old_name;
    std::vector<std::string> new_path;
    std::vector<NodeId> new_ancestors;  // The root, and the hashed nodes of a prefix of `new_path`.
    std::shared_ptr<HelperState> state;
  };

  static Status run_helper(const MountRoot& mount_root, const HelperCalls& calls);
  static Status make_system_calls(const FileDescriptor& root, const HelperCalls& calls);
  Result<NodeId> select_old_node(const KernelNode& node) const;
  Result<NodeId> select_last_node(EntryName entry) const;
  // Whether the helper of the active move is waiting for a kernel lock.
  bool is_helper_blocked() const;
  void record_move(EntryName target);
  // `name` is the new name if the helper's lookup has moved the dentry.
  void finish_move(pid_t thread_id, std::optional<std::string> name);

  NodeTable& nodes_;
  const MountRoot& root_;
  std::optional<ActiveMove> active_;
  WaitQueue move_finished_;
  ThreadMap<NodeId> replied_nodes_;  // Each caller's latest directory, until it has been awaited.
};

}  // namespace tandemfs
