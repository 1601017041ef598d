#pragma once

#include <vector>

#include "lock/lock_entry.h"

namespace tandemfs {

// Owns a node's lock entries, finds them by resource, and reuses erased ones.
class LockEntryIndex {
 public:
  LockEntryIndex() = default;
  LockEntryIndex(const LockEntryIndex&) = delete;
  LockEntryIndex& operator=(const LockEntryIndex&) = delete;
  ~LockEntryIndex() { entries_.clear_and_dispose(std::default_delete<LockEntry>()); }

  LockEntry* find_entry(ResourceId resource) const {
    const auto found = entries_.find(resource);
    return found == entries_.end() ? nullptr : &*found;
  }

  // Requires that `resource` has no entry.
  LockEntry& create_entry(NodeLockTable& table, ResourceId resource) {
    if (entries_.size() == buckets_.size() / 2) {
      Buckets buckets(2 * buckets_.size());
      entries_.rehash({buckets.data(), buckets.size()});
      buckets_ = std::move(buckets);
    }
    std::unique_ptr<LockEntry> entry;
    if (spare_entries_.empty()) {
      entry = std::make_unique<LockEntry>(table, resource);
    } else {
      entry = std::move(spare_entries_.back());
      spare_entries_.pop_back();
      std::destroy_at(entry.get());
      std::construct_at(entry.get(), table, resource);
    }
    return *entries_.insert(*entry.release()).first;
  }

  void erase_entry(LockEntry& entry) {
    entries_.erase(entries_.iterator_to(entry));
    entry.shard_hook.unlink();
    spare_entries_.emplace_back(&entry);
    if (spare_entries_.size() > kMaxSpareEntryCount) {
      spare_entries_.pop_back();
    }
  }

 private:
  static constexpr size_t kMaxSpareEntryCount = 256;  // Several batches of evictions.
  static constexpr size_t kInitialBucketCount = 256;

  struct ResourceOfEntry {
    using type = ResourceId;  // NOLINT(readability-identifier-naming): Boost requires this name.
    ResourceId operator()(const LockEntry& entry) const { return entry.resource; }
  };
  // Fibonacci hashing. Reversing the bytes puts the best-mixed ones in the bucket's index.
  struct ResourceHash {
    size_t operator()(ResourceId resource) const {
      return __builtin_bswap64(resource * 0x9e3779b97f4a7c15);
    }
  };
  using EntrySet = boost::intrusive::unordered_set<
      LockEntry,
      boost::intrusive::member_hook<LockEntry, boost::intrusive::unordered_set_member_hook<>,
                                    &LockEntry::index_hook>,
      boost::intrusive::key_of_value<ResourceOfEntry>, boost::intrusive::hash<ResourceHash>,
      boost::intrusive::power_2_buckets<true>>;
  using Buckets = std::vector<EntrySet::bucket_type>;

  Buckets buckets_ = Buckets(kInitialBucketCount);
  mutable EntrySet entries_{{buckets_.data(), buckets_.size()}};
  std::vector<std::unique_ptr<LockEntry>> spare_entries_;
};

}  // namespace tandemfs
