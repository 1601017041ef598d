#pragma once

#include <atomic>
#include <vector>

#include "base/bytes.h"

namespace tandemfs {

// A superset of the aligned areas of an image that this process has written. Thread-safe.
class WrittenAreas {
 public:
  static constexpr uint64_t kAreaBytes = 4 * kMebibyte;

  void insert(uint64_t offset) {
    if (!contains(offset)) {
      words_[get_word_index(offset)] |= get_mask(offset);
    }
  }
  bool contains(uint64_t offset) const {
    return (words_[get_word_index(offset)] & get_mask(offset)) != 0;
  }

 private:
  static constexpr uint64_t kWordBits = 64;
  static constexpr size_t kWordCount = size_t{1} << 17;  // Areas 32 TiB apart share a bit.

  static size_t get_word_index(uint64_t offset) {
    return offset / kAreaBytes / kWordBits % kWordCount;
  }
  static uint64_t get_mask(uint64_t offset) {
    return uint64_t{1} << (offset / kAreaBytes % kWordBits);
  }

  std::vector<std::atomic<uint64_t>> words_ = std::vector<std::atomic<uint64_t>>(kWordCount);
};

}  // namespace tandemfs
