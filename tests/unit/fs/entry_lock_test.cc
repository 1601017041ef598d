#include "fs/entry_lock.h"

#include "file_system_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kExpiryTime = 500ms;

class EntryLockTest : public FileSystemTest {
 protected:
  void TearDown() override {
    FileSystemTest::TearDown();
    for (const HostId host : cluster.list_hosts()) {
      cluster.kill_process(host);
    }
  }

  // The node's kernel follows the entry until kExpiryTime after the lock is needed elsewhere.
  void cache_entry(uint32_t node, InodeId directory) {
    snapshot.reset();
    is_cached = true;
    cluster.spawn_client(node, hold_lock(node, directory));
    ASSERT_TRUE(simulator.run_until([&] { return snapshot.has_value(); }));
  }
  Task<> hold_lock(uint32_t node, InodeId directory) {
    Event has_ended;
    const auto lock =
        get_node(node).get_entry_locks().request_lock(directory, [&] { has_ended.set(); });
    while (!lock->get_snapshot()) {
      co_await sleep_for(1ms);
    }
    snapshot = lock->get_snapshot();
    co_await has_ended.wait();
    co_await sleep_for(kExpiryTime);
    is_cached = false;
  }

  std::optional<EntryLock::Snapshot> snapshot;
  bool is_cached = false;
};

TEST_F(EntryLockTest, ChangesOfTheNameTheOwnerOrTheSearchPermissionWaitForEveryHolder) {
  for (const uint32_t holder : {0, 1}) {
    const InodeId parent = create_directory(0, root, std::to_string(holder));
    const auto expect_wait = [&](const auto& change) {
      const InodeId directory = create_directory(0, parent, "name");
      ASSERT_TRUE(lookup(holder, parent, "name"));
      cache_entry(holder, directory);
      EXPECT_EQ(snapshot->parent_number, parent.number);
      ASSERT_TRUE(set_attributes(0, directory, {.mode = 0711, .access_time_ns = 1}));
      ASSERT_TRUE(create(0, directory, "file") && unlink(0, directory, "file"));
      EXPECT_TRUE(is_cached);
      EXPECT_TRUE(change(directory));
      EXPECT_FALSE(is_cached);
      std::ignore = remove_directory(0, parent, "name");
    };
    expect_wait([&](InodeId) { return rename(0, parent, "name", parent, "other"); });
    expect_wait([&](InodeId) { return rename(0, parent, "other", parent, "name"); });
    expect_wait([&](InodeId) { return remove_directory(0, parent, "name"); });
    expect_wait([&](InodeId directory) { return set_attributes(0, directory, {.mode = 0750}); });
    expect_wait([&](InodeId directory) { return set_attributes(0, directory, {.uid = 5}); });
  }
}

TEST_F(EntryLockTest, ChangeOfTheRootWaitsAlthoughNoNodeReferencesIt) {
  cache_entry(1, root);
  for (uint32_t mode : {0755, 0700}) {
    ASSERT_TRUE(set_attributes(0, root, {.mode = mode}));
    EXPECT_EQ(is_cached, mode == 0755);
  }
}

TEST_F(EntryLockTest, NodeAbandonsItsAdmissionOnlyAfterItsEntriesHaveExpired) {
  expect_faults();
  const InodeId directory = create_directory(1, root, "name");
  ASSERT_TRUE(sync(1, root));
  cache_entry(1, directory);
  cluster.kill_process({Role::kBlockServer, 0});
  cluster.start_all_processes();
  ASSERT_TRUE(rename(0, root, "name", root, "other"));
  EXPECT_FALSE(is_cached);
}

}  // namespace
}  // namespace tandemfs
