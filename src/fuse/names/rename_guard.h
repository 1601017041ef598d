#pragma once

// The kernel walks to both parents of a rename, looks up the source and the target, and may then
// fail the call without sending RENAME. The guard finds the lookups after which that error could
// be wrong, and chooses a reply that makes the kernel send RENAME, so that the volume decides.
//
// - EINVAL and ENOTEMPTY follow if a looked-up dentry is an ancestor of the other parent's. If the
//   volume disagrees, the directory's node is retired, so that it gets a dentry without
//   descendants. If only the target's lookup reveals the other parent, the call is restarted.
// - A rename of a directory onto another dentry of itself changes nothing, but the kernel then
//   treats the target as removed. The target's node is retired too, so that nobody is using it.
// - EEXIST, EISDIR and ENOTDIR follow from the two lookups together. If the two names may never
//   have existed at one time, the target is reported as absent. If the call may be an exchange and
//   both names still exist, the target is reported, or the call restarted if a type has changed.
//
// Each lookup of a path walk follows a permission check, which sends GETATTR. Only a rename's
// target is looked up directly after another name. A source with a cached entry gets no lookup.
// If it has moved since, the guard inspects the caller, and restarts the rename.
//
// The kernel restarts a call after one ESTALE and passes a second to the caller, so this class
// restarts a call only if no other reply is correct. See journal/fuse-adapter.md.

#include "fs/node/file_system.h"
#include "fuse/names/entry_cache.h"
#include "fuse/nodes/call_state.h"
#include "fuse/process/system_call.h"
#include "fuse/process/thread_map.h"
#include "runtime/ready_or_task.h"

namespace tandemfs {

class RenameGuard {
 public:
  // What the kernel looked up for a RENAME. A node is 0 if it is absent or unknown.
  struct RenameLookups {
    NodeId source = 0;
    NodeId target = 0;
    bool has_regular_files = false;
  };

  RenameGuard(FileSystem& file_system, NodeTable& nodes, const EntryCache& entry_cache)
      : file_system_(file_system), nodes_(nodes), entry_cache_(entry_cache) {}

  // Returns null for a thread without a state.
  const CallState* find_call_state(pid_t thread_id) const;
  // Takes over the reference of `state.restarted_create`.
  void restore_call_state(pid_t thread_id, const CallState& state);

  // Every lookup calls these in order, and before its reply, which saves the state for the next
  // process. `inode` is nullopt if the name is absent. The first two fail with the error that must
  // replace the reply.
  Status begin_lookup(pid_t thread_id, EntryName entry);
  ReadyOrTask<Status> check_lookup(pid_t thread_id, std::optional<InodeId> inode);
  // The last wait before a restarted call gets `directory`. DentryMover may have reinstated the
  // node that the first attempt has retired, and no restart remains to retire it again.
  Task<> repeat_ancestry_check(pid_t thread_id, InodeId directory);
  // rename(x, x) looks one name up twice. If `inode` or the result of its first lookup is a
  // directory, returns the node of the first, whatever has happened to it since. The call then
  // succeeds without a change. Otherwise returns 0. Precedes check_lookup, which that node has
  // passed.
  ReadyOrTask<NodeId> find_repeated_node(pid_t thread_id, InodeId inode);
  // Whether the lookup of `entry` may be of a rename's target, and have found the source's `inode`,
  // which has lost the source's name. With one node for both, the call would succeed without
  // RENAME.
  ReadyOrTask<bool> may_be_moved_source(pid_t thread_id, EntryName entry, InodeId inode);
  // Whether the lookup is of the name that an rmdir removes, or that a rename replaces.
  Task<bool> is_lookup_for_removal(pid_t thread_id);
  void record_reply(pid_t thread_id, NodeId node, const Attributes& attributes);

