#pragma once

// Keeps the dentries of directories where the directories are on the volume. The kernel derives
// ".." and getcwd from them, and never asks.
//
// - Another mount's rename or rmdir waits until this one has followed
// (fs/coherence/move_watcher.h). That
//   wait ends early if this node is fenced, or this mount is itself moving or removing a directory.
// - ".." is exact even then. The kernel first checks search permission, and that GETATTR is not
//   answered until the dentry has the right parent.
// - A lookup of the new name that precedes the move gives the directory a second dentry. If both
//   stay in use, the primary node gets the name, and the other only the right parent.
// - While this mount moves directories, nobody waits for it, and its renames delay the helper,
// whose
//   plans are then outdated. If a walk starves for that reason, new renames wait for the walk.

#include <map>
#include <set>

#include "fs/coherence/move_watcher.h"
#include "fs/node/file_system.h"
#include "fuse/names/dentry_mover.h"
#include "fuse/nodes/cache_invalidator.h"

namespace tandemfs {

class MoveFollower {
 public:
  MoveFollower(FileSystem& file_system, NodeTable& nodes, DentryMover& mover,
               CacheInvalidator& invalidator);
  MoveFollower(const MoveFollower&) = delete;
  MoveFollower& operator=(const MoveFollower&) = delete;
  ~MoveFollower();

  // These follow each reply with a directory's entry, and each FORGET.
  void watch_node(const KernelNode& node, bool is_restored = false);
  void record_forget(InodeId inode);
  // Follows a reply after which the caller may unhash the dentry of `id`, wherever that is by then.
  void record_invalidation(NodeId id);

  // Continues the previous process's moves, of which `move` was the last. Must directly follow the
  // restoration of the node table, because another mount's announcement can start a move.
  void resume_moves(const PendingLookupMove& move);

  // Precedes the reply to the thread's RENAME that gives the directory `id` another parent.
  void record_local_move(NodeId id, pid_t thread_id);
  // Runs the handler of a RENAME or RMDIR that may concern a directory.
  Task<Status> run_local_change(Task<Status> handler);
  // Precedes the reply to this mount's RENAME or RMDIR of `inode`. Ignores a file.
  Task<> announce_move(InodeId inode);

  // Whether no dentry is being moved, or is yet to be checked.
  bool is_idle() const { return corrections_.empty() && scheduled_rehashes_.empty(); }
  // Whether ".." of `node` is the parent in `attributes`.
  bool has_current_parent(const KernelNode& node, const Attributes& attributes) const;
  // Fails if the dentry cannot be moved.
  Task<Status> wait_for_current_parent(NodeId id);
  bool has_starving_walk() const { return starving_walk_count_ != 0; }
  // Precedes a GETATTR of a directory while has_starving_walk is true.
  Task<> delay_rename(pid_t thread_id);
  // Fails if the dentry cannot be moved, and then leaves it to the next lookup to unhash it.
  Task<Status> wait_for_new_name(NodeId id);
  // Whether the helper is moving `id` by a plan that a later rename has outdated. Precedes the
  // reply to its lookup, whose kernel lock excludes a local rename until the dentry has moved.
  Task<bool> is_move_outdated(NodeId id);

 private:
  struct Correction {
    bool must_check_again = true;
    int error_count = 0;       // Without those that only contention has caused.
    bool must_rehash = false;  // The node table may be wrong about the dentry.
    bool has_dropped_unused_dentries = false;
    bool is_unreachable = false;  // DentryMover::run_move has failed with ENODEV.
    bool has_failed = false;
    Duration delay{};  // After which it was started. The retry of a failure doubles it.
    Event is_finished;
  };

  // For a path walk.
  Task<> wait_for_correction(Correction& correction);
  Task<> wait_for_moving_thread(NodeId id, pid_t thread_id);
  Task<> follow_directory(InodeId directory);
  Task<bool> is_unrenamed_without_dentry(NodeId id);
  std::shared_ptr<Correction> start_correction(NodeId id);
  Task<> run_correction(NodeId id, std::shared_ptr<Correction> correction);
  void schedule_rehash(NodeId id, Duration delay);
  Task<> rehash_dentry(NodeId id, Duration delay);
  // Returns whether nothing is left to do.
  Task<Result<bool>> advance_correction(NodeId id, Correction& correction);
  Task<bool> is_dentry_correct(const KernelNode& node, const Attributes& attributes,
                               bool must_rehash);
  NodeId find_misplaced_ancestor(std::span<const PathComponent> path) const;
  // Evaluates to whether the dentry still has to be moved.
  Task<bool> prepare_replacement(DentryMover::Move move);
  // If the last name of `path` has the dentry of another directory that still exists, tries to give
  // that a temporary name, and evaluates to true.
  Task<bool> vacate_name(std::span<const PathComponent> path);
  Task<Status> move_dentry(DentryMover::Move move);
  void correct_children_of_other_nodes(const KernelNode& primary);
  Task<> unhash_dentry(NodeId id);

  Task<Result<std::vector<PathComponent>>> find_path(InodeId directory);
  Task<Result<std::string>> find_name(InodeId parent, InodeId directory);
  Task<bool> has_name(InodeId parent, std::string name, InodeId directory);

  FileSystem& file_system_;
  NodeTable& nodes_;
  DentryMover& mover_;
  CacheInvalidator& invalidator_;
  const MoveWatcher::Follower follower_;
  size_t local_change_count_ = 0;
  Instant last_local_change_time_ = Instant::min();
  size_t starving_walk_count_ = 0;
  WaitQueue starvation_ended_;
  std::map<NodeId, std::shared_ptr<Correction>> corrections_;
  std::set<std::pair<NodeId, Duration>> scheduled_rehashes_;
  std::set<InodeId> watches_;
  TaskScope tasks_;
};

}  // namespace tandemfs
