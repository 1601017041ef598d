// Records with and without a mirror follow each other in a small ring, several at once, until the
// power fails and one block of the ring is erased.

#include <gtest/gtest.h>

#include "unit/journal/test_volume.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

class MixedRecordScenario : public TestVolume {
 public:
  explicit MixedRecordScenario(uint64_t seed)
      : TestVolume(
            seed,
            {.slot_count = 1, .journal_bytes = kMinJournalBytes, .chunk_bytes = 128 * kKibibyte}) {}
  ~MixedRecordScenario() { simulator.kill_all_processes(); }

  // Returns whether replay has succeeded.
  bool crash_and_verify() {
    Random& random = simulator.get_random();
    SimulatedProcess& node = simulator.create_process("node");
    journal_ = node.run(Journal::open(disk, superblock, 0, {})).value();
    for (int index = 0; index < 3; ++index) {
      node.spawn(run_writer());
    }
    simulator.run_for(random.draw_duration({}, 200ms));
    node.kill();
    journal_.reset();
    disk.lose_power();
    const JournalArea area(disk, superblock, 0);
    const uint64_t start_sequence = simulator.run(area.read_header())->start_sequence;
    disk.write_immediately(area.get_ring_address(round_down(random.draw(), kBlockBytes)),
                           Bytes(kBlockBytes));
    if (const Status status = replay(std::nullopt); !status) {
      EXPECT_GE(last_large_sequence_, start_sequence) << status.error().to_string();
      return false;
    }
    const uint64_t last_sequence = read_outcome(0)->last_sequence;
    EXPECT_GE(last_sequence, acknowledged_sequence_);
    if (last_sequence > 0) {
      const uint64_t version = last_versions_.at(last_sequence);
      EXPECT_TRUE(is_at_home(make_inode(get_inode_address(0), version, 7)));
      EXPECT_TRUE(has_block(get_block_address(0), version));
    }
    return true;
  }

 private:
  Task<> run_writer() {
    Random& random = simulator.get_random();
    const uint64_t inode = get_inode_address(0);
    while (true) {
      co_await sleep_for(random.draw_duration({}, 2ms));
      const bool is_large = random.draw_chance(0.1);
      const uint64_t version = next_version_++;
      std::vector<DataUpdate> data(is_large ? random.draw_between(6, 12)
                                            : random.draw_between(1, 5));
      for (uint64_t index = 0; index < data.size(); ++index) {
        data[index] = make_data(inode, 7, get_block_address(index), version);
      }
      const uint64_t sequence = journal_->append(std::array{make_inode(inode, version, 7)}, data);
      last_versions_[sequence] = version;
      last_large_sequence_ = is_large ? sequence : last_large_sequence_;
      co_await journal_->wait_until_durable(sequence);
      acknowledged_sequence_ = std::max(acknowledged_sequence_, sequence);
    }
  }

  std::unique_ptr<Journal> journal_;
  std::map<uint64_t, uint64_t> last_versions_;  // By sequence.
  uint64_t next_version_ = 2;
  uint64_t last_large_sequence_ = 0;
  uint64_t acknowledged_sequence_ = 0;
};

TEST(MixedRecordTest, ErasedBlockIsCorrectedOrHitsAnUnmirroredRecordAndIsReported) {
  constexpr uint64_t kSeedCount = 1000;
  uint64_t success_count = 0;
  for (uint64_t seed = 1; seed <= kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    success_count += MixedRecordScenario(seed).crash_and_verify() ? 1 : 0;
  }
  EXPECT_GT(success_count, kSeedCount / 2);
  EXPECT_LT(success_count, kSeedCount);
}

}  // namespace
}  // namespace tandemfs
