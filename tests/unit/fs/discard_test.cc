#include "counters.h"
#include "file_system_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kDelay = 2s;
// Also covers the return of idle reservations.
constexpr Duration kSettlingTime = 10s;
constexpr uint64_t kLargeFileBytes = 3 * kMebibyte;

uint64_t get_discarded_bytes() { return get_counter("fs.discarded_bytes"); }

// The simulated disk fills a discarded range with zeros or a pattern.
class DiscardTest : public FileSystemTest {
 protected:
  explicit DiscardTest(std::optional<Duration> delay = kDelay)
      : FileSystemTest(
            {.node_count = 2, .journal = {.checkpoint_interval = 1h}, .discard_delay = delay}) {}

  void create_closed_file(uint32_t node, const std::string& name, const std::string& content) {
    drop_reference(node, create_file(node, root, name, content));
  }

  uint64_t remove_large_file_and_count_discarded_bytes() {
    create_closed_file(0, "large", std::string(kLargeFileBytes, 'x'));
    simulator.run_for(kSettlingTime);
    const uint64_t initial_bytes = get_discarded_bytes();
    EXPECT_TRUE(unlink(1, root, "large"));
    simulator.run_for(kDelay / 2);
    EXPECT_EQ(get_discarded_bytes(), initial_bytes);
    simulator.run_for(kSettlingTime);
    return get_discarded_bytes() - initial_bytes;
  }
};

TEST_F(DiscardTest, FreedSpaceIsDiscardedOnceAfterTheDelay) {
  const uint64_t discarded_bytes = remove_large_file_and_count_discarded_bytes();
  EXPECT_GE(discarded_bytes, kLargeFileBytes);
  EXPECT_LT(discarded_bytes, kLargeFileBytes * 5 / 4);
}

TEST_F(DiscardTest, NeighborsAndReallocatedUnitsSurviveAPowerLoss) {
  const auto make_content = [](uint64_t index) {
    return std::string(10'000 + index % 7 * 9'000, static_cast<char>('a' + index % 26));
  };
  std::set<uint64_t> indexes;
  const uint64_t initial_bytes = get_discarded_bytes();
  for (uint64_t index = 0; index < 300; ++index) {
    create_closed_file(index / 10 % 2, std::to_string(index), make_content(index));
    indexes.insert(index);
    if (index >= 20 && index % 4 != 0) {
      ASSERT_TRUE(unlink(index % 2, root, std::to_string(index - 20)));
      indexes.erase(index - 20);
    }
    simulator.run_for(index % 30 == 0 ? 2 * kDelay : 30ms);
  }
  simulator.run_for(kSettlingTime);
  EXPECT_GT(get_discarded_bytes(), initial_bytes);
  expect_faults();
  cluster.kill_process(kBlockServerHost, KillMode::kHost);
  cluster.get_disk().lose_power();
  mount_all_nodes();
  for (const uint64_t index : indexes) {
    EXPECT_TRUE(read_path(0, root, std::to_string(index)) == make_content(index)) << index;
  }
}

TEST_F(DiscardTest, UnmountDiscardsWhatIsQueued) {
  create_closed_file(0, "large", std::string(kLargeFileBytes, 'x'));
  ASSERT_TRUE(unlink(0, root, "large"));
  const uint64_t initial_bytes = get_discarded_bytes();
  cluster.request_unmount(0);
  ASSERT_TRUE(simulator.run_until([this] { return !cluster.find_process({Role::kNode, 0}); }));
  EXPECT_GE(get_discarded_bytes() - initial_bytes, kLargeFileBytes);
}

class DisabledDiscardTest : public DiscardTest {
 protected:
  DisabledDiscardTest() : DiscardTest(std::nullopt) {}
};

TEST_F(DisabledDiscardTest, DiscardsNothing) {
  EXPECT_EQ(remove_large_file_and_count_discarded_bytes(), 0);
  EXPECT_EQ(cluster.get_disk().get_statistics().discard_count, 0);
}

}  // namespace
}  // namespace tandemfs
