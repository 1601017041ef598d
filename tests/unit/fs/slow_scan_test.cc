#include "file_system_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

TEST_F(FileSystemTest, ListingWaitsForASlowScanAndIsComplete) {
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
  std::vector<ListedEntry> entries;
  const auto read_listing = [&]() -> Task<> {
    entries = (co_await listing->read_entries(0, 2 * kFileCount)).value();
  };
  TaskScope scope;
  scope.spawn(read_listing());
  simulator.run_for(kScanDelay);
  EXPECT_TRUE(entries.empty());

  simulator.get_network().heal_all();
  ASSERT_TRUE(simulator.run_until([&] { return !entries.empty(); }));
  std::set<std::string> names;
  for (const ListedEntry& entry : entries) {
    ASSERT_TRUE(names.insert(entry.name).second);
  }
  EXPECT_EQ(names.size(), kFileCount + 2);
}

}  // namespace
}  // namespace tandemfs
