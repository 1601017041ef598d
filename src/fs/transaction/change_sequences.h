#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>

namespace tandemfs {

// For each key, the journal record of its latest change.
template <typename Key>
class ChangeSequences {
 public:
  // Changes up to `completed_sequence` may be forgotten.
  void record_change(const Key& key, uint64_t sequence, uint64_t completed_sequence) {
    if (sequences_.size() >= cleanup_size_) {
      erase_if(sequences_, [&](const auto& entry) { return entry.second <= completed_sequence; });
      cleanup_size_ = 2 * sequences_.size() + kMinCleanupSize;
    }
    sequences_[key] = sequence;
  }

  // Returns 0 for a key without such a change.
  uint64_t get_sequence(const Key& key) const {
    const auto found = sequences_.find(key);
    return found == sequences_.end() ? 0 : found->second;
  }

 private:
  static constexpr size_t kMinCleanupSize = 32;

  boost::unordered_flat_map<Key, uint64_t> sequences_;
  size_t cleanup_size_ = kMinCleanupSize;
};

}  // namespace tandemfs
