#pragma once

// The node IDs that the kernel holds. IDs are never reused. A directory, symbolic link or device
// has one for each (parent node, name, inode).
//
// All names of a regular file, FIFO or socket share its oldest node, whose own name is that of the
// latest lookup. The loser of two renames of one file onto one name would then find source and
// target identical, and return success without sending RENAME, so its target gets a new node
// (RenameGuard::may_be_moved_source).
//
// Names mirror the kernel's dentries, not the volume: they change as the dentries do after a
// local rename or unlink, whichever inodes that operation found on the volume, and when
// DentryMover moves one.

#include <array>
#include <bit>
#include <boost/circular_buffer.hpp>
#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>
#include <boost/container/small_vector.hpp>
#include <boost/multi_index/hashed_index.hpp>
#include <boost/multi_index/key.hpp>
#include <boost/multi_index/sequenced_index.hpp>
#include <boost/multi_index_container.hpp>
#include <boost/noncopyable.hpp>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/check.h"
#include "fs/types.h"
#include "fuse/nodes/link_count_history.h"
#include "fuse/nodes/reply_permissions.h"
#include "fuse/nodes/size_bounds.h"
#include "runtime/scheduler.h"

namespace tandemfs {

using NodeId = uint64_t;
inline constexpr NodeId kRootNodeId = 1;
using NodeIds = boost::container::small_vector<NodeId, 2>;

struct EntryName {
  NodeId parent = 0;
  std::string_view name;

  bool operator==(const EntryName&) const = default;

  friend size_t hash_value(const EntryName& entry);
};

struct KernelNode {
  NodeId id = 0;
  InodeId inode;
  NodeId parent = 0;  // 0 for the root, and after the kernel has removed the dentry.
  std::string name;
  // The next process inherits these beliefs about the dentry, so only NodeTable changes them.
  // The dentry's parent. Unlike `parent`, it remains when the dentry loses its name. 0 if it is
  // unknown.
  NodeId dentry_parent = 0;
  // The thread that has a reply after which it changes the dentry's parent, until it has run.
  pid_t moving_thread_id = 0;
  bool is_superseded = false;  // The latest lookup of its name returned another node.
  bool is_retired = false;     // No lookup returns it again.
  bool is_unhashed = false;    // The kernel may have dropped its name since.
  bool needs_rehash = false;   // MoveFollower has yet to check the dentry by a lookup.
  // The table does not index these members.
  mutable uint64_t lookup_count = 0;  // Equals the filesystem references held for this node.
  mutable SizeBounds kernel_size;
  mutable ReplyPermissions permissions;
  mutable LinkCountHistory link_count_history;
  mutable bool is_truncating = false;  // A SETATTR with a size is unanswered.
  // The change time of the latest lookup, and RenameGuard's lookup count when it first had that
  // one.
  mutable int64_t change_time_ns = 0;
  mutable uint64_t unchanged_since_lookup = UINT64_MAX;
  mutable uint32_t open_count = 0;
  // W_OK or X_OK for each handle that has one (execution_conflict.h).
  mutable boost::container::small_flat_map<uint64_t, int, 1> access_masks;
  mutable uint32_t child_count = 0;
  mutable uint32_t subdirectory_count = 0;        // Of those children.
  mutable bool is_changing_name = false;          // Its RENAME or RMDIR is unanswered.
  mutable bool has_refreshed_link_count = false;  // By CacheInvalidator, after the last unlink.

  EntryName get_entry_name() const { return {parent, name}; }
  bool is_hashed() const { return !is_superseded && !is_unhashed; }
  bool is_moving() const { return is_changing_name || moving_thread_id != 0; }
  uint64_t get_inode_number() const { return inode.number; }
  // The value of OpenFile::kernel_inode_id, which is unique among the mounts of the process.
  uint64_t get_kernel_inode_id() const { return std::bit_cast<uintptr_t>(this); }
};

class NodeTable : boost::noncopyable {
 public:
  using Clock = std::chrono::steady_clock;
  using EntrySet = std::set<std::pair<NodeId, std::string>>;

