#include "file_system_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// The kernel blocks a mount's renames for as long as one read of the directory takes.
TEST_F(FileSystemTest, NoReadOfALargeDirectoryWaitsForASlowScan) {
  constexpr size_t kFileCount = 24'000;
  constexpr Duration kScanDelay = 800ms;
  for (size_t index = 0; index < kFileCount; ++index) {
    drop_reference(0, create(0, root, std::to_string(index)).value().id);
  }
  // Node 1 keeps the last bucket, and nothing else that the listing needs.
  const std::string last_name = list(0, root).back().name;
  ASSERT_TRUE(unlink(1, root, last_name));
  ASSERT_TRUE(create(1, root, last_name));
  ASSERT_TRUE(run(0, get_node(0).get_attributes(root)));
  simulator.get_network().isolate("node1");

  const Scheduler::Activation activation(get_process(0));
  const std::unique_ptr<DirectoryListing> listing = get_node(0).open_listing(root);
  const Instant start_time = get_time();
  Duration longest_read{};
  std::set<std::string> names;
  for (uint64_t cookie = 0;;) {
    const Instant read_time = get_time();
    const bool is_scan_delayed = read_time < start_time + kScanDelay;
    if (!is_scan_delayed) {
      simulator.get_network().heal_all();
    }
    const std::vector<ListedEntry> batch = run(0, listing->read_entries(cookie, 2048)).value();
    if (batch.empty()) {
      break;
    }
    if (is_scan_delayed) {
      longest_read = std::max(longest_read, get_time() - read_time);
    }
    for (const ListedEntry& entry : batch) {
      ASSERT_TRUE(names.insert(entry.name).second);
    }
    cookie = batch.back().cookie;
  }
  EXPECT_EQ(names.size(), kFileCount + 2);
  EXPECT_GE(get_time() - start_time, kScanDelay);
  EXPECT_LT(longest_read, 20ms);
}

}  // namespace
}  // namespace tandemfs
