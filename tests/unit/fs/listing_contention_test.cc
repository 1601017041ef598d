// Many nodes list one directory and rename within it.

#include "file_system_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kNodeCount = 32;

class ListingContentionTest : public FileSystemTest {
 protected:
  ListingContentionTest()
      : FileSystemTest({.node_count = kNodeCount,
                        .format = {.journal_bytes = 256 * kKibibyte},
                        .flush_latency = 1ms}) {}

  // Even nodes list and odd ones rename, at random times, so that they alternate in the queue of
  // the listing lock. Returns the duration of the longest call.
  Duration run_calls(uint32_t node_count) {
    uint32_t finished_count = 0;
    Duration max_duration{};
    const auto run_caller = [&](uint32_t node) -> Task<> {
      for (int round = 0; round < 8; ++round) {
        co_await sleep_for(generate_random() % 1000 * 1ms);
        const Instant start_time = get_time();
        if (node % 2 == 0) {
          const auto listing = get_node(node).open_listing(directory);
          EXPECT_TRUE(co_await listing->read_entries(0, 1));
        } else {
          const std::string source = std::to_string(node);
          const std::string target = std::to_string(node + kNodeCount);
          EXPECT_TRUE(co_await get_node(node).rename(caller, directory, source, directory, target,
                                                     RenameMode::kExchange));
        }
        max_duration = std::max(max_duration, get_time() - start_time);
      }
      ++finished_count;
    };
    for (uint32_t node = 0; node < node_count; ++node) {
      cluster.spawn_client(node, run_caller(node));
    }
    EXPECT_TRUE(simulator.run_until([&] { return finished_count == node_count; }, 10min));
    return max_duration;
  }

  InodeId directory;
};

TEST_F(ListingContentionTest, QueuedScansRunTogether) {
  directory = create_directory(0, root, "directory");
  for (int index = 0; index < 6000; ++index) {
    drop_reference(1, create_file(1, directory, fmt::format("{:0200}", index)));
  }
  for (uint32_t index = 0; index < 2 * kNodeCount; ++index) {
    drop_reference(0, create_file(0, directory, std::to_string(index)));
  }
  // A scan then takes as long as that of a far larger directory.
  for (uint32_t node = 0; node < kNodeCount; node += 2) {
    simulator.get_network().set_byte_time(fmt::format("node{}", node), 200ns);
  }
  const Duration single_duration = run_calls(1);
  // One turn for each of the 16 listing nodes would take longer.
  EXPECT_LT(run_calls(kNodeCount) / 1ms, 12 * single_duration / 1ms);
}

}  // namespace
}  // namespace tandemfs
