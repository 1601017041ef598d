// Directories that outgrow one time slice. See format/slice_schedule.h and slice_review.h.

#include <fmt/format.h>

#include "format/directory_page.h"
#include "format/inode_pages.h"
#include "fs/resource.h"
#include "stall_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kNodeCount = 4;
constexpr size_t kMaxContentionBucketCount = size_t{384} * kNodeCount;
constexpr uint64_t kFirstSeconds = 1'800'000'000;
constexpr uint64_t kFutureSeconds = 1'900'000'000;

class TimeSlicesTest : public SimulatedStallTest {
 protected:
  using NameFunction = std::function<std::string(uint32_t node)>;

  // Slices this small are always contended, so that splits would leave most buckets empty.
  explicit TimeSlicesTest(bool disables_contention_split = true)
      : SimulatedStallTest(
            {.node_count = kNodeCount,
             .disk_bytes = 4 * kGibibyte,
             .format = {},
             .optimizations = {.disables_contention_split = disables_contention_split},
             .flush_latency = 1ms,
             .network_latency = {200us, 400us, 0}}) {
    cluster.adjust_mount_options = [](MountOptions& options) {
      options.min_slice_bytes = 4 * kBlockBytes;
    };
  }

  void SetUp() override {
    SimulatedStallTest::SetUp();
    directory = create_directory(0, root, "new");
  }

  uint64_t get_seconds() { return kFirstSeconds + simulator.get_elapsed_time() / 1s; }

  // About 20 such names fill a bucket.
  std::string make_name(uint64_t seconds, uint32_t host = 0) {
    return fmt::format("{}.M{:0160}.mx{}", seconds, name_count_++, host);
  }

  // Each node adds `rate` / kNodeCount names a second in each of `thread_count` threads. With
  // `max_name_count`, it then removes the oldest.
  void start_deliveries(int rate, NameFunction get_name = {}, size_t max_name_count = SIZE_MAX,
                        int thread_count = 1) {
    if (!get_name) {
      get_name = [this](uint32_t) { return make_name(get_seconds()); };
    }
    is_stopping_ = false;
    for (uint32_t index = 0; index < kNodeCount * thread_count; ++index) {
      const uint32_t node = index % kNodeCount;
      threads_.push_back(start_call(
          node, run_thread(node, Duration(1s) * kNodeCount / rate, get_name, max_name_count)));
    }
  }
  void stop_deliveries() {
    is_stopping_ = true;
    for (const PendingCall& thread : std::exchange(threads_, {})) {
      ASSERT_TRUE(wait_for_call(thread));
    }
  }
  void deliver_names(Duration duration, int rate, NameFunction get_name = {},
                     size_t max_name_count = SIZE_MAX, int thread_count = 1) {
    start_deliveries(rate, std::move(get_name), max_name_count, thread_count);
    simulator.run_for(duration);
    stop_deliveries();
  }

  void add_name(uint32_t node, const std::string& name) {
    drop_reference(node, create(node, directory, name).value().id);
    names.push_back(name);
  }

  void remove_all_names() {
    for (const std::string& name : std::exchange(names, {})) {
      ASSERT_TRUE(unlink(0, directory, name));
    }
  }

  void expect_all_names() {
    std::multiset<std::string> listed_names;
    for (const auto& [name, cookie] : list_cookies()) {
      listed_names.insert(name);
      ASSERT_TRUE(lookup(cookie % kNodeCount, directory, name)) << name;
    }
    EXPECT_TRUE(listed_names == std::multiset(names.begin(), names.end()));
  }

  std::multimap<std::string, uint64_t> list_cookies() {
    std::multimap<std::string, uint64_t> cookies;
    for (const ListedEntry& entry : list(1, directory)) {
      if (!entry.name.starts_with('.')) {
        cookies.emplace(entry.name, entry.cookie);
      }
    }
    return cookies;
  }

  template <typename PageT>
  PageT read_home_page(uint64_t address) {
    const Bytes page = cluster.get_disk().read_immediately(address, get_page_bytes(PageT::kType));
    return PageT::decode(extract_image(page, address, cluster.get_superblock().volume_id).value())
        .value();
  }
  InodePage read_inode() {
    simulator.run_for(1s);  // For the home writes.
    return read_home_page<InodePage>(get_inode_address(directory));
  }
  uint32_t read_bit_count() { return read_inode().slice_schedule.get_bit_count(get_seconds()); }

