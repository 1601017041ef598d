// Races of callers in containers, and of 32-bit programs.

#include <sched.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <atomic>
#include <boost/noncopyable.hpp>
#include <cstring>

#include "cluster/local_cluster.h"

namespace tandemfs {
namespace {

using testing::AnyOf;

// Returns the exit status of a child that has called `function`, or -1 after a signal.
int run_in_child(const std::function<int()>& function) {
  const pid_t child = fork();
  if (child == 0) {
    _exit(function());
  }
  int status = 0;
  EXPECT_EQ(waitpid(child, &status, 0), child);
  return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
}

class HiddenCallerTest : public ClusterTest {
 protected:
  void SetUp() override { start_cluster({.node_count = 2, .lock_server_count = 1}); }

  const uint64_t round_count = select_size(100, 2000);
};

TEST_F(HiddenCallerTest, LockingByMkdirInContainersGivesNoEstale) {
  run_in_parallel(6, [&](size_t index) {
    const Path lock = get_mount(index % 2) / "lock";
    ASSERT_EQ(unshare(CLONE_NEWPID), 0);
    const auto repeat_locking = [&] {
      int error = 0;
      for (uint64_t round = 0; round < 3 * round_count && (error == 0 || error == EEXIST);
           ++round) {
        error = get_errno(mkdir(lock.c_str(), 0755) == 0 ? rmdir(lock.c_str()) : -1);
      }
      return error;
    };
    EXPECT_THAT(run_in_child(repeat_locking), AnyOf(0, EEXIST));
  });
}

#ifdef __x86_64__
// Makes 32-bit system calls, with its code, stack and data below 4 GiB as in a 32-bit program.
class Caller32 : boost::noncopyable {
 public:
  Caller32()
      : memory_(static_cast<char*>(mmap(nullptr, kSize, PROT_READ | PROT_WRITE | PROT_EXEC,
                                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_32BIT, -1, 0))) {
    std::ranges::copy(kCode, memory_);
  }
  ~Caller32() { munmap(memory_, kSize); }

  // Returns the result of pwrite64, or the negated errno.
  int write_at_offset(int descriptor, std::string_view data, uint32_t offset) const {
    char* const buffer = memory_ + kCode.size();
    std::ranges::copy(data, buffer);
    char* stack = memory_ + kSize;
    int result = 181;  // __NR_pwrite64 of <asm/unistd_32.h>.
    // NOLINTNEXTLINE(hicpp-no-assembler)
    asm volatile("xchg %%rsp, %[stack]; call *%[code]; xchg %%rsp, %[stack]"
                 : "+a"(result), [stack] "+r"(stack)
                 : "b"(descriptor), "c"(buffer), "d"(data.size()), "S"(offset),
                   "D"(0), [code] "r"(memory_)
                 : "r8", "r9", "r10", "r11", "memory");
    return result;
  }

 private:
  static constexpr size_t kSize = 65536;
  static constexpr std::string_view kCode = "\xcd\x80\xc3";  // int 0x80; ret

  char* memory_;
};

TEST_F(HiddenCallerTest, WritesOfA32BitProgramAtTheEndGiveNoEintr) {
  if (run_in_child([] { return -Caller32().write_at_offset(-1, "x", 0); }) != EBADF) {
    GTEST_SKIP() << "the kernel runs no 32-bit programs";
  }
  write_file(get_mount(0) / "file", "");
  std::atomic<uint32_t> next_offset = 0;
  run_in_parallel(2, [&](size_t node) {
    const FileDescriptor file = open_file(get_mount(node) / "file", O_WRONLY);
    const Caller32 caller;
    for (uint64_t round = 0; round < 5 * round_count && !HasFailure(); ++round) {
      EXPECT_EQ(caller.write_at_offset(file.get(), "x", next_offset++), 1);
    }
  });
  EXPECT_EQ(read_file(get_mount(0) / "file"), std::string(next_offset, 'x'));
}
#endif

}  // namespace
}  // namespace tandemfs