  // Which node a lookup returns, if that exists. Otherwise it gets a new one.
  enum class Reuse : uint8_t { kSameEntry, kOldestOfInode, kNone };

  static constexpr size_t kFormerNameCount = 64;

  explicit NodeTable(InodeId root, NodeId first_id = kRootNodeId + 1);

  // If set, called for each new node, and after each change of a node's dentry or inode.
  std::function<void(const KernelNode&)> on_node_changed;
  // If set, called with the entry from which a directory's dentry is moved.
  std::function<void(NodeId, EntryName)> on_directory_moved;
  // Adds the nodes of an earlier process, the most recently looked up one last. Later nodes get IDs
  // from `next_id`. Requires a table without lookups.
  void restore_nodes(std::span<const KernelNode> nodes, NodeId next_id);
  // A revalidation that the kernel has begun at `entry` may still be for the dentry of `id`.
  void add_former_name(NodeId id, EntryName entry);

  // Returns null for a node that the kernel has forgotten.
  const KernelNode* find_node(NodeId id) const {
    const RecentNode& recent = recent_nodes_[id % recent_nodes_.size()];
    return recent.id == id ? recent.node : search_node(id);
  }
  // Returns the node that a lookup of `entry` which finds `inode` would reuse, or null.
  const KernelNode* find_node(EntryName entry, InodeId inode) const;
  const KernelNode* find_node(EntryName entry, InodeId inode, Reuse reuse) const;
  // Returns the entries at which a shared node may have dentries, besides its own.
  EntrySet list_other_entries(NodeId id) const;
  // An inotify watch keeps an inode without its dentry, so the kernel can forget the parent, which
  // then gets a new ID. A lookup of the node's name in any parent returns such a node.
  bool is_reattachable(NodeId id) const;
  // Whether lookups of more than one entry have returned the node, or one is about to, or its file
  // has outlived the node's name.
  bool is_shared(NodeId id) const { return get_node(id).permissions.has_raised_link_count(); }
  // Returns the link count for a reply that no caller sees. The kernel decrements its count after
  // an unlink even if a concurrent reply has included that unlink, and refuses link(2) at 0. A
  // shared node therefore gets a count that the decrements do not exhaust.
  uint32_t get_kernel_link_count(NodeId id, uint32_t link_count) const;
  // Requires a node that the kernel holds, as it does every node named in an unanswered request.
  const KernelNode& get_node(NodeId id) const {
    const KernelNode* const node = find_node(id);
    CHECK(node != nullptr);
    return *node;
  }
  NodeIds find_nodes_of_entry(EntryName entry) const;
  // Returns what the latest lookup of `entry` has found, or an empty identifier.
  InodeId find_inode(EntryName entry) const;
  const auto& get_all_nodes() const { return nodes_; }
  size_t get_node_count() const { return nodes_.size(); }

  // Counts one lookup of `inode` as `entry`, and marks the node as the most recently used.
  const KernelNode& add_lookup(EntryName entry, InodeId inode, Reuse reuse = Reuse::kSameEntry);
  // For a node whose create has been lost and repeated.
  void replace_inode(NodeId id, InodeId inode);
  // Removes the node, other than the root, when no lookup remains.
  void forget_lookups(NodeId id, uint64_t count);

  // Follows a failed lookup, and ENOENT for a removal or rename.
  void mark_unhashed(EntryName entry);
  void mark_unhashed(NodeId id);
  // Whether a lookup of `entry` is the revalidation of a dentry.
  bool has_hashed_dentry(EntryName entry) const;
  // Returns the node of that dentry if it is a directory, and else 0.
  NodeId find_hashed_directory(EntryName entry) const;
  // Returns the directories whose dentry a lookup that arrived at `start_time` may be revalidating,
  // the likeliest first. A dentry may have moved since, but not by a rename of `thread_id`.
  std::vector<NodeId> find_revalidated_directories(EntryName entry, Clock::time_point start_time,
                                                   pid_t thread_id = 0) const;
  // Follows the changes of names since `start_time`, which a RENAME of the thread has caused.
  void record_renaming_thread(pid_t thread_id, Clock::time_point start_time);
  // Of the nodes of a directory, returns the one that should have its name, or 0.
  NodeId find_primary_node(InodeId directory) const;

