#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "format/directory_page.h"

namespace tandemfs {

// What a node remembers of directories without a lock. Any of it may be stale.
class DirectoryHints {
 public:
  struct Index {
    DirectoryFields fields;
    std::vector<DirectoryChild> children;
  };

  const Index* find_index(uint64_t address) const {
    const auto found = indexes_.find(address);
    return found == indexes_.end() ? nullptr : &found->second;
  }
  void store_index(uint64_t address, Index index) {
    if (indexes_.size() >= kMaxHintCount) {
      indexes_.erase(indexes_.begin());
    }
    indexes_.insert_or_assign(address, std::move(index));
  }
  void erase_index(uint64_t address) { indexes_.erase(address); }

  // Whether the root page at `address` had an open write window when it was last read.
  bool is_shared(uint64_t address) const { return shared_roots_.contains(address); }
  void set_shared(uint64_t address, bool is_shared) {
    if (!is_shared) {
      shared_roots_.erase(address);
    } else if (shared_roots_.insert(address).second && shared_roots_.size() > kMaxHintCount) {
      shared_roots_ = {address};
    }
  }

 private:
  // At most 16 MiB of index pages, which cover about 30 million entries.
  static constexpr size_t kMaxHintCount = 4096;

  boost::unordered_flat_map<uint64_t, Index> indexes_;
  boost::unordered_flat_set<uint64_t> shared_roots_;
};

}  // namespace tandemfs
