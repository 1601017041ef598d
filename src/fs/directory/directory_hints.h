#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <list>

#include "format/directory_page.h"
#include "lock/lock_types.h"

namespace tandemfs {

// What a node remembers of directories without a lock. Any of it may be stale.
class DirectoryHints {
 public:
  struct Index {
    DirectoryFields fields;
    std::vector<DirectoryChild> children;
  };

  const Index* find_index(uint64_t address) {
    const auto found = indexes_.find(address);
    if (found == indexes_.end()) {
      return nullptr;
    }
    lru_list_.splice(lru_list_.end(), lru_list_, found->second);
    return &found->second->second;
  }
  void store_index(uint64_t address, Index index) {
    erase_index(address);
    if (indexes_.size() >= kMaxHintCount) {
      erase_index(lru_list_.front().first);
    }
    indexes_[address] = lru_list_.emplace(lru_list_.end(), address, std::move(index));
  }
  void erase_index(uint64_t address) {
    if (const auto found = indexes_.find(address); found != indexes_.end()) {
      lru_list_.erase(found->second);
      indexes_.erase(found);
    }
  }

  // The bucket in which a name was last sought, or 0. One delivery resolves each of its two names
  // several times. Names that share a slot evict each other.
  ResourceId& get_recent_bucket(uint64_t root_address, uint64_t hash) {
    const uint64_t key = hash ^ (root_address / kBlockBytes);
    RecentBucket& bucket = recent_buckets_[key % recent_buckets_.size()];
    if (bucket.key != key) {
      bucket = {key};
    }
    return bucket.resource;
  }

  // Whether the root page at `address` was in a shared period when it was last read.
  bool is_shared(uint64_t address) const { return shared_roots_.contains(address); }
  void set_shared(uint64_t address, bool is_shared) {
    if (!is_shared) {
      shared_roots_.erase(address);
    } else if (shared_roots_.try_emplace(address).second && shared_roots_.size() > kMaxHintCount) {
      shared_roots_ = {{address, 0}};
    }
  }
  // The contention count of this node's changes in all buckets below the root page at `address`.
  // Returns null unless is_shared(address).
  uint16_t* find_contention_count(uint64_t address) {
    const auto found = shared_roots_.find(address);
    return found == shared_roots_.end() ? nullptr : &found->second;
  }

  // Whether a recent lookup has found a directory with this name; see Prefetcher::record_path_step.
  bool is_path_step(uint64_t name_hash) const {
    return directory_name_hashes_[name_hash % directory_name_hashes_.size()] == name_hash;
  }
  void add_path_step(uint64_t name_hash) {
    directory_name_hashes_[name_hash % directory_name_hashes_.size()] = name_hash;
  }

 private:
  // At most 16 MiB of index pages, which cover about 30 million entries.
  static constexpr size_t kMaxHintCount = 4096;

  struct RecentBucket {
    uint64_t key = 0;
    ResourceId resource = 0;
  };

  using IndexList = std::list<std::pair<uint64_t, Index>>;

  std::array<RecentBucket, 256> recent_buckets_;
  IndexList lru_list_;  // Least recently used first.
  boost::unordered_flat_map<uint64_t, IndexList::iterator> indexes_;
  boost::unordered_flat_map<uint64_t, uint16_t> shared_roots_;  // The values are contention counts.
  std::array<uint64_t, 256> directory_name_hashes_{};           // Of recent lookups, direct-mapped.
};

}  // namespace tandemfs
