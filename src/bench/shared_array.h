#pragma once

#include <sys/mman.h>

#include <cstddef>
#include <span>
#include <system_error>

namespace tandemfs::bench {

// A zero-filled array that forked processes share. Only touched pages use memory.
// All-zero bytes must be a valid T. Throws std::system_error if the address space is exhausted.
template <typename T>
class SharedArray : public std::span<T> {
 public:
  explicit SharedArray(size_t count) : std::span<T>(map_memory(count), count) {}
  SharedArray(const SharedArray&) = delete;
  SharedArray& operator=(const SharedArray&) = delete;
  ~SharedArray() { ::munmap(this->data(), this->size_bytes()); }

 private:
  static T* map_memory(size_t count) {
    void* address = ::mmap(nullptr, count * sizeof(T), PROT_READ | PROT_WRITE,
                           MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (address == MAP_FAILED) {
      throw std::system_error(errno, std::generic_category(), "mmap");
    }
    return static_cast<T*>(address);
  }
};

}  // namespace tandemfs::bench
