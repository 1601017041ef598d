// Three nodes update shared files and pages through their journals and hand them over without a
// flush, while nodes crash, power fails, one location of each journal is damaged and replay is
// itself interrupted. A model holds the exact content that each recovery must leave, given the last
// sequence that replay reports.

#include <gtest/gtest.h>

#include "base/planted_bug.h"
#include "unit/journal/journal_damage.h"
#include "unit/journal/test_volume.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kNodeCount = 3;
constexpr uint64_t kWorkersPerNode = 3;
constexpr uint64_t kFileCount = 7;
constexpr uint64_t kPageCount = 7;
constexpr uint64_t kBlocksPerFile = 2;
constexpr uint64_t kFaultCount = 12;

struct Content {
  uint64_t sequence = 0;  // In the holder's journal; 0 for what the holder found at home.
  uint64_t version = 1;
  uint64_t data_epoch = 0;
  uint64_t data_journal_id = 0;
  std::array<std::optional<uint64_t>, kBlocksPerFile> patterns;  // nullopt: unspecified.
  SharedBytes page_image;                                        // Of a page that has been changed.
};

// A file or a page, with its lock.
struct Object {
  uint64_t address = 0;
  uint64_t first_block_address = 0;  // 0 for a page.
  std::optional<uint32_t> holder;
  bool is_busy = false;
  std::vector<Content> history{Content()};  // Since the holder acquired it.
};

struct Node {
  SimulatedProcess* process = nullptr;
  std::unique_ptr<Journal> journal;
  uint64_t acknowledged_sequence = 0;
};

class CrashScenario : TestVolume {
 public:
  explicit CrashScenario(uint64_t seed) : TestVolume(seed) {
    for (uint64_t index = 0; index < kFileCount; ++index) {
      objects_.push_back({get_inode_address(index), get_block_address(index * kBlocksPerFile)});
    }
    for (uint64_t index = 0; index < kPageCount; ++index) {
      objects_.push_back({get_page_address(index)});
    }
    for (const Object& object : objects_) {
      store_page(make_image(object, object.history.back()));
    }
  }
  ~CrashScenario() { simulator.kill_all_processes(); }

  // Returns the first violation, or an empty string.
  std::string run_faults() {
    for (uint64_t fault = 0; fault < kFaultCount && violation_.empty(); ++fault) {
      for (uint32_t slot = 0; slot < kNodeCount; ++slot) {
        start_node(slot);
      }
      simulator.run_for(random_.draw_duration({}, random_.draw_chance(0.2) ? 400ms : 30ms));
      if (random_.draw_chance(0.5)) {
        crash_node(static_cast<uint32_t>(random_.draw_below(kNodeCount)));
      } else {
        lose_power();
      }
    }
    return violation_;
  }

 private:
  void expect_true(bool condition, const std::string& description) {
    if (!condition && violation_.empty()) {
      violation_ = description;
    }
  }

  PageUpdate make_image(const Object& object, const Content& content) const {
    if (content.page_image) {
      return {object.address, content.page_image};
    }
    return object.first_block_address == 0
               ? make_page(object.address, content.version)
               : make_inode(object.address, content.version, content.data_epoch);
  }

  // As the holder would read it, or as any other node would if `journal` is null.
  void verify_content(const Object& object, const Journal* journal) {
    const auto find_dirty = [&](uint64_t address) {
      return journal != nullptr ? journal->find_dirty(object.address, address) : nullptr;
    };
    const Content& content = object.history.back();
    const PageUpdate expected = make_image(object, content);
    const SharedBytes image = find_dirty(object.address);
    expect_true(image ? *image == *expected.image : is_at_home(expected), "wrong page");
    for (uint64_t index = 0; index < kBlocksPerFile; ++index) {
      if (const auto pattern = content.patterns[index]) {
        const uint64_t address = object.first_block_address + index * kBlockBytes;
        const SharedBytes block = find_dirty(address);
        expect_true(block ? *block == make_block(*pattern) : has_block(address, *pattern),
                    "wrong data");
      }
    }
  }

  void release_object(Object& object) {
    object.history = {object.history.back()};
    object.history.back().sequence = 0;
    object.holder.reset();
    object.is_busy = false;
    verify_content(object, nullptr);
  }

