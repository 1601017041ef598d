#include "simulation/checker/listing_model.h"

#include <fmt/format.h>

namespace tandemfs {

ListingModel::ListingModel(const Operation& listing, const ModelStore& store,
                           const InodeNumberTable& inodes)
    : listing_(&listing),
      inodes_(&inodes),
      unexpected_(listing.listed_names.begin(), listing.listed_names.end()) {
  for (const ListedName& listed : listing.listed_names) {
    ++surplus_by_inode_[listed.inode_number];
  }
  const std::vector<KeyValue> entries = store.get_entries(listing.directory);
  for (const auto& [key, file] : entries) {
    if (const auto number = inodes.find_number(file)) {
      --surplus_by_inode_[*number];
    }
  }
  std::erase_if(surplus_by_inode_, [](const auto& entry) { return entry.second == 0; });
  for (const auto& [key, file] : entries) {
    if (!explain_entry(key.subkey, file)) {
      missing_.insert(key.subkey);
    }
  }
}

bool ListingModel::explain_entry(NameIndex name, FileTag file) {
  for (auto listed = unexpected_.lower_bound({name, 0});
       listed != unexpected_.end() && listed->name == name; ++listed) {
    if (inodes_->may_have_number(file, listed->inode_number)) {
      if (!inodes_->find_number(file)) {
        reduce_surplus(listed->inode_number, 1);
      }
      unexpected_.erase(listed);
      return true;
    }
  }
  return false;
}

void ListingModel::reduce_surplus(uint64_t inode_number, int64_t change) {
  const auto surplus = surplus_by_inode_.find(inode_number);
  if (surplus != surplus_by_inode_.end() && surplus->second * change > 0) {
    surplus->second -= change;
    if (surplus->second == 0) {
      surplus_by_inode_.erase(surplus);
    }
  }
}

void ListingModel::apply_changes(const std::vector<EntryChange>& changes) {
  std::map<FileTag, int64_t> name_count_changes;
  for (const EntryChange& change : changes) {
    if (change.directory != listing_->directory) {
      continue;
    }
    missing_.erase(change.name);
    if (change.new_file != kNoFile) {
      explain_entry(change.name, change.new_file);
    }
    --name_count_changes[change.old_file];
    ++name_count_changes[change.new_file];
  }
  for (const auto& [file, change] : name_count_changes) {
    if (const auto number = inodes_->find_number(file)) {
      reduce_surplus(*number, change);
    }
  }
}

std::string ListingModel::describe_differences(const History& history) const {
  std::string text;
  for (const ListedName& listed : unexpected_) {
    text += fmt::format(" unexpected {:.16};", history.get_name(listed.name));
  }
  for (const NameIndex name : missing_) {
    text += fmt::format(" missing {:.16};", history.get_name(name));
  }
  for (const auto& [number, surplus] : surplus_by_inode_) {
    text += fmt::format(" inode {} has {:+} names;", number, surplus);
  }
  return text;
}

uint64_t ListingModel::compute_hash() const {
  uint64_t hash = listing_->invoke_time.order;
  for (const ListedName& listed : unexpected_) {
    hash = combine_hashes(hash, combine_hashes(listed.name, listed.inode_number));
  }
  for (const NameIndex name : missing_) {
    hash = combine_hashes(hash, name);
  }
  for (const auto& [number, surplus] : surplus_by_inode_) {
    hash = combine_hashes(hash, combine_hashes(number, surplus));
  }
  return hash;
}

}  // namespace tandemfs
