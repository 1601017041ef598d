#include "fs/reference_table.h"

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
  remove_references(resolve_alias(inode), count);
}

uint64_t ReferenceTable::remove_references(InodeId inode, uint64_t max_count) {
  const ResourceId resource = get_inode_resource(inode);
  const auto found = entries_.find(resource);
  if (found == entries_.end()) {
    return 0;
  }
  Entry& entry = found->second;
  const auto reference = std::ranges::find(entry.references, inode, &Reference::inode);
  if (reference == entry.references.end()) {
    return 0;
  }
  const uint64_t count = std::min(max_count, reference->count);
  reference->count -= count;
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
  return count;
}

void ReferenceTable::drop_all_references() {
  aliases_.clear();
  for (const ResourceId resource : get_referenced_resources()) {
    while (const auto inode = find_referenced_inode(resource)) {
      remove_references(*inode, UINT64_MAX);
    }
  }
}

std::optional<InodeId> ReferenceTable::find_referenced_inode(ResourceId resource) const {
  const auto found = entries_.find(resource);
  return found == entries_.end() ? std::nullopt
                                 : std::optional(found->second.references.back().inode);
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
  // A creation that is lost twice can return to its first address, which would close a cycle.
  aliases_.erase(replacement);
  if (const uint64_t count = remove_references(original, UINT64_MAX); count > 0) {
    add_references(replacement, count);
  }
  aliases_[original] = replacement;
}

std::vector<InodeId> ReferenceTable::list_identifiers(InodeId inode) const {
  std::vector<InodeId> identifiers = {inode};
  for (const auto& [original, replacement] : aliases_) {
    if (resolve_alias(replacement) == inode) {
      identifiers.push_back(original);
    }
  }
  return identifiers;
}

InodeId ReferenceTable::resolve_alias(InodeId inode) const {
  for (auto found = aliases_.find(inode); found != aliases_.end(); found = aliases_.find(inode)) {
    inode = found->second;
  }
  return inode;
}

}  // namespace tandemfs
