#pragma once

#include <sys/mman.h>
#include <sys/wait.h>

#include <algorithm>
#include <bit>
#include <boost/noncopyable.hpp>
#include <cstring>

#include "cluster/local_cluster.h"

namespace tandemfs {

// Returns the exit status of a child that has called `function`, or -1 after a signal.
inline int run_in_child(const std::function<int()>& function) {
  const pid_t child = fork();
  if (child == 0) {
    _exit(function());
  }
  int status = 0;
  EXPECT_EQ(waitpid(child, &status, 0), child);
  return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
}

#ifdef __x86_64__
// Makes 32-bit system calls, with its code, stack and data below 4 GiB as in a 32-bit program.
// Each returns its result, or the negated errno.
class Caller32 : boost::noncopyable {
 public:
  // The numbers of <asm/unistd_32.h>.
  static constexpr int kLseek = 19;
  static constexpr int kFtruncate = 93;
  static constexpr int kPread64 = 180;
  static constexpr int kPwrite64 = 181;
  static constexpr int kGetdents64 = 220;
  static constexpr int kPwritev = 334;

  Caller32()
      : memory_(static_cast<char*>(mmap(nullptr, kSize, PROT_READ | PROT_WRITE | PROT_EXEC,
                                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_32BIT, -1, 0))) {
    std::ranges::copy(kCode, memory_);
  }
  ~Caller32() { munmap(memory_, kSize); }

  static bool is_supported() {
    return run_in_child([] { return -Caller32().truncate_file(-1, 0); }) == EBADF;
  }

  int write_at_offset(int descriptor, std::string_view data, uint32_t offset) const {
    std::ranges::copy(data, get_buffer());
    return run_call(kPwrite64, descriptor, std::bit_cast<uintptr_t>(get_buffer()), data.size(),
                    offset);
  }

  // Writes `segment` repeatedly, in one call.
  int write_segments(int descriptor, std::string_view segment, uint32_t segment_count,
                     uint32_t offset) const {
    char* const array = std::ranges::copy(segment, get_buffer()).out;
    const std::array entry = {static_cast<uint32_t>(std::bit_cast<uintptr_t>(get_buffer())),
                              static_cast<uint32_t>(segment.size())};
    for (uint32_t index = 0; index < segment_count; ++index) {
      std::memcpy(array + index * sizeof(entry), entry.data(), sizeof(entry));
    }
    return run_call(kPwritev, descriptor, std::bit_cast<uintptr_t>(array), segment_count, offset);
  }

  int read_from_start(int descriptor, std::string& data) const {
    std::ranges::copy(data, get_buffer());
    const int result =
        run_call(kPread64, descriptor, std::bit_cast<uintptr_t>(get_buffer()), data.size(), 0);
    std::copy_n(get_buffer(), data.size(), data.begin());
    return result;
  }

  int truncate_file(int descriptor, uint32_t size) const {
    return run_call(kFtruncate, descriptor, size, 0, 0);
  }

  // Fills `records` with dirent64 structures, which have the same layout for 64-bit programs.
  int read_directory(int descriptor, std::string& records) const {
    const int result = run_call(kGetdents64, descriptor, std::bit_cast<uintptr_t>(get_buffer()),
                                records.size(), 0);
    std::copy_n(get_buffer(), records.size(), records.begin());
    return result;
  }

  int seek_to_offset(int descriptor, uint32_t offset) const {
    return run_call(kLseek, descriptor, offset, SEEK_SET, 0);
  }

 private:
  static constexpr size_t kSize = 65536;
  static constexpr std::string_view kCode = "\xcd\x80\xc3";  // int 0x80; ret

  char* get_buffer() const { return memory_ + kCode.size(); }

  int run_call(int number, int descriptor, uint64_t second, uint64_t third, uint32_t fourth) const {
    char* stack = memory_ + kSize;
    int result = number;
    // NOLINTNEXTLINE(hicpp-no-assembler)
    asm volatile("xchg %%rsp, %[stack]; call *%[code]; xchg %%rsp, %[stack]"
                 : "+a"(result), [stack] "+r"(stack)
                 : "b"(descriptor), "c"(second), "d"(third), "S"(fourth),
                   "D"(0), [code] "r"(memory_)
                 : "r8", "r9", "r10", "r11", "memory");
    return result;
  }

  char* memory_;
};
#endif

}  // namespace tandemfs