  Object* try_acquire_object(uint32_t slot) {
    Object& object = objects_[random_.draw_below(objects_.size())];
    if (object.is_busy || object.holder.value_or(slot) != slot) {
      return nullptr;
    }
    object.holder = slot;
    object.is_busy = true;
    verify_content(object, nodes_[slot].journal.get());
    return &object;
  }

  uint64_t append_update(Journal& journal, Object& object, Content content,
                         const std::vector<DataUpdate>& data = {}) {
    const SharedBytes base = make_image(object, content).image;
    content.version = next_version_++;
    PageUpdate update = make_image(object, content);
    if (object.first_block_address == 0) {
      update = change_page(base, content.version);
      update.base = random_.draw_chance(0.9) ? update.base : nullptr;
      content.page_image = update.image;
    }
    content.sequence = journal.append({&update, 1}, data);
    object.history.push_back(content);
    return content.sequence;
  }

  Task<Content> start_epoch(Journal& journal, const Object& file) {
    co_await journal.write_home(file.address);
    CHECK(co_await disk.flush());
    Content content = file.history.back();
    content.data_epoch = random_.draw();
    content.data_journal_id = journal.get_id();
    co_return content;
  }

  Task<uint64_t> update_object(Journal& journal, Object& object) {
    Content content = object.history.back();
    if (object.first_block_address == 0 || random_.draw_chance(0.2)) {
      co_return append_update(journal, object, content);
    }
    if (content.data_journal_id != journal.get_id()) {
      content = co_await start_epoch(journal, object);
    }
    const uint64_t index = random_.draw_below(kBlocksPerFile);
    const uint64_t address = object.first_block_address + index * kBlockBytes;
    const bool is_new = !content.patterns[index];
    DataUpdate data = make_data(object.address, content.data_epoch, address,
                                content.patterns[index].emplace(random_.draw()));
    data.is_new = is_new;
    co_return append_update(journal, object, content, {data});
  }

  // Frees the file's first block, and may then write to it directly as its next user would.
  Task<> reuse_block(Journal& journal, Object& file) {
    Content content = co_await start_epoch(journal, file);
    content.patterns[0].reset();
    append_update(journal, file, content);
    co_await journal.write_all_home();
    if (random_.draw_chance(0.5)) {
      co_return;
    }
    const uint64_t pattern = random_.draw();
    const Bytes block = make_block(pattern);
    CHECK(co_await disk.write(file.first_block_address, block, Durability::kDurable));
    file.history.back().patterns[0] = pattern;
  }

  Task<> run_operation(Node& node, Object& object) {
    Journal& journal = *node.journal;
    if (random_.draw_chance(0.15)) {
      // A cancelled wait must not disturb the write that it started.
      co_await run_with_timeout(journal.write_home(object.address), random_.draw_duration({}, 1ms));
      co_await journal.write_home(object.address);
      release_object(object);
    } else if (object.first_block_address != 0 && random_.draw_chance(0.03)) {
      co_await reuse_block(journal, object);
      object.is_busy = false;
    } else {
      const uint64_t sequence = co_await update_object(journal, object);
      object.is_busy = false;
      if (random_.draw_chance(0.5)) {
        co_await journal.wait_until_durable(sequence);
        node.acknowledged_sequence = std::max(node.acknowledged_sequence, sequence);
      }
    }
  }

  Task<> run_worker(uint32_t slot) {
    while (true) {
      co_await sleep_for(random_.draw_duration({}, 500us));
      co_await nodes_[slot].journal->wait_for_capacity();
      if (Object* object = try_acquire_object(slot)) {
        co_await run_operation(nodes_[slot], *object);
      }
    }
  }

  void start_node(uint32_t slot) {
    Node& node = nodes_[slot];
    if (node.journal) {
      return;
    }
    node = {.process = &simulator.create_process("node")};
    const Journal::Options options{.commit_delay = random_.draw_duration(100us, 20ms),
                                   .checkpoint_interval = random_.draw_duration(1ms, 100ms)};
    node.journal = node.process->run(Journal::open(disk, superblock, slot, options)).value();
    for (uint64_t worker = 0; worker < kWorkersPerNode; ++worker) {
      node.process->spawn(run_worker(slot));
    }
  }

  void kill_node(uint32_t slot) {
    nodes_[slot].process->kill();
    nodes_[slot].journal.reset();
  }

