#pragma once

#include <map>
#include <vector>

#include "simulation/checker/history.h"

namespace tandemfs {

enum class Field : uint8_t {
  kEntry,         // Of a directory and a name: the FileTag.
  kIsCreated,     // 1 from the creation on, even after the last link is gone.
  kLinkCount,     // 1 for a directory that has not been removed.
  kParent,        // Of a directory: the FileTag.
  kContent,       // A ContentId.
  kPermissions,   // The low bits of the mode.
  kXattr,         // The checksum of the one extended attribute.
  kReplacedFile,  // Of a file whose rename may have been coalesced: 1 + the FileTag that it
                  // replaced.
  kIsCoalesced,   // 1 once a rename of the file has reported that it was coalesced.
};

struct ModelKey {
  // A `subkey` above that of every entry.
  static constexpr uint32_t kAllNames = UINT32_MAX;

  Field field = Field::kEntry;
  FileTag file = kNoFile;
  uint32_t subkey = 0;

  auto operator<=>(const ModelKey&) const = default;
};

struct KeyValue {
  ModelKey key;
  uint64_t value = 0;
};

inline uint64_t combine_hashes(uint64_t first, uint64_t second) {
  uint64_t hash = (first ^ 0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9;
  hash = ((hash ^ (hash >> 31)) + second) * 0x94d049bb133111eb;
  return hash ^ (hash >> 29);
}

inline uint64_t hash_key_value(const ModelKey& key, uint64_t value) {
  return combine_hashes(combine_hashes(static_cast<uint64_t>(key.field), key.file),
                        combine_hashes(key.subkey, value));
}

// The state of the reference model: a map in which an absent key has the value 0. It keeps an
// undo log and a hash, so that a search can backtrack and recognize a state.
class ModelStore {
 public:
  uint64_t get(const ModelKey& key) const;
  void set(const ModelKey& key, uint64_t value);
  // Returns up to `max_count` entries of `directory`.
  std::vector<KeyValue> get_entries(FileTag directory, size_t max_count = SIZE_MAX) const;

  uint64_t get_hash() const { return hash_; }
  // The previous value of every `set`, in order.
  const std::vector<KeyValue>& get_undo_log() const { return undo_log_; }
  void undo_to(size_t undo_log_size);

 private:
  uint64_t exchange_value(const ModelKey& key, uint64_t value);

  std::map<ModelKey, uint64_t> values_;
  std::vector<KeyValue> undo_log_;
  uint64_t hash_ = 0;
};

}  // namespace tandemfs
