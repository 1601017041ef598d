#pragma once

#include <map>

#include "simulation/checker/history.h"

namespace tandemfs {

// The inode number of each file, as the results in a history reveal it. Renames and listings
// return numbers and not tags.
class InodeNumberTable {
 public:
  explicit InodeNumberTable(const History& history) {
    for (const Operation& operation : history.get_operations()) {
      if (operation.attributes.id.number != 0) {
        numbers_.try_emplace(operation.attributes.gid, operation.attributes.id.number);
      }
    }
  }

  // Returns nullopt if the creation was interrupted and no result shows the file's attributes.
  std::optional<uint64_t> find_number(FileTag file) const {
    const auto entry = numbers_.find(file);
    return entry == numbers_.end() ? std::nullopt : std::optional(entry->second);
  }
  bool may_have_number(FileTag file, uint64_t number) const {
    return find_number(file).value_or(number) == number;
  }

 private:
  std::map<FileTag, uint64_t> numbers_;
};

}  // namespace tandemfs
