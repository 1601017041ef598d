#pragma once

#include <algorithm>
#include <memory>

#include "base/bytes.h"

namespace tandemfs {

// A contiguous FIFO of bytes. Unlike a vector, it does not initialize the space that it adds.
class ByteQueue {
 public:
  size_t size() const { return end_ - begin_; }
  bool empty() const { return begin_ == end_; }
  ByteSpan get_bytes() const { return {storage_.get() + begin_, size()}; }

  // The consumed bytes stay valid until the next call of reserve, append or trim_capacity.
  void consume(size_t byte_count) { begin_ += byte_count; }

  // Returns the free space after the queued bytes, at least `byte_count` long.
  std::span<uint8_t> reserve(size_t byte_count) {
    if (empty()) {
      begin_ = end_ = 0;
    }
    if (capacity_ - end_ < byte_count) {
      make_room(byte_count);
    }
    return {storage_.get() + end_, capacity_ - end_};
  }

  // Queues the first `byte_count` bytes of the space that reserve returned.
  void commit(size_t byte_count) { end_ += byte_count; }

  void append(ByteSpan bytes) {
    std::copy_n(bytes.data(), bytes.size(), reserve(bytes.size()).data());
    commit(bytes.size());
  }

  // Frees storage that a burst left behind, unless `expected_bytes` are about to be queued.
  void trim_capacity(size_t expected_bytes = 0) {
    if (capacity_ > kMaxRetainedCapacity && std::max(size(), expected_bytes) <= kMinCapacity) {
      reallocate(kMinCapacity);
    }
  }

 private:
  static constexpr size_t kMinCapacity = 32 * kKibibyte;
  // Holds the largest frame and the largest FUSE write, so that a series of them allocates once.
  static constexpr size_t kMaxRetainedCapacity = 2 * kMebibyte;

  [[gnu::noinline]] void make_room(size_t byte_count) {
    // Moving no more bytes than were consumed keeps the amortized cost of a byte constant.
    if (size() <= begin_ && size() + byte_count <= capacity_) {
      move_bytes_to(storage_.get());
    } else {
      reallocate(std::max({2 * size(), size() + byte_count, kMinCapacity}));
    }
  }

  void move_bytes_to(uint8_t* destination) {
    std::copy_n(get_bytes().data(), size(), destination);
    end_ = size();
    begin_ = 0;
  }

  void reallocate(size_t capacity) {
    auto storage = std::make_unique_for_overwrite<uint8_t[]>(capacity);
    move_bytes_to(storage.get());
    storage_ = std::move(storage);
    capacity_ = capacity;
  }

  std::unique_ptr<uint8_t[]> storage_;
  size_t capacity_ = 0;
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace tandemfs
