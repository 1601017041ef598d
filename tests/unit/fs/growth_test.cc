#include "counters.h"
#include "file_system_fixture.h"
#include "fs/allocation/volume_growth.h"
#include "journal/replay.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// A region has 14 MiB, so both sizes end within one.
constexpr uint64_t kInitialBytes = 12 * kMebibyte;
constexpr uint64_t kGrownBytes = 40 * kMebibyte;
constexpr uint64_t kFileBytes = 512 * kKibibyte;

std::string make_content(uint64_t index) {
  std::string content(kFileBytes, static_cast<char>('a' + index % 26));
  return content;
}

class GrowthTest : public FileSystemTest {
 protected:
  GrowthTest()
      : FileSystemTest({.node_count = 2,
                        .disk_bytes = kInitialBytes,
                        .format = {.journal_bytes = kMebibyte, .chunk_bytes = 64 * kKibibyte}}) {}

  Result<Superblock> grow(uint64_t device_bytes) {
    SimulatedProcess& process = simulator.create_process("operator");
    return process.run(grow_volume(process, cluster.get_config(), device_bytes), 1min);
  }

  // Leaves the result in `outcome`, unless the process is killed first.
  SimulatedProcess& start_growth() {
    SimulatedProcess& process = simulator.create_process("operator");
    process.spawn([](GrowthTest& test, Network& network) -> Task<> {
      test.outcome = co_await grow_volume(network, test.cluster.get_config(), kGrownBytes);
    }(*this, process));
    return process;
  }

  // Adds files on `node` until the volume is full. The other node reads each at once.
  void fill_volume(uint32_t node) {
    while (true) {
      const std::string name = std::to_string(file_count);
      const Result<Attributes> file = create(node, root, name);
      const auto written =
          file ? write(node, file->id, 0, make_content(file_count)) : tl::unexpected(file.error());
      if (!written || written->byte_count < kFileBytes) {
        ASSERT_TRUE(written || written.error().code == ENOSPC) << written.error().to_string();
        if (file) {
          ASSERT_TRUE(unlink(node, root, name));
          drop_reference(node, file->id);
        }
        return;
      }
      ASSERT_TRUE(read_path(1 - node, root, name) == make_content(file_count)) << name;
      drop_reference(node, file->id);
      ++file_count;
    }
  }

  void check_all_files() {
    for (uint64_t index = 0; index < file_count; ++index) {
      ASSERT_TRUE(read_path(0, root, std::to_string(index)) == make_content(index)) << index;
    }
  }

  void expect_grown_capacity() {
    fill_volume(0);
    EXPECT_GT(file_count * kFileBytes, kGrownBytes * 3 / 4);
    check_all_files();
  }

  uint64_t file_count = 0;
  std::optional<Result<Superblock>> outcome;
};

TEST_F(GrowthTest, FullVolumeTakesFilesAgainWithoutARejoin) {
  const uint64_t rejoin_count = get_counter("fs.rejoins");
  fill_volume(0);
  EXPECT_LT(file_count * kFileBytes, kInitialBytes);
  ASSERT_TRUE(grow(20 * kMebibyte));
  fill_volume(1);
  const Superblock superblock = grow(kGrownBytes).value();
  for (const uint32_t node : {0, 1}) {
    EXPECT_EQ(get_statistics(node).total_bytes,
              superblock.chunk_count * (superblock.chunk_bytes - kBlockBytes));
  }
  expect_grown_capacity();
  EXPECT_EQ(get_counter("fs.rejoins"), rejoin_count);
}

TEST_F(GrowthTest, RefusesToShrinkOrToExceedTheRegionTable) {
  EXPECT_EQ(get_error(grow(kInitialBytes / 2)), EINVAL);
  EXPECT_EQ(get_error(grow(kGibibyte)), EFBIG);
  EXPECT_EQ(cluster.get_disk().get_size(), kInitialBytes);
  EXPECT_EQ(grow(kInitialBytes).value().chunk_count, cluster.get_superblock().chunk_count);
}

TEST_F(GrowthTest, SuperblockWaitsForAMemberThatCannotAddressTheNewChunks) {
  expect_faults();
  get_process(1).pause();
  start_growth();
  simulator.run_for(1500ms);  // More than node 0 needs, and less than node 1's lease.
  EXPECT_EQ(simulator.run(read_superblock(cluster.get_disk())).value().chunk_count,
            cluster.get_superblock().chunk_count);
  ASSERT_TRUE(simulator.run_until([this] { return outcome.has_value(); }));
  ASSERT_TRUE(*outcome);
  get_process(1).resume();
  expect_grown_capacity();
}

TEST_F(GrowthTest, JournalsWithNewAddressesAreReplayed) {
  expect_faults();
  fill_volume(0);
  ASSERT_TRUE(grow(kGrownBytes));
  fill_volume(1);
  cluster.kill_process({Role::kNode, 1});
  check_all_files();
  cluster.kill_process(kBlockServerHost, KillMode::kHost);
  cluster.get_disk().lose_power();
  mount_all_nodes();
  check_all_files();
}

// The parameter is how many changes reach the disk before the power fails.
class InterruptedGrowthTest : public GrowthTest, public testing::WithParamInterface<uint64_t> {};

TEST_P(InterruptedGrowthTest, LeavesAConsistentVolumeAndCanBeRepeated) {
  expect_faults();
  fill_volume(0);
  SimulatedProcess& process = start_growth();
  bool has_lost_power = false;
  cluster.get_disk().schedule_after_requests(GetParam(), [&] {
    process.kill(KillMode::kHost);
    cluster.kill_process(kBlockServerHost, KillMode::kHost);
    cluster.get_disk().lose_power();
    has_lost_power = true;
  });
  ASSERT_TRUE(simulator.run_until([&] { return has_lost_power; }));
  EXPECT_THAT(check_crash_image().errors, testing::IsEmpty());
  mount_all_nodes();
  check_all_files();
  ASSERT_TRUE(grow(kGrownBytes));
  expect_grown_capacity();
}

INSTANTIATE_TEST_SUITE_P(AtEachWrite, InterruptedGrowthTest, testing::Range<uint64_t>(1, 41));

}  // namespace
}  // namespace tandemfs
