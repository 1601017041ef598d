// What whole workloads cost, in simulated time and in counts, and that the techniques which reduce
// it change no result.

#include "counters.h"
#include "file_system_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// Node 0 has written a directory of one page, and node 1 has listed it.
class ListedDirectoryTest : public FileSystemTest {
 protected:
  static constexpr uint64_t kFileCount = 50;

  void SetUp() override {
    FileSystemTest::SetUp();
    directory = create_directory(0, root, "directory");
    for (uint64_t index = 0; index < kFileCount; ++index) {
      const std::string name = std::to_string(index);
      files.push_back(create_file(0, directory, name, "content " + name));
    }
    simulator.run_for(2s);
    ASSERT_TRUE(lookup(1, root, "directory"));
    ASSERT_EQ(list(1, directory).size(), kFileCount + 2);
  }

  void read_files(uint64_t first_index, uint64_t end_index) {
    for (uint64_t index = first_index; index < end_index; ++index) {
      const std::string name = std::to_string(index);
      EXPECT_EQ(read_path(1, directory, name), "content " + name);
    }
    simulator.run_for(100ms);
  }

  InodeId directory;
  std::vector<InodeId> files;
};

TEST_F(ListedDirectoryTest, ReadingTwoFilesPrefetchesTheRest) {
  read_files(0, 2);
  const uint64_t request_count = get_counter("lock.client.requests");
  const uint64_t hit_count = get_counter("fs.reads_of_prefetched_files");
  read_files(2, kFileCount);
  EXPECT_EQ(get_counter("lock.client.requests"), request_count);
  EXPECT_EQ(get_counter("fs.reads_of_prefetched_files"), hit_count + kFileCount - 2);
}

TEST_F(ListedDirectoryTest, PrefetchedContentFollowsLaterChanges) {
  read_files(0, 2);
  ASSERT_TRUE(write(0, files[10], 0, "REMOTE"));
  ASSERT_TRUE(write(1, files[11], 0, "LOCAL"));
  ASSERT_TRUE(set_attributes(0, files[12], {.size = 3}));
  ASSERT_TRUE(unlink(0, directory, "13"));
  create_file(0, directory, "13", "other file");
  EXPECT_EQ(read_path(1, directory, "10"), "REMOTEt 10");
  EXPECT_EQ(read_path(1, directory, "11"), "LOCALnt 11");
  EXPECT_EQ(read_path(1, directory, "12"), "con");
  EXPECT_EQ(read_path(1, directory, "13"), "other file");
  EXPECT_EQ(read(1, lookup(1, directory, "14").value().id, 3, 4), "tent");
}

TEST_F(ListedDirectoryTest, EachRemovalTakesOneDurableWrite) {
  const uint64_t write_count = get_counter("journal.durable_writes");
  const uint64_t freed_count = get_counter("fs.orphans_freed");
  for (uint64_t index = 0; index < kFileCount; ++index) {
    drop_reference(0, files[index]);
    ASSERT_TRUE(unlink(1, directory, std::to_string(index)));
  }
  simulator.run_for(1s);
  EXPECT_EQ(get_counter("fs.orphans_freed"), freed_count + kFileCount);
  EXPECT_LE(get_counter("journal.durable_writes"), write_count + kFileCount + 8);
}

TEST_F(ListedDirectoryTest, ConcurrentChangesShareOneDurableWrite) {
  const uint64_t write_count = get_counter("journal.durable_writes");
  uint64_t returned_count = 0;
  const auto change_mode = [&](InodeId file) -> Task<> {
    EXPECT_TRUE(co_await get_node(0).set_attributes(caller, file, {.mode = 0600}));
    ++returned_count;
  };
  for (const InodeId file : files) {
    cluster.spawn_client(0, change_mode(file));
  }
  ASSERT_TRUE(simulator.run_until([&] { return returned_count == kFileCount; }));
  EXPECT_EQ(get_counter("journal.durable_writes"), write_count + 1);
}

TEST_F(FileSystemTest, LookupsInInodeOrderFindTheirLocksPrefetched) {
  for (int index = 0; index < 5000; ++index) {
    drop_reference(0, create(0, root, std::to_string(index) + std::string(100, '_')).value().id);
  }
  simulator.run_for(2s);
  std::vector<ListedEntry> entries = list(1, root);
  entries.erase(entries.begin(), entries.begin() + 2);
  std::ranges::sort(entries, {}, &ListedEntry::inode_number);
  const uint64_t initial_count = get_counter("fs.prefetched_inodes");
  for (const ListedEntry& entry : std::span(entries).first(1000)) {
    ASSERT_EQ(lookup(1, root, entry.name).value().id.number, entry.inode_number);
  }
  EXPECT_THAT(get_counter("fs.prefetched_inodes") - initial_count,
              testing::AllOf(testing::Gt(950U), testing::Lt(1200U)));
}