  // The number of buckets with at least `min_match_count` names that start with `prefix`.
  size_t count_buckets(std::string_view prefix = {}, int min_match_count = 0) {
    size_t bucket_count = 0;
    for (std::vector addresses = {read_inode().directory_root_address}; !addresses.empty();) {
      const auto page = read_home_page<DirectoryPage>(addresses.back());
      addresses.pop_back();
      if (page.has_children != 0) {
        std::ranges::transform(decode_children(page).value(), std::back_inserter(addresses),
                               [](const DirectoryChild& child) { return child.address; });
      } else if (std::ranges::count_if(decode_entries(page).value(), [&](const auto& entry) {
                   return entry.name.starts_with(prefix);
                 }) >= min_match_count) {
        ++bucket_count;
      }
    }
    return bucket_count;
  }

  // Of the buckets that the 400 names of one second change.
  size_t count_changed_buckets(const NameFunction& get_name = {}) {
    const uint64_t seconds = get_seconds() + 1;
    deliver_names(2s, 400, get_name);
    return count_buckets(std::to_string(seconds), 1);
  }

  // Delivers until a review has started `scan_count` scans.
  void deliver_until_scan(uint64_t scan_count) {
    scan_count += get_counter("fs.slice_scans");
    start_deliveries(800);
    for (int step = 0; get_counter("fs.slice_scans") < scan_count; ++step) {
      ASSERT_LT(step, 50'000);
      simulator.run_for(250us);
    }
  }

  // Adds a name from the future at several moments after the start of a scan, each time to a new
  // directory.
  void add_future_names_during_scan(uint64_t scan_count) {
    const uint64_t withdrawal_count = get_counter("fs.slice_proposals_withdrawn");
    for (int round = 0; round < 12; ++round) {
      directory = create_directory(0, root, std::to_string(round));
      names.clear();
      deliver_until_scan(scan_count);
      simulator.run_for(round * 250us);
      add_name(round % kNodeCount, make_name(kFutureSeconds));
      stop_deliveries();
      simulator.run_for(1s);
      expect_all_names();
    }
    EXPECT_GT(get_counter("fs.slice_proposals_withdrawn"), withdrawal_count);
  }

  InodeId directory;
  std::deque<std::string> names;
  Duration longest_change{};

 private:
  Task<Status> run_thread(uint32_t node, Duration interval, NameFunction get_name,
                          size_t max_name_count) {
    co_await sleep_for(interval * node / kNodeCount);
    for (Instant start_time = get_time(); !is_stopping_; start_time = get_time()) {
      const std::string name = get_name(node);
      const Attributes file =
          CO_TRY(co_await get_node(node).create(caller, directory, name, {.mode = S_IFREG}));
      get_node(node).drop_references(file.id, 1);
      longest_change = std::max(longest_change, get_time() - start_time);
      names.push_back(name);
      if (names.size() > max_name_count) {
        const std::string oldest_name = std::move(names.front());
        names.pop_front();
        CO_TRY(co_await get_node(node).unlink(caller, directory, oldest_name));
      }
      co_await sleep_for(std::max(start_time + interval - get_time(), Duration::zero()));
    }
    co_return Status();
  }

  uint64_t name_count_ = 0;
  bool is_stopping_ = false;
  std::vector<PendingCall> threads_;
};

class ContendedTimeSlicesTest : public TimeSlicesTest {
 protected:
  ContendedTimeSlicesTest() : TimeSlicesTest(/*disables_contention_split=*/false) {}

