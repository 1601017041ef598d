// The attributes of a directory that several nodes change, on nodes whose clocks differ.

#include "format/directory_page.h"
#include "format/inode_pages.h"
#include "fs/resource.h"
#include "lock_peer.h"
#include "recovery_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

class SharedPeriodTest : public FaultInjectionTest {
 protected:
  static constexpr uint32_t kNodeCount = 8;
  static constexpr uint32_t kWriterCount = 4;
  static constexpr uint32_t kFastNode = 6;
  static constexpr uint32_t kSlowNode = 7;
  static constexpr uint32_t kLockServerCount = 3;

  SharedPeriodTest()
      : FaultInjectionTest({.node_count = kNodeCount,
                            .lock_server_count = kLockServerCount,
                            .disk_bytes = 4 * kGibibyte,
                            .format = {}}) {}

  // Ends in a shared period that no stat has seen.
  void SetUp() override {
    FaultInjectionTest::SetUp();
    get_process(kFastNode).shift_wall_clock(1h);
    get_process(kSlowNode).shift_wall_clock(-1h);
    directory = create_directory(0, root, "directory");
    const uint64_t started_count = get_counter("fs.shared_periods_started");
    run_on_nodes(kWriterCount, [&](uint32_t node) -> Task<> {
      while (get_counter("fs.shared_periods_started") == started_count) {
        co_await create_entries(node);
      }
      co_await create_entries(node, 5);
    });
    // A split that is still running would revoke the root's lock from the node that a test fails.
    simulator.run_for(50ms);
    initial_counts_ = Counter::get_all_values();
  }

  uint64_t get_counter_increase(const std::string& name) {
    return get_counter(name) - initial_counts_[name];
  }

  // Runs `client(node)` on the first `node_count` nodes at once.
  void run_on_nodes(uint32_t node_count, const std::function<Task<>(uint32_t)>& client) {
    uint32_t finished_count = 0;
    const auto run_client = [&](uint32_t node) -> Task<> {
      co_await client(node);
      ++finished_count;
    };
    for (uint32_t node = 0; node < node_count; ++node) {
      cluster.spawn_client(node, run_client(node));
    }
    ASSERT_TRUE(simulator.run_until([&] { return finished_count == node_count; }));
  }

  static std::string make_name(uint64_t index) { return fmt::format("{:0100}", index); }

  Task<> create_entries(uint32_t node, size_t count = 1) {
    for (size_t index = 0; index < count; ++index) {
      const std::string name = make_name(entry_count++);
      EXPECT_TRUE(co_await get_node(node).create(caller, directory, name, {.mode = S_IFREG}));
      EXPECT_TRUE(co_await get_node(node).sync(directory));
    }
  }

  int64_t read_time_ns(uint32_t node) {
    return get_attributes(node, directory).modification_time_ns;
  }

  void expect_attributes_on_all_nodes(const Attributes& expected) {
    const auto select_fields = [](const Attributes& attributes) {
      return std::tuple(attributes.modification_time_ns, attributes.change_time_ns, attributes.size,
                        attributes.link_count);
    };
    for (uint32_t node = 0; node < kNodeCount; ++node) {
      if (cluster.is_mounted(node)) {
        EXPECT_EQ(select_fields(get_attributes(node, directory)), select_fields(expected))
            << "node " << node;
      }
    }
  }

  void expect_stable_attributes(const Attributes& expected) {
    expect_attributes_on_all_nodes(expected);
    simulator.run_for(5s);
    expect_attributes_on_all_nodes(expected);
  }

  void expect_each_change_to_advance_the_time() {
    for (const uint32_t writer : {kSlowNode, 0U, kFastNode, kSlowNode, kSlowNode, 0U}) {
      const int64_t time_ns = read_time_ns(kFastNode);
      run(writer, create_entries(writer));
      EXPECT_GE(read_time_ns(kSlowNode), time_ns + 1000) << "writer " << writer;
    }
  }

  InodeId directory;
  uint64_t entry_count = 0;

 private:
  std::map<std::string, uint64_t> initial_counts_;
};

TEST_F(SharedPeriodTest, AttributesAreStableOnceTheLastChangeHasReturned) {
  expect_stable_attributes(get_attributes(0, directory));
  EXPECT_EQ(get_counter_increase("fs.shared_periods_ended"), 1);
  EXPECT_EQ(get_counter_increase("fs.shared_period_scans"), 0);
}

TEST_F(SharedPeriodTest, TimeIsBetweenTheStartOfTheChangeAndTheEndOfTheStat) {
  const auto change_and_stat = [&]() -> Task<> {
    const int64_t start_time_ns = get_wall_time_ns();
    co_await create_entries(0);
    const Attributes attributes = (co_await get_node(0).get_attributes(directory)).value();
    EXPECT_GE(attributes.modification_time_ns, start_time_ns);
    EXPECT_LE(attributes.modification_time_ns, get_wall_time_ns());
  };
  run(0, change_and_stat());
}

