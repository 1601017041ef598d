#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "lock/lock_protocol.h"

namespace tandemfs {

// The value blocks of one lock server, with least-recently-used eviction across its shards.
class ValueCache {
 public:
  explicit ValueCache(uint64_t max_bytes) : max_bytes_(max_bytes) {}

  // Marks the value as recently used. Empty if there is none; valid until the next modification.
  ByteSpan find_value(ResourceId resource);
  void store_value(ResourceId resource, ByteSpan bytes);
  void erase_value(ResourceId resource);
  void erase_shard(uint32_t shard_index);

  uint64_t get_value_count() const;
  // Includes the bookkeeping of each value.
  uint64_t get_used_bytes() const { return used_bytes_; }

 private:
  struct Value : ListHook {
    ResourceId resource = 0;
    Bytes bytes;

    uint64_t get_charged_bytes() const { return sizeof(Value) + bytes.size(); }
  };

  uint64_t max_bytes_;
  uint64_t used_bytes_ = 0;
  IntrusiveList<Value> lru_list_;  // Least recently used first.
  std::array<boost::unordered_flat_map<ResourceId, std::unique_ptr<Value>>, kShardCount> shards_;
};

}  // namespace tandemfs
