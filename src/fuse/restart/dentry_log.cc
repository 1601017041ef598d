#include "fuse/restart/dentry_log.h"

namespace tandemfs {
namespace {

// A reply changes at most the nodes of two entries.
constexpr size_t kMaxUndoRecordCount = size_t{1} << 18;

}  // namespace

void DentryRecord::copy_from_node(const KernelNode& node) {
  parent = node.parent;
  dentry_parent = node.dentry_parent;
  moving_thread_id = node.moving_thread_id;
  is_superseded = node.is_superseded;
  is_retired = node.is_retired;
  is_unhashed = node.is_unhashed;
  needs_rehash = node.needs_rehash;
  name[node.name.copy(name.data(), NAME_MAX)] = '\0';
}

void DentryRecord::copy_to_node(KernelNode& node) const {
  node.parent = parent;
  node.dentry_parent = dentry_parent;
  node.moving_thread_id = moving_thread_id;
  node.is_superseded = is_superseded;
  node.is_retired = is_retired;
  node.is_unhashed = is_unhashed;
  node.needs_rehash = needs_rehash;
  node.name = name.data();
}

DentryLog::DentryLog(SharedMemory& memory)
    : fields_(memory.map_array<Fields>(1)), undo_records_(memory, kMaxUndoRecordCount) {}

DentryLog::DentryLog(SharedMemory& memory, const DentryLog* sibling)
    : fields_(memory.map_array<Fields>(1)),
      undo_records_(sibling->undo_records_.create_sibling()) {}

void DentryLog::recover_state(bool is_last_reply_sent,
                              const std::function<DentryRecord*(NodeId)>& find_record) {
  undo_records_.build_index();
  for (const UndoRecord* const undo : undo_records_.list_records()) {
    changed_nodes_.push_back(undo->node);
    if (DentryRecord* const record = find_record(undo->node);
        record != nullptr && !is_last_reply_sent && !fields_->is_committing) {
      *record = undo->dentry;
    }
  }
  commit_changes();
}

void DentryLog::change_record(DentryRecord& record, const KernelNode& node) {
  if (undo_records_.find_record(node.id) == nullptr) {
    undo_records_.insert_record({node.id, record});
    changed_nodes_.push_back(node.id);
  }
  record.copy_from_node(node);
}

void DentryLog::commit_changes() {
  order_stores();
  fields_->is_committing = true;
  for (const NodeId node : changed_nodes_) {
    undo_records_.erase_record(node);
  }
  changed_nodes_.clear();
  fields_->is_committing = false;
  order_stores();
}

void DentryLog::record_former_name(NodeId node, EntryName entry) {
  auto& names = fields_->former_names;
  names[fields_->former_name_count % names.size()] = {
      node, entry.parent, {entry.name.data(), entry.name.size()}};
  order_stores();
  ++fields_->former_name_count;
}

std::vector<std::pair<NodeId, EntryName>> DentryLog::list_former_names() const {
  std::vector<std::pair<NodeId, EntryName>> names;
  const uint64_t end = fields_->former_name_count;
  for (uint64_t index = end - std::min(end, NodeTable::kFormerNameCount); index < end; ++index) {
    const FormerName& former = fields_->former_names[index % fields_->former_names.size()];
    names.emplace_back(former.node,
                       EntryName{former.parent, {former.name.data(), former.name.size()}});
  }
  return names;
}

// KernelNode::moving_thread_id makes the record valid, at the reply that follows.
void DentryLog::record_pending_move(const PendingLookupMove& move) { fields_->pending_move = move; }

void DentryLog::erase_pending_move() {
  commit_changes();
  fields_->pending_move.node = 0;
}

}  // namespace tandemfs
