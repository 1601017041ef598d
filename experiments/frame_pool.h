#pragma once

#include <array>
#include <cstddef>
#include <new>

namespace tandemfs {

// Not used: see journal/delivery-cost.md. To try it, call it from operator new and operator delete
// of Task::promise_type.
//
// Recycles coroutine frames in last-in, first-out order. An operation makes dozens of short calls,
// which then share a few frames that stay in the CPU cache. A general allocator hands out the
// least recently freed block of a page instead.
class FramePool {
 public:
  static void* allocate_frame(size_t byte_count) {
    const size_t size_class = get_size_class(byte_count);
    if (size_class >= kSizeClassCount) {
      return ::operator new(byte_count);
    }
    FreeList& list = pool_.lists_[size_class];
    return list.count > 0 ? list.frames[--list.count]
                          : ::operator new((size_class + 1) * kSizeClassBytes);
  }

  static void free_frame(void* frame, size_t byte_count) noexcept {
    const size_t size_class = get_size_class(byte_count);
    if (size_class < kSizeClassCount && pool_.lists_[size_class].count < kFramesPerSizeClass) {
      FreeList& list = pool_.lists_[size_class];
      list.frames[list.count++] = frame;
    } else {
      ::operator delete(frame);
    }
  }

  ~FramePool() {
    for (FreeList& list : lists_) {
      while (list.count > 0) {
        ::operator delete(list.frames[--list.count]);
      }
    }
  }

 private:
  static constexpr size_t kSizeClassBytes = 256;
  // AddressSanitizer must see each frame's lifetime.
  static constexpr size_t kSizeClassCount = __has_feature(address_sanitizer) ? 0 : 16;
  static constexpr size_t kFramesPerSizeClass = 31;

  struct FreeList {
    size_t count;
    std::array<void*, kFramesPerSizeClass> frames;
  };

  static constexpr size_t get_size_class(size_t byte_count) {
    return (byte_count - 1) / kSizeClassBytes;
  }

  static thread_local FramePool pool_;

  std::array<FreeList, kSizeClassCount> lists_{};
};

inline thread_local FramePool FramePool::pool_;

}  // namespace tandemfs
