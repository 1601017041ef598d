#include "fs/transaction/reference_table.h"

#include <algorithm>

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
  auto& references = entries_[get_inode_resource(inode)].references;
  const auto found = std::ranges::find(references, inode, &Reference::inode);
  if (found == references.end()) {
    references.push_back({inode, count});
  } else {
    found->count += count;
  }
}

void ReferenceTable::drop_references(InodeId inode, uint64_t count) {
  const ResourceId resource = get_inode_resource(inode);
  const auto found = entries_.find(resource);
  if (found == entries_.end()) {
    return;
  }
  Entry& entry = found->second;
  const auto reference = std::ranges::find(entry.references, inode, &Reference::inode);
  if (reference == entry.references.end()) {
    return;
  }
  reference->count -= std::min(count, reference->count);
  if (reference->count == 0) {
    entry.references.erase(reference);
  }
  if (entry.references.empty()) {
    if (entry.waiters) {
      entry.waiters->notify_all();
    }
    entries_.erase(found);
    if (on_dereferenced) {
      on_dereferenced(resource);
    }
  }
}

void ReferenceTable::drop_all_references() {
  for (const ResourceId resource : get_referenced_resources()) {
    while (const auto inode = find_referenced_inode(resource)) {
      drop_references(*inode, UINT64_MAX);
    }
  }
}

std::optional<InodeId> ReferenceTable::find_referenced_inode(ResourceId resource) const {
  const auto found = entries_.find(resource);
  return found == entries_.end() ? std::nullopt
                                 : std::optional(found->second.references.back().inode);
}

std::vector<InodeId> ReferenceTable::list_referenced_inodes(ResourceId resource) const {
  std::vector<InodeId> inodes;
  if (const auto found = entries_.find(resource); found != entries_.end()) {
    for (const Reference& reference : found->second.references) {
      inodes.push_back(reference.inode);
    }
  }
  return inodes;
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

}  // namespace tandemfs
