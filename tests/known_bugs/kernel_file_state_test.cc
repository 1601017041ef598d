// What the node cannot learn about the callers that use the kernel's copy of a file.

#include <sys/uio.h>
#include <sys/xattr.h>

#include <csignal>
#include <thread>

#include "cluster/hidden_callers.h"
#include "cluster/mapping_fixture.h"
#include "known_bugs/known_bug.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using std::chrono::steady_clock;

using KernelFileStateTest = PageCacheTest;

std::jthread repeat_in_background(std::function<void()> function) {
  return std::jthread([function = std::move(function)](const std::stop_token& stop) {
    while (!stop.stop_requested() && !testing::Test::HasFailure()) {
      function();
    }
  });
}

// Repeats `is_correct` for 5 s, or until it returns false.
bool is_always_correct(const std::function<bool()>& is_correct) {
  for (const auto deadline = steady_clock::now() + 5s; steady_clock::now() < deadline;) {
    if (!is_correct()) {
      return false;
    }
  }
  return true;
}

TEST_F(KernelFileStateTest, SmallIoUringWriteOfManySegmentsIsAtomic) {
  if (!is_io_uring_permitted()) {
    GTEST_SKIP() << "io_uring is not permitted";
  }
  constexpr int kSegmentCount = 300;
  create_file(std::string(kSegmentCount, 'a'));
  const std::array files = {open_on(0), open_on(1)};
  char byte = 'a';
  const std::vector<iovec> segments(kSegmentCount, {&byte, 1});
  const std::jthread writer = repeat_in_background([&] {
    byte = byte == 'a' ? 'b' : 'a';
    EXPECT_EQ(run_with_io_uring([&](io_uring_sqe* entry) {
                io_uring_prep_writev(entry, files[0].get(), segments.data(), kSegmentCount, 0);
              }),
              kSegmentCount);
  });
  const bool are_writes_atomic = is_always_correct([&] {
    const std::string data = read_range(files[1], 0, kSegmentCount);
    return data.at(0) == data.at(kSegmentCount - 1);
  });
  EXPECT_INTERMITTENT_BUG(95, are_writes_atomic);
}

}  // namespace
}  // namespace tandemfs