  // Kills the replaying process after a random number of its and other nodes' writes.
  bool try_replay(std::optional<uint32_t> slot) {
    for (uint32_t trimmed_slot = 0; !slot && trimmed_slot < superblock.slot_count; ++trimmed_slot) {
      if (simulator.get_random().draw_chance(0.3)) {
        expect_true(simulator.run(trim_journal(disk, trimmed_slot)).has_value(), "trim failed");
      }
    }
    SimulatedProcess& replayer = simulator.create_process("replayer");
    std::optional<Status> status;
    replayer.spawn(detail::store_task_result(replay_journals(disk, slot), status));
    disk.schedule_after_requests(random_.draw_between(1, 40), [&replayer] { replayer.kill(); });
    CHECK(simulator.run_until([&] { return status || !replayer.is_alive(); }));
    expect_true(!status || status->has_value(), "replay failed");
    return status.has_value();
  }

  void verify_recovery(uint32_t slot) {
    const Result<JournalOutcome> outcome = read_outcome(slot);
    expect_true(outcome.has_value(), "journal not closed");
    const uint64_t last_sequence = outcome.value_or(JournalOutcome()).last_sequence;
    expect_true(last_sequence >= nodes_[slot].acknowledged_sequence, "acknowledged record lost");
    for (Object& object : objects_) {
      if (object.holder == slot) {
        std::erase_if(object.history,
                      [&](const Content& content) { return content.sequence > last_sequence; });
        release_object(object);
      }
    }
  }

  void damage_journal(uint32_t slot) {
    if (random_.draw_chance(0.5)) {
      damage_one_record_copy(disk, superblock, slot, random_);
    }
  }

  void crash_node(uint32_t slot) {
    kill_node(slot);
    damage_journal(slot);
    while (!try_replay(slot)) {
    }
    verify_recovery(slot);
  }

  void lose_power() {
    for (uint32_t slot = 0; slot < kNodeCount; ++slot) {
      kill_node(slot);
    }
    disk.lose_power();
    for (uint32_t slot = 0; slot < kNodeCount; ++slot) {
      damage_journal(slot);
    }
    while (!try_replay(std::nullopt)) {
      if (random_.draw_chance(0.7)) {
        disk.lose_power();
      }
    }
    disk.lose_power();
    for (uint32_t slot = 0; slot < kNodeCount; ++slot) {
      verify_recovery(slot);
    }
    for (const Object& object : objects_) {
      verify_content(object, nullptr);
    }
  }

  Random& random_ = simulator.get_random();
  std::vector<Object> objects_;
  std::array<Node, kNodeCount> nodes_;
  uint64_t next_version_ = 2;
  std::string violation_;
};

constexpr uint64_t kSeedCount = 150;

TEST(CrashTest, RecoveryLeavesExactlyTheRecordsThatItReports) {
  const auto before = Counter::get_all_values();
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    ASSERT_EQ(CrashScenario(seed).run_faults(), "") << "seed " << seed;
  }
  for (const char* name :
       {"journal.checkpoints", "replay.blocks_written", "replay.blocks_of_stale_epochs",
        "replay.invalid_pages_replaced", "replay.discarded_records", "replay.mirror_reads",
        "replay.delta_gaps", "journal.released_bytes", "journal.blocks_home_with_record",
        "replay.invalid_pages_rebuilt_from_deltas"}) {
    EXPECT_GT(get_counter(name), before.at(name)) << name;
  }
}

#ifdef TANDEMFS_PLANTED_BUGS
TEST(CrashTest, DetectsPlantedBugs) {
  for (const PlantedBug bug :
       {PlantedBug::kAcknowledgeBeforeFlush, PlantedBug::kReplayIgnoresVersion,
        PlantedBug::kTrimJournalBeforeFlush, PlantedBug::kOmitRecordMirror,
        PlantedBug::kApplyDeltasAcrossGap, PlantedBug::kForgetChangedSectors}) {
    planted_bug = bug;
    uint64_t seed = 1;
    while (seed <= kSeedCount && CrashScenario(seed).run_faults().empty()) {
      ++seed;
    }
    planted_bug = PlantedBug::kNone;
    EXPECT_LE(seed, kSeedCount) << "bug " << static_cast<int>(bug);
  }
}
#endif

}  // namespace
}  // namespace tandemfs
