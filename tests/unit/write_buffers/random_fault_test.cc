#include <gmock/gmock.h>

#include <boost/scope_exit.hpp>
#include <deque>

#include "base/planted_bug.h"
#include "counters.h"
#include "fs/data/write_buffers.h"
#include "fsck/fsck.h"
#include "simulation/checker/file_content.h"
#include "simulation/cluster/fault_injector.h"
#include "simulation/simulation_log.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// Writers on all nodes append to files that other nodes inspect and rename, while faults overlap.
class RandomWriteBufferRun {
 public:
  explicit RandomWriteBufferRun(uint64_t seed) : simulator_(seed) {}

  // Returns the number of reads and stats that showed less than had been written before them.
  uint64_t count_violations() {
    cluster_.on_mounted = [this](uint32_t node) {
      cluster_.spawn_client(node, write_files(node));
      cluster_.spawn_client(node, inspect_files(node));
    };
    cluster_.start_all_processes();
    EXPECT_TRUE(simulator_.run_until([this] { return cluster_.are_all_nodes_mounted(); }));
    for (int index = 0; index < 6; ++index) {
      injector_.schedule_fault(static_cast<FaultType>(random_.draw_below(kFaultTypeCount)),
                               random_.draw_duration({}, 15s));
    }
    simulator_.run_for(20s);
    injector_.heal_cluster();
    is_stopping_ = true;
    EXPECT_TRUE(simulator_.run_until([this] { return cluster_.are_all_nodes_mounted(); }));
    simulator_.run_for(20s);
    for (size_t index = 0; index < files_.size(); ++index) {
      cluster_.find_process({Role::kNode, 0})->run(inspect_file(0, index), 1min);
    }
    EXPECT_THAT(cluster_.get_errors(), testing::IsEmpty());
    EXPECT_THAT(simulator_.run(check_volume(*cluster_.get_disk().create_crash_image()))->errors,
                testing::IsEmpty());
    return violation_count_;
  }

 private:
  struct File {
    uint64_t written_bytes = 0;
    bool is_complete = false;  // A sync or another use has succeeded.
    bool has_failed = false;
  };

  Task<> write_files(uint32_t node) {
    FileSystem& file_system = cluster_.get_file_system(node);
    while (!is_stopping_ && !cluster_.is_unmounting(node)) {
      const size_t index = files_.size();
      File& file = files_.emplace_back();
      const std::string name = std::to_string(index);
      const InodeId inode =
          (co_await file_system.create(caller_, file_system.get_root(), name, {S_IFREG | 0644}))
              ->id;
      for (uint64_t count = random_.draw_between(1, 6); count > 0; --count) {
        const ByteSpan data =
            ByteSpan(content_).subspan(file.written_bytes, random_.draw_between(1, 30'000));
        if (!co_await file_system.write(caller_, inode, file.written_bytes, data)) {
          break;
        }
        file.written_bytes += data.size();
        co_await sleep_for(random_.draw_duration({}, 200ms));
      }
      const bool had_failed = file.has_failed;
      record_result(file, had_failed, (co_await file_system.sync(inode)).has_value());
      file_system.get_write_buffers().release_file(inode);
      file_system.drop_references(inode, 1);
    }
  }

  Task<> inspect_files(uint32_t node) {
    while (!is_stopping_ && !cluster_.is_unmounting(node)) {
      co_await sleep_for(random_.draw_duration({}, 1s));
      if (!files_.empty()) {
        co_await inspect_file(
            node, files_.size() - 1 - random_.draw_below(std::min<size_t>(files_.size(), 6)));
      }
    }
  }

  Task<> inspect_file(uint32_t node, size_t index) {
    FileSystem& file_system = cluster_.get_file_system(node);
    File& file = files_[index];
    const File earlier = file;
    const std::string name = std::to_string(index);
    const Result<Attributes> found =
        co_await file_system.lookup(caller_, file_system.get_root(), name);
    if (!found) {
      violation_count_ += earlier.written_bytes > 0 ? 1 : 0;
      co_return;
    }
    const Result<Bytes> data = co_await file_system.read(found->id, 0, content_.size());
    file_system.drop_references(found->id, 1);
    record_result(file, earlier.has_failed, data.has_value());
    if (data && (found->size < earlier.written_bytes || data->size() < found->size ||
                 !std::equal(data->begin(), data->end(), content_.begin()))) {
      ++violation_count_;
    }
  }

  // A file either fails for good or never.
  void record_result(File& file, bool had_failed, bool has_succeeded) {
    violation_count_ += (has_succeeded ? had_failed : file.is_complete) ? 1 : 0;
    (has_succeeded ? file.is_complete : file.has_failed) = true;
  }

  Simulator simulator_;
  Random& random_ = simulator_.get_random();
  SimulationLog log_{simulator_, /*is_verbose=*/false};
  const Credentials caller_{.permits_write_buffer = true};
  const Bytes content_ = generate_data(1, 200'000);
  std::deque<File> files_;
  bool is_stopping_ = false;
  uint64_t violation_count_ = 0;
  SimulatedCluster cluster_{simulator_, {.flush_latency = 1ms, .buffers_writes = true}};
  FaultInjector injector_{cluster_, /*uses_variants=*/true};
};

constexpr uint64_t kSeedCount = 20;

TEST(RandomWriteBufferTest, NoReadShowsAPartialFile) {
  const uint64_t lost_count = get_counter("fs.files_with_lost_writes");
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    EXPECT_EQ(RandomWriteBufferRun(seed).count_violations(), 0) << "seed " << seed;
  }
  EXPECT_GT(get_counter("fs.files_with_lost_writes"), lost_count);
}

#ifdef TANDEMFS_PLANTED_BUGS
TEST(RandomWriteBufferTest, FindsAnUnreportedLoss) {
  planted_bug = PlantedBug::kIgnoreLostBuffer;
  BOOST_SCOPE_EXIT_ALL() { planted_bug = PlantedBug::kNone; };
  uint64_t violation_count = 0;
  for (uint64_t seed = 1; seed <= kSeedCount && violation_count == 0; ++seed) {
    violation_count = RandomWriteBufferRun(seed).count_violations();
  }
  EXPECT_GT(violation_count, 0);
}
#endif

}  // namespace
}  // namespace tandemfs
