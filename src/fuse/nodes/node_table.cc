#include "fuse/nodes/node_table.h"

#include <algorithm>
#include <boost/range/iterator_range_core.hpp>

#include "base/checksum.h"
#include "base/counter.h"

namespace tandemfs {
namespace {

// A thread can be preempted between taking a dentry and sending its LOOKUP.
constexpr auto kRevalidationDelay = std::chrono::milliseconds(200);
// Of one shared node. The kernel drops further dentries only when it is short of memory.
constexpr size_t kMaxOtherEntryCount = 16;

Counter removed_node_count("fuse.removed_nodes");

}  // namespace

size_t hash_value(const EntryName& entry) {
  return compute_checksum(as_byte_span(entry.name), entry.parent);
}

NodeTable::NodeTable(InodeId root, NodeId first_id) : next_id_(first_id) {
  nodes_.insert({.id = kRootNodeId, .inode = root});
}

void NodeTable::restore_nodes(std::span<const KernelNode> nodes, NodeId next_id) {
  next_id_ = next_id;
  nodes_.insert(nodes.begin(), nodes.end());
  for (const KernelNode& node : nodes) {
    adjust_child_count(node.parent, node.inode, 1);
  }
}

void NodeTable::add_former_name(NodeId id, EntryName entry) {
  former_names_.push_front({id, entry.parent, std::string(entry.name), Clock::now()});
}

template <typename Value>
void NodeTable::set_member(const KernelNode* node, Value KernelNode::* member, Value value) {
  if (node != nullptr && node->*member != value) {
    const_cast<KernelNode*>(node)->*member = value;
    if (on_node_changed) {
      on_node_changed(*node);
    }
  }
}

const KernelNode* NodeTable::search_node(NodeId id) const {
  const auto node = nodes_.find(id);
  if (node == nodes_.end()) {
    return nullptr;
  }
  recent_nodes_[id % recent_nodes_.size()] = {id, &*node};
  return &*node;
}

const KernelNode* NodeTable::find_oldest_node(InodeId inode, auto predicate) const {
  const KernelNode* oldest = nullptr;
  for (const KernelNode& node :
       boost::make_iterator_range(nodes_.get<ByInode>().equal_range(inode.number))) {
    if (node.inode == inode && predicate(node) && (oldest == nullptr || node.id < oldest->id)) {
      oldest = &node;
    }
  }
  return oldest;
}

const KernelNode* NodeTable::find_node(EntryName entry, InodeId inode) const {
  const auto [begin, end] = nodes_.get<ByName>().equal_range(entry);
  const auto found = std::find_if(
      begin, end, [&](const KernelNode& node) { return node.inode == inode && !node.is_retired; });
  return found == end ? nullptr : &*found;
}

const KernelNode* NodeTable::find_node(EntryName entry, InodeId inode, Reuse reuse) const {
  if (reuse == Reuse::kOldestOfInode) {
    return find_oldest_node(inode, [](const KernelNode&) { return true; });
  }
  return reuse == Reuse::kSameEntry ? find_node(entry, inode) : nullptr;
}

NodeTable::EntrySet NodeTable::list_other_entries(NodeId id) const {
  const auto found = other_entries_.find(id);
  return found == other_entries_.end() ? EntrySet() : found->second;
}

uint32_t NodeTable::get_kernel_link_count(NodeId id, uint32_t link_count) const {
  constexpr uint32_t kSharedNodeLinkCount = 65000;
  return link_count != 0 && is_shared(id) ? kSharedNodeLinkCount : link_count;
}

InodeId NodeTable::find_inode(EntryName entry) const {
  const auto [begin, end] = nodes_.get<ByName>().equal_range(entry);
  const auto found = std::find_if_not(begin, end, std::mem_fn(&KernelNode::is_superseded));
  return found == end ? InodeId() : found->inode;
}

bool NodeTable::is_ancestor(NodeId ancestor, NodeId descendant) const {
  const KernelNode* node = find_node(descendant);
  // The table can have a cycle while it is wrong about a dentry.
  for (size_t depth = 0; node != nullptr && depth < nodes_.size(); ++depth) {
    if (node->id == ancestor) {
      return true;
    }
    node = find_node(node->dentry_parent);
  }
  return false;
}

void NodeTable::set_dentry_parent(NodeId id, NodeId parent) {
  set_member(find_node(id), &KernelNode::dentry_parent, parent);
}

void NodeTable::retire_node(NodeId id) { set_member(find_node(id), &KernelNode::is_retired, true); }

void NodeTable::supersede_node(NodeId id) {
  set_member(find_node(id), &KernelNode::is_superseded, true);
  retire_node(id);
}

void NodeTable::set_needs_rehash(NodeId id, bool needs_rehash) {
  set_member(find_node(id), &KernelNode::needs_rehash, needs_rehash);
}

void NodeTable::begin_dentry_move(NodeId id, pid_t thread_id) {
  set_member(find_node(id), &KernelNode::moving_thread_id, thread_id);
}

void NodeTable::end_dentry_move(NodeId id, pid_t thread_id) {
  if (const KernelNode* node = find_node(id);
      node != nullptr && node->moving_thread_id == thread_id) {
    set_member(node, &KernelNode::moving_thread_id, 0);
  }
}

bool NodeTable::is_reattachable(NodeId id) const {
  const KernelNode* const node = find_node(id);
  return node != nullptr && !node->is_retired && !node->is_superseded &&
         find_node(node->parent) == nullptr && find_node(node->dentry_parent) == nullptr;
}

// Moves such a node of `inode` to `entry` and returns it, or returns null.
const KernelNode* NodeTable::reattach_node(EntryName entry, InodeId inode) {
  for (const NodeId id : find_nodes_of_inode(inode)) {
    if (const KernelNode& node = get_node(id); node.name == entry.name && is_reattachable(id)) {
      set_entry_names({id}, entry);
      return &node;
    }
  }
  return nullptr;
}

void NodeTable::share_node(const KernelNode& node, EntryName entry) {
  node.permissions.raise_link_count();
  EntrySet& entries = other_entries_[node.id];
  entries.erase({entry.parent, std::string(entry.name)});
  if (node.parent != 0 && entries.size() < kMaxOtherEntryCount) {
    entries.emplace(node.parent, node.name);
  }
  set_entry_names({node.id}, entry);
}

const KernelNode& NodeTable::add_lookup(EntryName entry, InodeId inode, Reuse reuse) {
  const KernelNode* existing = find_node(entry, inode, reuse);
  if (existing == nullptr && reuse == Reuse::kSameEntry) {
    existing = reattach_node(entry, inode);
  } else if (existing != nullptr && existing->get_entry_name() != entry) {
    share_node(*existing, entry);
  }
  for (const KernelNode& node :
       boost::make_iterator_range(nodes_.get<ByName>().equal_range(entry))) {
    set_member(&node, &KernelNode::is_superseded, &node != existing);
  }
  if (existing != nullptr) {
    auto& by_use = nodes_.get<ByUse>();
    by_use.relocate(by_use.end(), by_use.iterator_to(*existing));
    ++existing->lookup_count;
    set_member(existing, &KernelNode::is_unhashed, false);
    return *existing;
  }
  adjust_child_count(entry.parent, inode, 1);
  const KernelNode& node = *nodes_
                                .insert({.id = next_id_++,
                                         .inode = inode,
                                         .parent = entry.parent,
                                         .name = std::string(entry.name),
                                         .dentry_parent = entry.parent,
                                         .lookup_count = 1})
                                .first;
  if (on_node_changed) {
    on_node_changed(node);
  }
  return node;
}

void NodeTable::replace_inode(NodeId id, InodeId inode) {
  nodes_.modify(nodes_.find(id), [&](KernelNode& node) { node.inode = inode; });
  if (on_node_changed) {
    on_node_changed(get_node(id));
  }
}

void NodeTable::forget_lookups(NodeId id, uint64_t count) {
  const KernelNode& node = get_node(id);
  CHECK(node.lookup_count >= count);
  node.lookup_count -= count;
  if (node.lookup_count == 0 && id != kRootNodeId) {
    removed_node_count.add();
    adjust_child_count(node.parent, node.inode, -1);
    other_entries_.erase(id);
    recent_nodes_[id % recent_nodes_.size()] = {};
    nodes_.erase(nodes_.iterator_to(node));
  }
}

void NodeTable::mark_unhashed(EntryName entry) {
  for (const KernelNode& node :
       boost::make_iterator_range(nodes_.get<ByName>().equal_range(entry))) {
    set_member(&node, &KernelNode::is_unhashed, true);
  }
}

void NodeTable::mark_unhashed(NodeId id) {
  set_member(find_node(id), &KernelNode::is_unhashed, true);
}

bool NodeTable::has_hashed_dentry(EntryName entry) const {
  const auto [begin, end] = nodes_.get<ByName>().equal_range(entry);
  return std::any_of(begin, end, std::mem_fn(&KernelNode::is_hashed));
}

NodeId NodeTable::find_hashed_directory(EntryName entry) const {
  // A delivery asks about 13 times, in directories that have only files.
  if (const KernelNode* const parent = find_node(entry.parent);
      parent != nullptr && parent->subdirectory_count == 0) {
    return 0;
  }
  const auto [begin, end] = nodes_.get<ByName>().equal_range(entry);
  const auto found = std::find_if(begin, end, [](const KernelNode& node) {
    return node.inode.is_directory && node.is_hashed();
  });
  return found == end ? 0 : found->id;
}

std::vector<NodeId> NodeTable::find_revalidated_directories(EntryName entry,
                                                            Clock::time_point start_time,
                                                            pid_t thread_id) const {
  std::vector<NodeId> ids;
  if (const NodeId id = find_hashed_directory(entry); id != 0) {
    ids.push_back(id);
  }
  for (const FormerName& former : former_names_) {
    if (former.end_time + kRevalidationDelay < start_time) {
      break;
    }
    if (EntryName{former.parent, former.name} == entry && find_node(former.node) != nullptr &&
        (thread_id == 0 || thread_id != former.renaming_thread_id)) {
      ids.push_back(former.node);
    }
  }
  return ids;
}

void NodeTable::record_renaming_thread(pid_t thread_id, Clock::time_point start_time) {
  for (FormerName& former : former_names_) {
    if (former.end_time < start_time) {
      break;
    }
    former.renaming_thread_id = thread_id;
  }
}

// The oldest has the mounts and the working directories from before a move.
NodeId NodeTable::find_primary_node(InodeId directory) const {
  const KernelNode* const primary = find_oldest_node(
      directory, [](const KernelNode& node) { return node.parent != 0 || node.id == kRootNodeId; });
  return primary != nullptr ? primary->id : 0;
}

void NodeTable::remove_entry(EntryName entry, std::span<const NodeId> excluded) {
  set_entry_names(find_affected_nodes(entry, excluded), {});
}

void NodeTable::move_entry(EntryName source, EntryName target, std::span<const NodeId> excluded) {
  const NodeIds moved = find_affected_nodes(source, excluded);
  remove_entry(target, excluded);
  set_entry_names(moved, target);
}

void NodeTable::move_node(NodeId id, EntryName entry) {
  if (find_node(id) == nullptr || get_node(id).parent == 0) {
    return;
  }
  set_member(find_node(id), &KernelNode::is_superseded, false);
  set_entry_names({id}, entry);
  for (const KernelNode& node :
       boost::make_iterator_range(nodes_.get<ByName>().equal_range(entry))) {
    for (const auto member :
         {&KernelNode::is_superseded, &KernelNode::is_retired, &KernelNode::is_unhashed}) {
      set_member(&node, member, node.id != id);
    }
  }
}

void NodeTable::exchange_entries(EntryName first, EntryName second,
                                 std::span<const NodeId> excluded) {
  const NodeIds first_nodes = find_affected_nodes(first, excluded);
  set_entry_names(find_affected_nodes(second, excluded), first);
  set_entry_names(first_nodes, second);
}

void NodeTable::append_nodes_of_inode(InodeId inode, std::vector<NodeId>& output) const {
  for (const KernelNode& node :
       boost::make_iterator_range(nodes_.get<ByInode>().equal_range(inode.number))) {
    if (node.inode == inode) {
      output.push_back(node.id);
    }
  }
}

std::vector<NodeId> NodeTable::find_nodes_of_inode(InodeId inode) const {
  std::vector<NodeId> ids;
  append_nodes_of_inode(inode, ids);
  return ids;
}

bool NodeTable::has_lost_name(const KernelNode& node) const {
  const auto [begin, end] = nodes_.get<ByName>().equal_range(node.get_entry_name());
  return (node.inode.is_directory && !node.is_hashed()) ||
         std::any_of(begin, end, [&](const KernelNode& other) {
           return other.inode != node.inode && other.is_hashed();
         });
}

const KernelNode& NodeTable::rotate_oldest_node() {
  auto& by_use = nodes_.get<ByUse>();
  by_use.relocate(by_use.end(), by_use.begin());
  return by_use.back();
}

NodeIds NodeTable::find_nodes_of_entry(EntryName entry) const {
  NodeIds ids;
  for (const KernelNode& node :
       boost::make_iterator_range(nodes_.get<ByName>().equal_range(entry))) {
    ids.push_back(node.id);
  }
  return ids;
}

NodeIds NodeTable::find_affected_nodes(EntryName entry, std::span<const NodeId> excluded) const {
  NodeIds ids = find_nodes_of_entry(entry);
  const auto is_excluded = [&](NodeId id) { return std::ranges::count(excluded, id) != 0; };
  ids.erase(std::ranges::remove_if(ids, is_excluded).begin(), ids.end());
  return ids;
}

void NodeTable::set_entry_names(const NodeIds& ids, EntryName entry) {
  for (const NodeId id : ids) {
    const KernelNode& renamed = get_node(id);
    adjust_child_count(renamed.parent, renamed.inode, -1);
    adjust_child_count(entry.parent, renamed.inode, 1);
    nodes_.modify(nodes_.iterator_to(renamed), [&](KernelNode& node) {
      if (node.inode.is_directory && entry.parent != 0 && entry != node.get_entry_name()) {
        add_former_name(id, node.get_entry_name());
        if (on_directory_moved) {
          on_directory_moved(id, node.get_entry_name());
        }
      }
      if (node.inode.is_directory && entry.parent != 0 && entry.parent != node.parent) {
        // Its dentry may have stayed behind. The kernel would have to move it during a lookup,
        // which can fail with ESTALE or ELOOP.
        node.is_retired = node.is_retired || node.is_superseded;
      }
      if (entry.parent != 0 && !node.is_superseded) {
        node.dentry_parent = entry.parent;
      }
      node.parent = entry.parent;
      node.name = entry.name;
    });
    if (on_node_changed) {
      on_node_changed(renamed);
    }
  }
}

void NodeTable::adjust_child_count(NodeId parent, InodeId child, int difference) {
  // The kernel may forget a directory before its children.
  if (const KernelNode* node = find_node(parent)) {
    node->child_count += difference;
    node->subdirectory_count += child.is_directory ? difference : 0;
  }
}

}  // namespace tandemfs