TEST_F(FileSystemTest, DeliveredFilesAreHandedOverOnlyWhileTheyAreConsumed) {
  constexpr uint64_t kMessageCount = 90;
  const InodeId source = create_directory(0, root, "tmp");
  InodeId target = create_directory(0, root, "new");
  uint64_t revocation_count = 0;
  const auto deliver = [&](const std::string& name) {
    create_file(0, source, name, "content");
    ASSERT_TRUE(rename(0, source, name, target, name));
    simulator.run_for(10ms);
  };
  for (uint64_t index = 0; index < kMessageCount; ++index) {
    deliver("consumed");
    list(1, target);
    const uint64_t initial_count = get_counter("lock.client.revocations");
    EXPECT_EQ(read_path(1, target, "consumed"), "content");
    revocation_count += get_counter("lock.client.revocations") - initial_count;
    ASSERT_TRUE(unlink(1, target, "consumed"));
  }
  EXPECT_LE(revocation_count, kMessageCount / 8);

  target = create_directory(0, root, "unread");
  const uint64_t handoff_count = get_counter("fs.dirty_handoffs");
  for (uint64_t index = 0; index < kMessageCount; ++index) {
    deliver(std::to_string(index));
  }
  EXPECT_LE(get_counter("fs.dirty_handoffs") - handoff_count, kMessageCount / 2);
}

TEST_F(FileSystemTest, RareReadersCauseNoHandovers) {
  constexpr uint64_t kMessageCount = 200;
  constexpr uint64_t kMessagesPerRead = 20;
  const InodeId source = create_directory(0, root, "tmp");
  const InodeId target = create_directory(0, root, "new");
  const uint64_t handover_count = get_counter("fs.files_handed_over");
  for (uint64_t index = 1; index <= kMessageCount; ++index) {
    const std::string name = std::to_string(index);
    create_file(0, source, name, "content");
    ASSERT_TRUE(rename(0, source, name, target, name));
    if (index % kMessagesPerRead == 0) {
      EXPECT_EQ(read_path(1, target, name), "content");
    }
  }
  EXPECT_EQ(get_counter("fs.files_handed_over"), handover_count);
}

TEST_F(FileSystemTest, PassesThatBeginDuringAScanShareTheNext) {
  constexpr size_t kEntryCount = 300;
  constexpr size_t kPassCount = 8;
  for (size_t index = 0; index < kEntryCount; ++index) {
    ASSERT_TRUE(create(1, root, std::to_string(index) + std::string(200, '_')));
  }
  std::vector<size_t> entry_counts;
  const auto count_entries = [&]() -> Task<> {
    const auto listing = get_node(0).open_listing(root);
    const auto entries = co_await listing->read_entries(0, 2 * kEntryCount);
    entry_counts.push_back(entries.value().size());
  };
  const uint64_t initial_count = get_counter("fs.listing_scans");
  for (size_t index = 0; index < kPassCount; ++index) {
    cluster.spawn_client(0, count_entries());
  }
  ASSERT_TRUE(simulator.run_until([&] { return entry_counts.size() == kPassCount; }));
  EXPECT_THAT(entry_counts, testing::Each(kEntryCount + 2));
  EXPECT_EQ(get_counter("fs.listing_scans") - initial_count, 2);
}

// Two nodes that take turns leave the buckets of a large directory empty and unmerged.
TEST_F(FileSystemTest, RepeatedListingSkipsEmptyBucketsAndSeesEveryChange) {
  constexpr uint32_t kPeakEntryCount = 6000;
  const auto make_name = [](uint32_t index) {
    return std::to_string(index) + std::string(200, '_');
  };
  for (uint32_t index = 0; index < kPeakEntryCount; ++index) {
    drop_reference(0, create(0, root, make_name(index)).value().id);
  }
  for (uint32_t index = 0; index < kPeakEntryCount; ++index) {
    ASSERT_TRUE(unlink(index % 2, root, make_name(index)));
  }
  ASSERT_EQ(list(0, root).size(), 2U);

  const uint64_t skipped_count = get_counter("fs.empty_buckets_skipped");
  std::set<std::string> expected = {".", ".."};
  for (uint32_t index = 0; index < 60; ++index) {
    ASSERT_TRUE(create(index % 2, root, make_name(index)));
    expected.insert(make_name(index));
    if (index % 3 == 2) {
      ASSERT_TRUE(unlink(index % 2, root, make_name(index - 1)));
      expected.erase(make_name(index - 1));
    }
    std::multiset<std::string> names;
    for (const ListedEntry& entry : list(0, root)) {
      names.insert(entry.name);
    }
    ASSERT_TRUE(std::ranges::equal(names, expected)) << "step " << index;
  }
  EXPECT_GT(get_counter("fs.empty_buckets_skipped"), skipped_count + 6000);

  // New lock servers have no page, and so know no length until a listing gives them the pages.
  expect_faults();
  for (const HostId host : cluster.list_hosts()) {
    cluster.kill_process(host);
  }
  mount_all_nodes();
  for (int index = 0; index < 3; ++index) {
    ASSERT_EQ(list(0, root).size(), expected.size());
    simulator.run_for(100ms);
  }
  const uint64_t restarted_count = get_counter("fs.empty_buckets_skipped");
  ASSERT_EQ(list(0, root).size(), expected.size());
  EXPECT_GT(get_counter("fs.empty_buckets_skipped"), restarted_count + 100);
}

}  // namespace
}  // namespace tandemfs
