#pragma once

// Recycles coroutine frames in last-in, first-out order. The size of a frame is a constant at each
// call, so both functions reduce to a few inline instructions, against 32 each in tcmalloc. See
// journal/fuse-dispatch.md.
//
// A thread keeps at most 2 MiB of frames, and does not free them when it exits.

#include <array>
#include <cstddef>
#include <new>

namespace tandemfs {

class FramePool {
 public:
  static void* allocate_frame(size_t byte_count) {
    const size_t size_class = get_size_class(byte_count);
    if (size_class >= kSizeClassCount) {
      return ::operator new(byte_count);
    }
    FreeList& list = lists[size_class];
    FreeFrame* const frame = list.first;
    if (frame == nullptr) [[unlikely]] {
      return ::operator new((size_class + 1) * kSizeClassBytes);
    }
    list.first = frame->next;
    --list.count;
    return frame;
  }

  static void free_frame(void* frame, size_t byte_count) noexcept {
    const size_t size_class = get_size_class(byte_count);
    if (size_class >= kSizeClassCount || lists[size_class].count == kMaxFreeFrameCount)
        [[unlikely]] {
      ::operator delete(frame);
      return;
    }
    FreeList& list = lists[size_class];
    list.first = new (frame) FreeFrame{list.first};
    ++list.count;
  }

 private:
  static constexpr size_t kSizeClassBytes = 128;
  // AddressSanitizer must see each frame's lifetime.
  static constexpr size_t kSizeClassCount = __has_feature(address_sanitizer) ? 0 : 30;
  static constexpr size_t kMaxFreeFrameCount = 32;  // Of each size class.

  struct FreeFrame {
    FreeFrame* next;
  };
  struct FreeList {
    FreeFrame* first;
    size_t count;
  };

  static constexpr size_t get_size_class(size_t byte_count) {
    return (byte_count - 1) / kSizeClassBytes;
  }

  static inline constinit thread_local std::array<FreeList, kSizeClassCount> lists{};
};

}  // namespace tandemfs
