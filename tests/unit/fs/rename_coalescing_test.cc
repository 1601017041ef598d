#include <fmt/format.h>

#include "base/counter.h"
#include "file_system_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kNodeCount = 8;
constexpr int kRoundCount = 40;

class RenameCoalescingTest : public FileSystemTest {
 protected:
  RenameCoalescingTest()
      : FileSystemTest({.node_count = kNodeCount, .disk_bytes = kGibibyte, .flush_latency = 1ms}) {}

  // Every node renames kRoundCount files onto target/name. Each file contains its first name.
  void run_race(bool has_second_links = false) {
    for (uint32_t node = 0; node < kNodeCount; ++node) {
      cluster.spawn_client(node, rename_files(node, has_second_links));
    }
    ASSERT_TRUE(simulator.run_until([this] { return finished_count == kNodeCount; }));
  }

  Task<> rename_files(uint32_t node, bool has_second_links) {
    FileSystem& file_system = get_node(node);
    for (int round = 0; round < kRoundCount; ++round) {
      const std::string name = fmt::format("{}.{}", node, round);
      const InodeId file =
          (co_await file_system.create(caller, source, name, {S_IFREG | 0644})).value().id;
      (co_await file_system.write(caller, file, 0, as_byte_span(name))).value();
      if (has_second_links) {
        (co_await file_system.link(caller, file, root, name)).value();
      }
      for (int count = 0; count < lookup_count; ++count) {
        if (const auto found = co_await file_system.lookup(renamer, target, "name")) {
          file_system.drop_references(found->id, 1);
        }
        co_await sleep_for(50us);
      }
      const RenameResult result =
          (co_await file_system.rename(caller, source, name, target, "name", RenameMode::kReplace))
              .value();
      if (result.is_coalesced) {
        ++coalesced_count;
        EXPECT_EQ((co_await file_system.get_attributes(file)).value().link_count, 0);
        EXPECT_EQ(as_string_view((co_await file_system.read(file, 0, 100)).value()), name);
      }
      file_system.drop_references(file, has_second_links ? 2 : 1);
    }
    ++finished_count;
  }

  void expect_one_last_file() {
    EXPECT_EQ(list(0, source).size(), source == target ? 3 : 2);
    EXPECT_EQ(list(1, target).size(), 3);
    EXPECT_THAT(read_path(2, target, "name"),
                testing::EndsWith(fmt::format(".{}", kRoundCount - 1)));
  }

  InodeId source;
  InodeId target;
  int lookup_count = 0;  // Of the target, before each rename.
  Credentials renamer;
  uint32_t finished_count = 0;
  uint32_t coalesced_count = 0;
};

TEST_F(RenameCoalescingTest, CoalescedFilesAreFreed) {
  source = create_directory(0, root, "tmp");
  target = create_directory(0, root, "new");
  run_race();
  EXPECT_GT(coalesced_count, 0);
  expect_one_last_file();
  simulator.run_for(10s);
  const FsckReport report = check_crash_image();
  EXPECT_EQ(report.file_count, 1);
  EXPECT_EQ(report.orphan_count, 0);
}

TEST_F(RenameCoalescingTest, RenameThatExpectsAnotherTargetIsNotCoalesced) {
  source = create_directory(0, root, "tmp");
  target = create_directory(0, root, "new");
  const auto rename_in_vain = [this](FileSystem& file_system) -> Task<> {
    for (int round = 0; finished_count < kNodeCount; ++round) {
      const std::string name = fmt::format("refused.{}", round);
      (co_await file_system.create(caller, source, name, {S_IFREG | 0644})).value();
      const Result<RenameResult> result = co_await file_system.rename(
          caller, source, name, target, "name", RenameMode::kReplace, /*expected_target=*/root);
      EXPECT_EQ(result ? 0 : result.error().code, ESTALE);
    }
    ++finished_count;
  };
  cluster.spawn_client(0, rename_in_vain(get_node(0)));
  for (uint32_t node = 0; node < kNodeCount; ++node) {
    cluster.spawn_client(node, rename_files(node, /*has_second_links=*/false));
  }
  ASSERT_TRUE(simulator.run_until([this] { return finished_count > kNodeCount; }));
  EXPECT_GT(coalesced_count, 0);
}

TEST_F(RenameCoalescingTest, RenamesWithinOneDirectoryAreCoalesced) {
  source = target = create_directory(0, root, "new");
  run_race();
  EXPECT_GT(coalesced_count, 0);
  expect_one_last_file();
}

TEST_F(RenameCoalescingTest, LookupsOfARenameShareOneGrantOfTheBucket) {
  source = create_directory(0, root, "tmp");
  target = create_directory(0, root, "new");
  lookup_count = 2;
  const auto count_revocations = [this](bool is_renaming) {
    renamer.is_renaming = is_renaming;
    finished_count = 0;
    const uint64_t initial_count = Counter::get_all_values().at("lock.client.revocations");
    run_race();
    return Counter::get_all_values().at("lock.client.revocations") - initial_count;
  };
  count_revocations(false);  // The directories split.
  const uint64_t count_without_hint = count_revocations(false);
  EXPECT_LT(count_revocations(true), count_without_hint * 3 / 4);
  expect_one_last_file();
}

// The hint is wrong: no rename follows these lookups.
TEST_F(RenameCoalescingTest, EndlessLookupsOfATargetStarveNoRename) {
  source = create_directory(0, root, "tmp");
  target = create_directory(0, root, "new");
  renamer.is_renaming = true;
  const auto poll_target = [this](FileSystem& file_system) -> Task<> {
    while (finished_count < kNodeCount - 1) {
      if (const auto found = co_await file_system.lookup(renamer, target, "name")) {
        file_system.drop_references(found->id, 1);
      }
      co_await sleep_for(50us);
    }
    ++finished_count;
  };
  const uint64_t initial_count = Counter::get_all_values().at("fs.buckets_held_for_renames");
  cluster.spawn_client(0, poll_target(get_node(0)));
  for (uint32_t node = 1; node < kNodeCount; ++node) {
    cluster.spawn_client(node, rename_files(node, /*has_second_links=*/false));
  }
  ASSERT_TRUE(simulator.run_until([this] { return finished_count == kNodeCount; }, 5s));
  EXPECT_GT(Counter::get_all_values().at("fs.buckets_held_for_renames"), initial_count);
  expect_one_last_file();
}

// The later rename might not be permitted to replace the coalesced file.
TEST_F(RenameCoalescingTest, RenameIntoAStickyDirectoryIsNotCoalesced) {
  source = create_directory(0, root, "tmp");
  target = create_directory(0, root, "new", 01777);
  run_race();
  EXPECT_EQ(coalesced_count, 0);
  expect_one_last_file();
}

// If the target were another link of the source, the rename would have to keep both names.
TEST_F(RenameCoalescingTest, FileWithAnotherLinkIsNotCoalesced) {
  source = create_directory(0, root, "tmp");
  target = create_directory(0, root, "new");
  run_race(/*has_second_links=*/true);
  EXPECT_EQ(coalesced_count, 0);
  expect_one_last_file();
}

}  // namespace
}  // namespace tandemfs