  // Call these two before record_other_request. The first returns 0 if the node is unknown.
  NodeId find_looked_up_node(pid_t thread_id, EntryName entry) const;
  RenameLookups get_rename_lookups(pid_t thread_id, EntryName source, EntryName target) const;
  void record_other_request(pid_t thread_id) { histories_.erase(thread_id); }
  // Another request than a lookup has been answered with ESTALE. A RENAME names its target's
  // parent.
  void record_restart(pid_t thread_id, NodeId target_parent = 0);
  // The state that handlers/restarted_create.h keeps for the thread.
  CallState::RestartedCreate& get_restarted_create(pid_t thread_id) {
    return histories_[thread_id].restarted_create;
  }
  bool has_restarted_create(pid_t thread_id) const;
  // Takes over one reference to `inode`, and keeps it until the thread's next request.
  void set_created_inode(pid_t thread_id, InodeId inode);
  // Returns null unless the thread's last request was a lookup that has created a file.
  std::shared_ptr<const InodeId> find_created_inode(pid_t thread_id) const;
  // Follows each GETATTR of a directory.
  void record_permission_check(pid_t thread_id, NodeId directory);
  // Follows each READLINK.
  void record_symbolic_link(pid_t thread_id);
  bool is_restarted(pid_t thread_id) const;
  // Whether the lookup that begin_lookup has just seen is probably of a rename's target.
  bool is_rename_target(pid_t thread_id) { return histories_[thread_id].is_rename_target; }
  // Whether the paths of `call` may have "..", or a symbolic link that might.
  bool may_walk_to_parent(pid_t thread_id, const SystemCall& call) const;

  // The error lasts until the thread's next request.
  void defer_error(pid_t thread_id, CallState::DeferredError error) {
    histories_[thread_id].deferred_error = error;
  }
  // Its directory is 0 if there is none.
  CallState::DeferredError take_deferred_error(pid_t thread_id);

  // Brackets a RENAME between two directories, during which the kernel starts no other.
  void set_move_in_progress(bool is_in_progress) { is_move_in_progress_ = is_in_progress; }

 private:
  using Lookup = CallState::Lookup;

  struct History : CallState {
    std::shared_ptr<const InodeId> reference;  // To `restarted_create.inode`.

    void release_created_inode() {
      restarted_create.inode.reset();
      reference.reset();
    }
  };

  Task<Status> check_history(pid_t thread_id, History history, std::optional<InodeId> inode);
  Task<NodeId> confirm_repeated_node(pid_t thread_id, NodeId id);
  // `source` is the previous lookup, if that is known.
  Task<bool> confirm_moved_source(pid_t thread_id, std::optional<Lookup> source);
  // Returns the error that restarts the call of the thread's current lookup.
  tl::unexpected<Error> restart_lookup(pid_t thread_id);
  Task<bool> is_stale_ancestor(NodeId ancestor, NodeId descendant);
  Task<> retire_if_stale_ancestor(pid_t thread_id, const History& history, InodeId directory);
  Task<Status> check_source_ancestry(pid_t thread_id, const History& history);
  Task<Status> check_source_change(pid_t thread_id, const History& history, InodeId inode);
  bool may_have_cached_source(const History& history) const;
  Task<Status> check_cached_source(pid_t thread_id, const History& history, InodeId inode);
  // Restarts the call of the current lookup, which has found `inode`, unless that could detach
  // mounts.
  Task<Status> restart_unless_mounted(pid_t thread_id, const History& history,
                                      const SystemCall& call, InodeId inode);
  // Whether the kernel may have used a cached directory instead of the result of `lookup`.
  bool is_replaced_by_cache(const Lookup& lookup) const;
  Task<bool> have_coexisted(const History& history, InodeId inode);
  Task<bool> has_changed(const Lookup& lookup);
  Task<Result<Attributes>> repeat_lookup(const Lookup& lookup);
  Task<Result<bool>> are_lookups_consistent(const History& history, InodeId inode);

  FileSystem& file_system_;
  NodeTable& nodes_;
  const EntryCache& entry_cache_;
  ThreadMap<History> histories_;
  uint64_t lookup_count_ = 0;
  bool is_move_in_progress_ = false;
};

}  // namespace tandemfs
