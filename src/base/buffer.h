#pragma once

#include <algorithm>
#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <cstdint>
#include <cstring>
#include <new>
#include <span>

#include "base/check.h"

namespace tandemfs {

using ByteSpan = std::span<const uint8_t>;

class Buffer;
using SharedBytes = boost::intrusive_ptr<const Buffer>;
using MutableBytes = boost::intrusive_ptr<Buffer>;

// Reference-counted bytes of a fixed capacity, in one allocation. The count is not atomic, so all
// references belong to one thread. The bytes are aligned for any structure.
class alignas(16) Buffer {
 public:
  Buffer(const Buffer&) = delete;
  Buffer& operator=(const Buffer&) = delete;

  uint8_t* data() { return reinterpret_cast<uint8_t*>(this + 1); }
  const uint8_t* data() const { return reinterpret_cast<const uint8_t*>(this + 1); }
  uint8_t* begin() { return data(); }
  uint8_t* end() { return data() + size_; }
  const uint8_t* begin() const { return data(); }
  const uint8_t* end() const { return data() + size_; }
  size_t size() const { return size_; }
  size_t capacity() const { return capacity_; }
  bool empty() const { return size_ == 0; }
  bool is_shared() const { return reference_count_ > 1; }
  bool operator==(ByteSpan bytes) const { return std::ranges::equal(*this, bytes); }
  bool operator==(const Buffer& other) const { return std::ranges::equal(*this, other); }

  // Added bytes are uninitialized.
  void resize(size_t size) {
    CHECK(size <= capacity_);
    size_ = static_cast<uint32_t>(size);
  }
  void append(ByteSpan bytes) { replace(size_, 0, bytes); }
  // Replaces `length` bytes at `offset` with `bytes`, which must not lie in this buffer.
  void replace(size_t offset, size_t length, ByteSpan bytes) {
    CHECK(offset + length <= size_);
    const size_t tail_bytes = size_ - offset - length;
    resize(offset + bytes.size() + tail_bytes);
    if (tail_bytes > 0 && length != bytes.size()) {
      std::memmove(data() + offset + bytes.size(), data() + offset + length, tail_bytes);
    }
    if (!bytes.empty()) {
      std::memcpy(data() + offset, bytes.data(), bytes.size());
    }
  }

 private:
  explicit Buffer(uint32_t size) : size_(size), capacity_(size) {}

  friend MutableBytes allocate_buffer(size_t size);
  friend void intrusive_ptr_add_ref(const Buffer* buffer) { ++buffer->reference_count_; }
  friend void intrusive_ptr_release(const Buffer* buffer) {
    if (--buffer->reference_count_ == 0) {
      deallocate(buffer);
    }
  }
  static void deallocate(const Buffer* buffer);

  mutable uint32_t reference_count_ = 0;
  uint32_t size_;
  uint32_t capacity_;
};

// Returns `size` uninitialized bytes.
inline MutableBytes allocate_buffer(size_t size) {
  CHECK(size <= UINT32_MAX);
  return new (::operator new(sizeof(Buffer) + size)) Buffer(static_cast<uint32_t>(size));
}

// Returns a copy of `bytes` that can grow by `spare_bytes`.
inline MutableBytes copy_to_buffer(ByteSpan bytes, size_t spare_bytes = 0) {
  MutableBytes buffer = allocate_buffer(bytes.size() + spare_bytes);
  buffer->resize(0);
  buffer->append(bytes);
  return buffer;
}

inline SharedBytes share_bytes(ByteSpan bytes) { return copy_to_buffer(bytes); }

}  // namespace tandemfs