TEST_F(SharedPeriodTest, EachChangeAdvancesTheTimeWithAnyClock) {
  expect_each_change_to_advance_the_time();
  EXPECT_EQ(get_counter_increase("fs.shared_periods_ended"), 0);
}

TEST_F(SharedPeriodTest, ChangesBetweenTwoStatsAddOneStepForEachWriter) {
  run(kFastNode, create_entries(kFastNode));
  const int64_t time_ns = read_time_ns(0);
  run_on_nodes(2, [&](uint32_t node) { return create_entries(node, 3); });
  EXPECT_EQ(read_time_ns(0), time_ns + 2000);
}

TEST_F(SharedPeriodTest, ChangesDuringContinuousStatsAdvanceTheTime) {
  run(kFastNode, create_entries(kFastNode));
  uint32_t running_count = kWriterCount;
  run_on_nodes(kNodeCount, [&](uint32_t node) -> Task<> {
    FileSystem& file_system = get_node(node);
    const auto get_time_ns = [&]() -> Task<int64_t> {
      co_return (co_await file_system.get_attributes(directory)).value().modification_time_ns;
    };
    if (node >= kWriterCount) {
      while (running_count > 0) {
        co_await get_time_ns();
      }
      co_return;
    }
    for (int round = 0; round < 20; ++round) {
      const int64_t time_ns = co_await get_time_ns();
      TaskScope writers;
      for (int index = 0; index < 4; ++index) {
        writers.spawn(create_entries(node));
        co_await sleep_for(500us);
      }
      co_await writers.join();
      EXPECT_GE(co_await get_time_ns(), time_ns + 1000);
    }
    --running_count;
  });
}

// A commit that waits for the journal's capacity lets a probe follow its decision not to count.
TEST_F(SharedPeriodTest, ChangeIsCountedIfAStatPrecedesItsCommit) {
  const Bytes data(64 * kKibibyte, 1);
  const auto fill_journal = [&](size_t index) -> Task<> {
    const Result<Attributes> file =
        co_await get_node(0).create(caller, root, make_name(index), {.mode = S_IFREG});
    while (true) {
      EXPECT_TRUE(co_await get_node(0).write(caller, file.value().id, 0, data));
    }
  };
  bool is_finished = false;
  // Node 1 often waits for node 0's buckets, so node 2 adds probes that nothing delays.
  run_on_nodes(3, [&](uint32_t node) -> Task<> {
    while (node != 0 && !is_finished) {
      if (node == 1) {
        co_await create_entries(node);
      } else {
        co_await sleep_for(2ms);
      }
      EXPECT_TRUE(co_await get_node(node).get_attributes(directory));
    }
    TaskScope tasks;
    for (size_t index = 0; node == 0 && index < 300; ++index) {
      tasks.spawn(fill_journal(index));
    }
    for (int index = 0; node == 0 && index < 1500; ++index) {
      tasks.spawn(create_entries(node));
      co_await sleep_for(200us);
    }
    is_finished = true;
  });
  EXPECT_GT(get_counter_increase("fs.failed_commit_conditions"), 0);
  expect_stable_attributes(get_attributes(1, directory));
}

TEST_F(SharedPeriodTest, ChangesOfModeAndOfEntriesAdvanceTheChangeTimeWithAnyClock) {
  int64_t time_ns = get_attributes(0, directory).change_time_ns;
  const auto expect_later_time = [&] {
    const int64_t previous_ns = std::exchange(time_ns, get_attributes(0, directory).change_time_ns);
    EXPECT_GE(time_ns, previous_ns + 1000);
  };
  for (const uint32_t node : {kSlowNode, kFastNode, kSlowNode}) {
    ASSERT_TRUE(set_attributes(node, directory, {.mode = 0700 + node}));
    expect_later_time();
    run(0, create_entries(0));
    expect_later_time();
  }
}

TEST_F(SharedPeriodTest, FailedCallsChangeNoAttribute) {
  const Attributes expected = get_attributes(0, directory);
  EXPECT_EQ(get_error(create(1, directory, make_name(0))), EEXIST);
  EXPECT_EQ(get_error(unlink(2, directory, "absent")), ENOENT);
  expect_stable_attributes(expected);
}