  // The dentries of `excluded` were unhashed, and so took no part in the call.
  void remove_entry(EntryName entry, std::span<const NodeId> excluded = {});
  void move_entry(EntryName source, EntryName target, std::span<const NodeId> excluded = {});
  void exchange_entries(EntryName first, EntryName second, std::span<const NodeId> excluded = {});
  // No lookup returns `id` again, and nothing moves its dentry.
  void remove_name(NodeId id) { set_entry_names({id}, {}); }
  // The kernel has moved the dentry of `id`, if it still has one, and unhashed any other at
  // `entry`.
  void move_node(NodeId id, EntryName entry);

  // Whether the dentry of `ancestor` is that of `descendant` or one of its ancestors.
  bool is_ancestor(NodeId ancestor, NodeId descendant) const;
  // These ignore a node that the kernel has forgotten.
  void set_dentry_parent(NodeId id, NodeId parent);
  void retire_node(NodeId id);
  // The kernel has unhashed the dentry of `id`, which stays where it is.
  void supersede_node(NodeId id);
  void set_needs_rehash(NodeId id, bool needs_rehash);
  // These two set and clear KernelNode::moving_thread_id. The second ignores another thread.
  void begin_dentry_move(NodeId id, pid_t thread_id);
  void end_dentry_move(NodeId id, pid_t thread_id);

  void append_nodes_of_inode(InodeId inode, std::vector<NodeId>& output) const;
  std::vector<NodeId> find_nodes_of_inode(InodeId inode) const;
  // Whether an invalidation of the node's name would not reach its dentry, but may reach another.
  bool has_lost_name(const KernelNode& node) const;
  // Returns the least recently used node, and marks it as the most recently used.
  const KernelNode& rotate_oldest_node();

 private:
  struct ById {};
  struct ByName {};
  struct ByInode {};
  struct ByUse {};
  template <typename Tag, auto kKey>
  using HashedIndex = boost::multi_index::hashed_non_unique<boost::multi_index::tag<Tag>,
                                                            boost::multi_index::key<kKey>>;
  using Indexes =
      boost::multi_index::indexed_by<HashedIndex<ById, &KernelNode::id>,
                                     HashedIndex<ByName, &KernelNode::get_entry_name>,
                                     HashedIndex<ByInode, &KernelNode::get_inode_number>,
                                     boost::multi_index::sequenced<boost::multi_index::tag<ByUse>>>;

  struct FormerName {
    NodeId node = 0;
    NodeId parent = 0;
    std::string name;
    Clock::time_point end_time;
    pid_t renaming_thread_id = 0;
  };

  struct RecentNode {
    NodeId id = 0;  // No node has the ID 0.
    const KernelNode* node = nullptr;
  };

  const KernelNode* search_node(NodeId id) const;
  // Returns the node of `inode` with the lowest ID for which `predicate` is true, or null.
  const KernelNode* find_oldest_node(InodeId inode, auto predicate) const;
  // For the members of KernelNode that describe its dentry and are not indexed. Ignores null.
  template <typename Value>
  void set_member(const KernelNode* node, Value KernelNode::* member, Value value);
  const KernelNode* reattach_node(EntryName entry, InodeId inode);
  void share_node(const KernelNode& node, EntryName entry);
  NodeIds find_affected_nodes(EntryName entry, std::span<const NodeId> excluded) const;
  void set_entry_names(const NodeIds& ids, EntryName entry);
  void adjust_child_count(NodeId parent, InodeId child, int difference);

  boost::multi_index_container<KernelNode, Indexes> nodes_;
  // Direct-mapped by ID. The requests of a call ask for the same few nodes many times.
  mutable std::array<RecentNode, 16> recent_nodes_;
  NodeId next_id_;
  std::map<NodeId, EntrySet> other_entries_;
  boost::circular_buffer<FormerName> former_names_{kFormerNameCount};  // The latest first.
};

}  // namespace tandemfs
