#include <dirent.h>

#include <ranges>

#include "counters.h"
#include "file_system_fixture.h"
#include "simulator/random.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

uint64_t get_resumed_count() { return get_counter("fs.listings_resumed"); }

// Node 0 lists a large directory in the background, while node 1 changes it.
class LargeListingTest : public FileSystemTest {
 protected:
  static constexpr uint64_t kFileCount = 24'000;

  void SetUp() override {
    FileSystemTest::SetUp();
    for (uint64_t index = 0; index < kFileCount; ++index) {
      add_file(make_name());
    }
  }

  // Long names make many buckets, and so a long scan.
  std::string make_name() { return std::to_string(name_count_++) + std::string(200, '_'); }

  void add_file(const std::string& name) {
    const InodeId file = create(1, root, name).value().id;
    drop_reference(1, file);
    files[name] = file;
  }
  void move_file(const std::string& source, const std::string& target) {
    ASSERT_TRUE(rename(1, root, source, root, target));
    files[target] = files.extract(source).mapped();
  }

  void start_listing() {
    const Scheduler::Activation activation(get_process(0));
    listed_names_.reset();
    reader_scope_.spawn(read_listing());
  }

  std::vector<std::string> wait_for_listing() {
    EXPECT_TRUE(simulator.run_until([this] { return !is_listing(); }));
    return listed_names_.value();
  }

  bool is_listing() const { return !listed_names_; }

  std::vector<std::string> get_current_names() const {
    const auto names = std::views::keys(files);
    return {names.begin(), names.end()};
  }

  std::vector<std::string> list_in_hash_order() {
    std::vector<std::string> names;
    const std::vector<ListedEntry> entries = list(1, root);
    for (const ListedEntry& entry : std::span(entries).subspan(2)) {
      names.push_back(entry.name);
    }
    return names;
  }

  std::map<std::string, InodeId> files;

 private:
  Task<> read_listing() {
    const auto listing = get_node(0).open_listing(root);
    std::vector<std::string> names;
    for (uint64_t cookie = 0;;) {
      const auto batch = (co_await listing->read_entries(cookie, 10)).value();
      if (batch.empty()) {
        break;
      }
      for (const ListedEntry& entry : batch) {
        EXPECT_GT(entry.cookie, std::exchange(cookie, entry.cookie));
        if (entry.type != DT_DIR) {
          names.push_back(entry.name);
        }
      }
    }
    std::ranges::sort(names);
    listed_names_ = std::move(names);
  }

  uint64_t name_count_ = 0;
  std::optional<std::vector<std::string>> listed_names_;
  TaskScope reader_scope_;
};

TEST_F(LargeListingTest, ShowsNamesThatDeliveriesReplace) {
  const std::vector<std::string> names = list_in_hash_order();
  const InodeId temporary_directory = create_directory(1, root, "tmp");
  for (int round = 0; round < 8; ++round) {
    start_listing();
    for (size_t index = 0; is_listing(); ++index) {
      drop_reference(1, create(1, temporary_directory, "message").value().id);
      ASSERT_TRUE(rename(1, temporary_directory, "message", root, names[index * 37 % 1000]));
    }
    EXPECT_TRUE(wait_for_listing() == get_current_names()) << "round " << round;
  }
}

// Node 0 is fenced in the middle of its scan.
class FencedListingTest : public LargeListingTest {
 protected:
  // Also selects the names that sort first and last in hash order.
  void start_listing_and_fence() {
    expect_faults();
    const std::vector<std::string> names = list_in_hash_order();
    early.assign(names.begin(), names.begin() + 10);
    late.assign(names.end() - 10, names.end());
    // A rejoin empties the node's cache, so the scan must fetch every bucket.
    simulator.get_network().isolate("node0");
    simulator.run_for(3s);
    simulator.get_network().heal_all();
    get_attributes(0, root);
    const auto get_snapshot_count = [] { return get_counter("lock.client.snapshot_reads"); };
    const uint64_t initial_count = get_snapshot_count();
    start_listing();
    // The directory has over 1,300 buckets, and the scan reads at most 512 ahead.
    EXPECT_TRUE(simulator.run_until([&] { return get_snapshot_count() > initial_count + 600; }));
    EXPECT_TRUE(is_listing());
    simulator.get_network().isolate("node0");
  }

  std::vector<std::string> finish_listing() {
    const uint64_t resumed_count = get_resumed_count();
    simulator.run_for(3s);
    simulator.get_network().heal_all();
    std::vector<std::string> names = wait_for_listing();
    EXPECT_GT(get_resumed_count(), resumed_count);
    return names;
  }

  std::vector<std::string> early;
  std::vector<std::string> late;
};

TEST_F(FencedListingTest, ShowsALateNameThatAnEarlyFileReplaces) {
  start_listing_and_fence();
  move_file(early[0], late[0]);
  EXPECT_TRUE(std::ranges::binary_search(finish_listing(), late[0]));
}

TEST_F(FencedListingTest, ShowsOneNameOfEachRename) {
  const std::vector<std::string> first_entry = {list(1, root)[2].name};
  // The first name in hash order is free, so that a rename can move an entry behind the reader.
  move_file(first_entry[0], make_name());
  start_listing_and_fence();

  const std::string moved_name = make_name();
  move_file(early[0], moved_name);
  move_file(late[0], first_entry[0]);
  // A chain within the part already read.
  const std::string chain_name = make_name();
  move_file(early[1], chain_name);
  move_file(early[2], early[1]);
  // A name that has been read goes to a file that has not.
  move_file(early[3], make_name());
  move_file(late[1], early[3]);
  ASSERT_TRUE(rename(1, root, early[4], root, late[2], RenameMode::kExchange));
  ASSERT_TRUE(rename(1, root, early[5], root, early[6], RenameMode::kExchange));

  EXPECT_TRUE(finish_listing() == get_current_names());
}

// The renames use a small pool of names, so they form chains and cycles across the reader's
// position.
TEST_F(FencedListingTest, RandomRenamesKeepTheNumberOfNames) {
  Random random(1);
  for (int round = 0; round < 8; ++round) {
    start_listing_and_fence();
    std::vector<std::string> pool = late;
    pool.insert(pool.end(), early.begin(), early.end());
    std::generate_n(std::back_inserter(pool), 5, [this] { return make_name(); });
    for (int step = 0; step < 40; ++step) {
      const std::string& source = pool[random.draw_below(pool.size())];
      const std::string& target = pool[random.draw_below(pool.size())];
      if (files.contains(source) && !files.contains(target)) {
        move_file(source, target);
      } else if (files.contains(source)) {
        ASSERT_TRUE(rename(1, root, source, root, target, RenameMode::kExchange));
      }
    }
    EXPECT_TRUE(finish_listing() == get_current_names()) << "round " << round;
  }
}

TEST_F(FencedListingTest, RemovedHardLinkIsNotTakenForARename) {
  const std::string linked_name = list(1, root)[30].name;
  const std::string second_name = list_in_hash_order().back();
  ASSERT_TRUE(unlink(1, root, second_name));
  ASSERT_TRUE(link(1, files.at(linked_name), root, second_name));
  start_listing_and_fence();
  ASSERT_TRUE(unlink(1, root, linked_name));
  files.erase(linked_name);
  EXPECT_TRUE(finish_listing() == get_current_names());
}

}  // namespace
}  // namespace tandemfs
