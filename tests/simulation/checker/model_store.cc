#include "simulation/checker/model_store.h"

#include <utility>

namespace tandemfs {

uint64_t ModelStore::get(const ModelKey& key) const {
  const auto entry = values_.find(key);
  return entry == values_.end() ? 0 : entry->second;
}

void ModelStore::set(const ModelKey& key, uint64_t value) {
  undo_log_.push_back({key, exchange_value(key, value)});
}

std::vector<KeyValue> ModelStore::get_entries(FileTag directory, size_t max_count) const {
  const ModelKey all_entries{Field::kEntry, directory, ModelKey::kAllNames};
  std::vector<KeyValue> entries;
  for (auto entry = values_.lower_bound({Field::kEntry, directory});
       entry != values_.end() && entry->first < all_entries && entries.size() < max_count;
       ++entry) {
    entries.push_back({entry->first, entry->second});
  }
  return entries;
}

void ModelStore::undo_to(size_t undo_log_size) {
  for (; undo_log_.size() > undo_log_size; undo_log_.pop_back()) {
    exchange_value(undo_log_.back().key, undo_log_.back().value);
  }
}

uint64_t ModelStore::exchange_value(const ModelKey& key, uint64_t value) {
  const auto entry = values_.try_emplace(key).first;
  const uint64_t previous = std::exchange(entry->second, value);
  if (value == 0) {
    values_.erase(entry);
  }
  hash_ ^= hash_key_value(key, previous) ^ hash_key_value(key, value);
  return previous;
}

}  // namespace tandemfs