TEST_F(SharedPeriodTest, StatOfAnIdleDirectorySendsOnlyAPing) {
  simulator.run_for(1s);
  read_time_ns(0);
  for (uint32_t index = 0; index < kLockServerCount; ++index) {
    simulator.get_network().partition("node0", HostId{Role::kLockServer, index}.get_name());
  }
  const uint64_t read_count = get_counter("fs.page_reads");
  const Duration start_time = simulator.get_elapsed_time();
  read_time_ns(0);
  const LatencyDistribution latency = cluster.get_settings().network_latency;
  EXPECT_LE(simulator.get_elapsed_time() - start_time, 2 * (latency.maximum + latency.spike));
  EXPECT_EQ(get_counter("fs.page_reads"), read_count);
}

TEST_F(SharedPeriodTest, AttributesAreStableWhileTheBucketsMergeIntoTheRoot) {
  for (uint64_t index = 0; index < entry_count; ++index) {
    ASSERT_TRUE(unlink(index % kWriterCount, directory, make_name(index)));
  }
  const int64_t time_ns = read_time_ns(0);
  ASSERT_EQ(get_counter_increase("fs.shared_periods_ended"), 0);
  ASSERT_TRUE(remove_directory(0, root, "directory"));
  EXPECT_EQ(get_counter_increase("fs.shared_periods_ended"), 1);
  EXPECT_EQ(read_time_ns(0), time_ns);
}

enum class Fault : uint8_t { kNodeCrash, kLockConnectionReset, kLockServerRestart, kPowerLoss };

class SharedPeriodFaultTest : public SharedPeriodTest, public testing::WithParamInterface<Fault> {
 protected:
  static constexpr uint32_t kFailingNode = 1;

  void TearDown() override {
    EXPECT_GT(get_counter_increase("fs.shared_period_scans"), 0);
    SharedPeriodTest::TearDown();
  }

  void inject_fault() {
    expect_faults();
    if (GetParam() == Fault::kNodeCrash) {
      cluster.kill_process({Role::kNode, kFailingNode});
    } else if (GetParam() == Fault::kPowerLoss) {
      restart_after_power_loss();
    }
    for (uint32_t index = 0; index < kLockServerCount; ++index) {
      const HostId server{Role::kLockServer, index};
      if (GetParam() == Fault::kLockConnectionReset) {
        simulator.get_network().reset_connections(HostId{Role::kNode, kFailingNode}.get_name(),
                                                  server.get_name());
      } else if (GetParam() == Fault::kLockServerRestart) {
        cluster.kill_process(server);
        cluster.start_process(server);
      }
    }
  }
};

TEST_P(SharedPeriodFaultTest, AttributesAreStable) {
  run(kFastNode, create_entries(kFastNode));
  run(kFailingNode, create_entries(kFailingNode));
  const Attributes expected = get_attributes(0, directory);
  inject_fault();
  expect_stable_attributes(expected);
}

TEST_P(SharedPeriodFaultTest, StatMakesAnUnsyncedChangeDurable) {
  ASSERT_TRUE(create(kFailingNode, directory, "unsynced"));
  const Attributes expected = get_attributes(0, directory);
  inject_fault();
  expect_stable_attributes(expected);
  EXPECT_TRUE(lookup(0, directory, "unsynced"));
}

TEST_P(SharedPeriodFaultTest, ChangeThatNoStatHasSeenAdvancesTheTime) {
  run(kFastNode, create_entries(kFastNode));
  const int64_t time_ns = read_time_ns(0);
  run(kFailingNode, create_entries(kFailingNode));
  inject_fault();
  EXPECT_GT(read_time_ns(kSlowNode), time_ns);
  expect_each_change_to_advance_the_time();
}

TEST_P(SharedPeriodFaultTest, AttributesAreStableAfterSplitsAndMerges) {
  run_on_nodes(kNodeCount, [&](uint32_t node) { return create_entries(node, 100); });
  // A failing rmdir merges the empty buckets before the first entry.
  const auto get_hash = [&](uint64_t index) {
    return hash_name(cluster.get_superblock(), make_name(index));
  };
  for (uint64_t index = 0; index < entry_count; ++index) {
    if (get_hash(index) < kMaxNameHash / 16) {
      ASSERT_TRUE(unlink(index % kWriterCount, directory, make_name(index)));
    }
  }
  const Attributes expected = get_attributes(0, directory);
  ASSERT_EQ(get_error(remove_directory(0, root, "directory")), ENOTEMPTY);
  ASSERT_GT(get_counter_increase("fs.directory_splits"), 0);
  ASSERT_GT(get_counter_increase("fs.directory_merges"), 0);
  expect_attributes_on_all_nodes(expected);
  inject_fault();
  expect_stable_attributes(expected);
}

