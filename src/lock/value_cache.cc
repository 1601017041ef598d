#include "lock/value_cache.h"

#include "base/counter.h"

namespace tandemfs {
namespace {
Counter evicted_values("lock.server.evicted_values");
}  // namespace

ByteSpan ValueCache::find_value(ResourceId resource) {
  const auto& values = shards_[get_shard_index(resource)];
  const auto found = values.find(resource);
  if (found == values.end()) {
    return {};
  }
  Value& value = *found->second;
  value.unlink();
  lru_list_.push_back(value);
  return value.bytes;
}

void ValueCache::store_value(ResourceId resource, ByteSpan bytes) {
  erase_value(resource);
  auto value = std::make_unique<Value>();
  value->resource = resource;
  value->bytes.assign(bytes.begin(), bytes.end());
  used_bytes_ += value->get_charged_bytes();
  lru_list_.push_back(*value);
  shards_[get_shard_index(resource)].emplace(resource, std::move(value));
  while (used_bytes_ > max_bytes_) {
    evicted_values.add();
    erase_value(lru_list_.front().resource);
  }
}

void ValueCache::erase_value(ResourceId resource) {
  auto& values = shards_[get_shard_index(resource)];
  if (const auto found = values.find(resource); found != values.end()) {
    used_bytes_ -= found->second->get_charged_bytes();
    values.erase(found);
  }
}

void ValueCache::erase_shard(uint32_t shard_index) {
  for (const auto& [resource, value] : std::exchange(shards_[shard_index], {})) {
    used_bytes_ -= value->get_charged_bytes();
  }
}

uint64_t ValueCache::get_value_count() const {
  uint64_t value_count = 0;
  for (const auto& values : shards_) {
    value_count += values.size();
  }
  return value_count;
}

}  // namespace tandemfs
