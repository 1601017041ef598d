#include <linux/falloc.h>

#include "recovery_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

class ZeroedRangeTest : public FaultInjectionTest {
 protected:
  ZeroedRangeTest() : FaultInjectionTest({.node_count = 2, .flush_latency = 30ms}) {}
};

TEST_F(ZeroedRangeTest, PowerLossDoesNotTearTheNextWrite) {
  constexpr uint64_t kHalfBytes = 128 * kKibibyte;
  constexpr int kFileCount = 16;
  const auto overwrite_repeatedly = [&](InodeId file) -> Task<> {
    for (int index = 0;; ++index) {
      const Bytes content(2 * kHalfBytes, 'a' + index % 26);
      EXPECT_TRUE(co_await get_node(0).write(caller, file, 0, content));
    }
  };
  const auto zero_repeatedly = [&](InodeId file) -> Task<> {
    while (true) {
      EXPECT_TRUE(
          co_await get_node(0).allocate_range(caller, file, FALLOC_FL_ZERO_RANGE, 0, kHalfBytes));
    }
  };
  for (int index = 0; index < kFileCount; ++index) {
    create_file(0, root, std::to_string(index), std::string(2 * kHalfBytes, 'x'));
  }
  for (int round = 0; round < 8; ++round) {
    for (int index = 0; index < kFileCount; ++index) {
      const InodeId file = lookup(0, root, std::to_string(index)).value().id;
      get_process(0).spawn(overwrite_repeatedly(file));
      get_process(0).spawn(zero_repeatedly(file));
    }
    simulator.run_for(2s + round * 7ms);
    restart_after_power_loss(PowerLossMode::kKeepAll);
    for (int index = 0; index < kFileCount; ++index) {
      const std::string content = read_path(1, root, std::to_string(index));
      EXPECT_THAT(content.front(), testing::AnyOf('\0', content.back())) << "file " << index;
    }
  }
}

}  // namespace
}  // namespace tandemfs
