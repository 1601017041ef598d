#include "fs/reference_table.h"

namespace tandemfs {

ReferenceTable::Hold::Hold(ReferenceTable& table, InodeId inode) : table_(&table), inode_(inode) {
  table.add_references(inode, 1);
}

ReferenceTable::Hold::~Hold() {
  if (table_ != nullptr) {
    table_->drop_references(inode_, 1);
  }
}

void ReferenceTable::add_references(InodeId inode, uint64_t count) {
  Entry& entry = entries_[get_inode_resource(inode)];
  entry.inode = inode;
  entry.count += count;
}

void ReferenceTable::drop_references(InodeId inode, uint64_t count) {
  const ResourceId resource = get_inode_resource(resolve_alias(inode));
  const auto found = entries_.find(resource);
  if (found == entries_.end()) {
    return;
  }
  Entry& entry = found->second;
  if (entry.count > count) {
    entry.count -= count;
    return;
  }
  if (entry.waiters) {
    entry.waiters->notify_all();
  }
  entries_.erase(found);
  if (on_dereferenced) {
    on_dereferenced(resource);
  }
}

void ReferenceTable::drop_all_references() {
  aliases_.clear();
  for (const ResourceId resource : get_referenced_resources()) {
    drop_references(entries_.at(resource).inode, UINT64_MAX);
  }
}

std::optional<InodeId> ReferenceTable::find_referenced_inode(ResourceId resource) const {
  const auto found = entries_.find(resource);
  return found == entries_.end() ? std::nullopt : std::optional(found->second.inode);
}

std::vector<ResourceId> ReferenceTable::get_referenced_resources() const {
  std::vector<ResourceId> resources;
  resources.reserve(entries_.size());
  for (const auto& [resource, entry] : entries_) {
    resources.push_back(resource);
  }
  return resources;
}

Task<bool> ReferenceTable::wait_until_dereferenced(ResourceId resource, Instant deadline) {
  const auto found = entries_.find(resource);
  if (found == entries_.end()) {
    co_return true;
  }
  if (!found->second.waiters) {
    found->second.waiters = std::make_unique<WaitQueue>();
  }
  co_return co_await found->second.waiters->wait_until(deadline);
}

void ReferenceTable::add_alias(InodeId original, InodeId replacement) {
  if (const auto found = entries_.find(get_inode_resource(original)); found != entries_.end()) {
    const uint64_t count = found->second.count;
    drop_references(original, count);
    add_references(replacement, count);
  }
  aliases_[original] = replacement;
}

InodeId ReferenceTable::resolve_alias(InodeId inode) const {
  for (auto found = aliases_.find(inode); found != aliases_.end(); found = aliases_.find(inode)) {
    inode = found->second;
  }
  return inode;
}

}  // namespace tandemfs
