#pragma once

#include <map>
#include <set>

#include "simulation/checker/inode_table.h"
#include "simulation/checker/model_store.h"

namespace tandemfs {

// A change of one directory entry in the model.
struct EntryChange {
  FileTag directory = kNoFile;
  NameIndex name = 0;
  FileTag old_file = kNoFile;
  FileTag new_file = kNoFile;
};

// A listing is not atomic. This holds the differences between its result and the directory at
// its start; each must be explained by a change before its end:
//
// - a returned entry that did not exist, by its creation;
// - an entry that was not returned, by its removal;
// - a file returned under more or fewer names than it had, by as many changes of its number of
//   names in the directory. A rename within the directory is no such change, so exactly one of
//   its two names must be returned.
class ListingModel {
 public:
  ListingModel(const Operation& listing, const ModelStore& store, const InodeNumberTable& inodes);

  // `changes` are those of one atomic step.
  void apply_changes(const std::vector<EntryChange>& changes);
  bool is_explained() const {
    return unexpected_.empty() && missing_.empty() && surplus_by_inode_.empty();
  }
  std::string describe_differences(const History& history) const;
  const Operation& get_listing() const { return *listing_; }
  uint64_t compute_hash() const;

 private:
  // Returns whether the listing contains the entry, and marks it as explained.
  bool explain_entry(NameIndex name, FileTag file);
  void reduce_surplus(uint64_t inode_number, int64_t change);

  const Operation* listing_;
  const InodeNumberTable* inodes_;
  std::multiset<ListedName> unexpected_;
  std::set<NameIndex> missing_;
  std::map<uint64_t, int64_t> surplus_by_inode_;
};

}  // namespace tandemfs