// A repeated listing skips the empty buckets, which the scan for their changes must not.
TEST_P(SharedPeriodFaultTest, AttributesOfAnEmptiedDirectoryAreStable) {
  run_on_nodes(kNodeCount, [&](uint32_t node) { return create_entries(node, 50); });
  for (uint64_t index = 0; index < entry_count; ++index) {
    ASSERT_TRUE(unlink(index % kWriterCount, directory, make_name(index)));
  }
  for (uint32_t node = 0; node < kNodeCount; ++node) {
    ASSERT_EQ(list(node, directory).size(), 2);
  }
  const Attributes expected = get_attributes(0, directory);
  inject_fault();
  expect_stable_attributes(expected);
}

TEST_P(SharedPeriodFaultTest, ExplicitTimeHoldsUntilTheNextChange) {
  run(kFailingNode, create_entries(kFailingNode));
  const Attributes earlier = get_attributes(0, directory);
  inject_fault();
  const Attributes expected =
      set_attributes(kSlowNode, directory, {.modification_time_ns = 12345}).value();
  EXPECT_EQ(expected.modification_time_ns, 12345);
  EXPECT_GT(expected.change_time_ns, earlier.change_time_ns);
  expect_stable_attributes(expected);
  run(0, create_entries(0));
  EXPECT_GT(read_time_ns(2), expected.change_time_ns);
}

INSTANTIATE_TEST_SUITE_P(Faults, SharedPeriodFaultTest,
                         testing::Values(Fault::kNodeCrash, Fault::kLockConnectionReset,
                                         Fault::kLockServerRestart, Fault::kPowerLoss));

// States that a test cannot reach in reasonable time, or that only an earlier version writes.
class EditedSharedPeriodTest : public SharedPeriodTest {
 protected:
  ByteSpan read_image(uint64_t address, uint64_t page_bytes) {
    page_ = cluster.get_disk().read_immediately(address, page_bytes);
    const auto image = extract_image(page_, address, cluster.get_superblock().volume_id);
    return image.value_or(ByteSpan());
  }

  uint64_t read_root_address() {
    const auto inode = InodePage::decode(read_image(get_inode_address(directory), kSectorBytes));
    return inode.value_or(InodePage()).directory_root_address;
  }

  // Applies `edit` to the root page while no node is mounted.
  void edit_root(const std::function<void(DirectoryPage&)>& edit) {
    for (uint32_t node = 0; node < kNodeCount; ++node) {
      cluster.request_unmount(node);
    }
    ASSERT_TRUE(simulator.run_until([&] { return !cluster.has_node_processes(); }));
    const uint64_t address = read_root_address();
    DirectoryPage page =
        DirectoryPage::decode(read_image(address, kBlockBytes)).value_or(DirectoryPage());
    edit(page);
    Bytes image = page.encode();
    seal_page(image, address, get_page_header(page_).version, cluster.get_superblock().volume_id);
    cluster.get_disk().write_immediately(address, pad_image(image));
    restart_after_power_loss();
  }

 private:
  Bytes page_;
};

TEST_F(EditedSharedPeriodTest, BillionsOfChangesDoNotPutTheTimeInTheFuture) {
  LockPeer peer(cluster, kWriterCount);
  const ResourceId resource = make_resource(ResourceClass::kRoot, read_root_address());
  peer.use_lock(resource, LockMode::kShared, [&](const LockGuard& guard) {
    const auto page = DirectoryPage::decode(read_image(read_root_address(), kBlockBytes));
    const int64_t period_id = page.value_or(DirectoryPage()).change_time_ns;
    guard.record_change({period_id, get_wall_time_ns(), 5'000'000'000}, 0);
  });
  const Attributes expected = get_attributes(0, directory);
  EXPECT_LE(expected.modification_time_ns, get_wall_time_ns());
  EXPECT_EQ(get_counter_increase("fs.shared_periods_started"), 1);
  expect_attributes_on_all_nodes(expected);
  expect_each_change_to_advance_the_time();
}

TEST_F(EditedSharedPeriodTest, FutureTimeOfAnEarlierVersionAdvancesVisibly) {
  simulator.run_for(1s);
  const int64_t time_ns = read_time_ns(0) + Duration(30 * 24h).count() + 7;
  edit_root(
      [&](DirectoryPage& page) { page.modification_time_ns = page.change_time_ns = time_ns; });
  EXPECT_EQ(read_time_ns(0), time_ns);
  expect_each_change_to_advance_the_time();
}

TEST_F(EditedSharedPeriodTest, TimeLimitOfAnEarlierVersionBecomesTheTime) {
  simulator.run_for(1s);
  const int64_t limit_ns = read_time_ns(0) + 1'000'000'000;
  edit_root([&](DirectoryPage& page) { page.sharing_state = limit_ns; });
  const Attributes expected = get_attributes(0, directory);
  EXPECT_EQ(expected.modification_time_ns, limit_ns);
  expect_stable_attributes(expected);
  expect_each_change_to_advance_the_time();
}

}  // namespace
}  // namespace tandemfs