  // One node at a time meets no contention.
  void fill_directory() {
    for (int index = 0; index < 3000; ++index) {
      add_name(0, make_name(get_seconds()));
      simulator.run_for(5ms);
    }
    simulator.run_for(5s);
    ASSERT_GE(read_bit_count(), 3);
  }
};

TEST_F(TimeSlicesTest, DeliveriesOfOneSecondChangeFewBucketsOfALargeDirectory) {
  deliver_names(10s, 200);
  const auto early_cookies = list_cookies();
  deliver_names(50s, 200);
  EXPECT_GE(count_buckets(), 700);
  EXPECT_LE(count_changed_buckets(), 100);
  EXPECT_TRUE(std::ranges::includes(list_cookies(), early_cookies));
  EXPECT_NE(read_required_features() & kFeatureTimeSlices, 0);
  restart_after_power_loss();
  expect_all_names();
}

TEST_F(TimeSlicesTest, DirectoryWithThePlainHashGetsSlicesForAllHosts) {
  directory = root;
  ASSERT_TRUE(remove_directory(0, root, "new"));
  const auto get_name = [this](uint32_t node) { return make_name(get_seconds(), node); };
  deliver_names(60s, 200, get_name);
  EXPECT_LE(count_changed_buckets(get_name), 100);
  expect_all_names();
}

TEST_F(TimeSlicesTest, SmallDirectoryNeedsNoFeature) {
  deliver_names(20s, 200, {}, /*max_name_count=*/100);
  EXPECT_FALSE(read_inode().has_slice_schedule());
  EXPECT_EQ(read_required_features() & kFeatureTimeSlices, 0);
}

TEST_F(TimeSlicesTest, NameFromTheFuturePostponesTheSlices) {
  add_name(0, make_name(kFutureSeconds));
  deliver_names(10s, 200);
  const SliceSchedule schedule = read_inode().slice_schedule;
  ASSERT_EQ(schedule.periods.size(), 1);
  EXPECT_GT(uint64_t{schedule.periods[0].first_seconds}, kFutureSeconds);
  expect_all_names();
}

// The first scan has missed it, and its creator has seen no proposal.
TEST_F(TimeSlicesTest, SecondScanFindsANameThatWasAddedDuringTheFirst) {
  add_future_names_during_scan(1);
}

TEST_F(TimeSlicesTest, NameThatIsAddedDuringTheSecondScanWithdrawsTheProposal) {
  add_future_names_during_scan(2);
}

TEST_F(TimeSlicesTest, ProposalThatOutlivesItsReviewHasNoEffect) {
  deliver_until_scan(2);
  simulator.run_for(2ms);  // The proposal becomes durable.
  restart_after_power_loss();
  // The calls that were in progress may have taken effect.
  for (const auto& [name, cookie] : list_cookies()) {
    if (std::ranges::count(names, name) == 0) {
      names.push_back(name);
    }
  }
  ASSERT_TRUE(read_inode().slice_schedule.has_proposal());
  expect_all_names();
  add_name(1, make_name(kFutureSeconds));
  EXPECT_FALSE(read_inode().has_slice_schedule());
  expect_all_names();
}

TEST_F(TimeSlicesTest, ConsumersOfTheOldestNamesLeaveABoundedNumberOfBuckets) {
  deliver_names(120s, 50, {}, /*max_name_count=*/1500);
  ASSERT_GE(read_bit_count(), 2);
  const size_t bucket_count = count_buckets();
  deliver_names(240s, 50, {}, /*max_name_count=*/1500);
  EXPECT_LE(count_buckets(), bucket_count * 5 / 4);
  EXPECT_LE(bucket_count, 1500 / 4);
  expect_all_names();
}

TEST_F(ContendedTimeSlicesTest, DrainedDirectoryLosesItsSlicesAndEmptyPeriods) {
  fill_directory();
  remove_all_names();
  deliver_names(8s, 400, {}, /*max_name_count=*/10, /*thread_count=*/4);
  simulator.run_for(5s);
  EXPECT_EQ(read_bit_count(), 0);
  EXPECT_LE(read_inode().slice_schedule.periods.size(), 2);
  expect_all_names();
}

TEST_F(ContendedTimeSlicesTest, NoSequenceOfTimesCausesAStallOrEmptyGrowth) {
  fill_directory();
  const uint64_t start_seconds = get_seconds();
  uint64_t index = 0;
  const std::vector<std::function<uint64_t()>> time_functions = {
      [&] { return start_seconds; }, [&] { return start_seconds + 10'000 - ++index / 100; },
      [&] { return start_seconds + ++index; },
      [&] { return start_seconds + (kSliceSeconds << kMaxSliceBitCount) * ++index; },
      [&] { return 1'000'000'000 + simulator.get_random().draw_below(9'000'000'000); }};
  longest_change = {};
  for (const auto& get_name_seconds : time_functions) {
    deliver_names(5s, 400, [&](uint32_t) { return make_name(get_name_seconds()); });
  }
  EXPECT_LE(longest_change, 250ms);
  EXPECT_LE(count_buckets(), kMaxContentionBucketCount + names.size() / 5);
  expect_all_names();
}

}  // namespace
}  // namespace tandemfs
