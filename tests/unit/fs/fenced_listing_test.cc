#include <ranges>

#include "counters.h"
#include "file_system_fixture.h"
#include "simulator/random.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

uint64_t get_resumed_count() { return get_counter("fs.listings_resumed"); }

// Node 0 is fenced after its reader has received the first entries of a large directory.
class FencedListingTest : public FileSystemTest {
 protected:
  static constexpr uint64_t kFileCount = 24'000;

  void SetUp() override {
    FileSystemTest::SetUp();
    expect_faults();
    for (uint64_t index = 0; index < kFileCount; ++index) {
      add_file(make_name());
    }
  }

  void TearDown() override {
    EXPECT_GT(get_resumed_count(), initial_resumed_count_);
    FileSystemTest::TearDown();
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

  // Returns the names that the reader has received.
  std::vector<std::string> start_listing_and_fence(size_t entry_count) {
    const Scheduler::Activation activation(get_process(0));
    listing_ = get_node(0).open_listing(root);
    listed_names_.clear();
    cookie_ = 0;
    while (listed_names_.size() < entry_count && read_batch()) {
    }
    simulator.get_network().isolate("node0");
    return listed_names_;
  }

  std::vector<std::string> finish_listing() {
    simulator.run_for(3s);
    simulator.get_network().heal_all();
    const Scheduler::Activation activation(get_process(0));
    while (read_batch()) {
    }
    listing_.reset();
    std::ranges::sort(listed_names_);
    return listed_names_;
  }

  std::vector<std::string> get_current_names() const {
    const auto names = std::views::keys(files);
    return {names.begin(), names.end()};
  }

  // Returns names that sort last in hash order, which no reader gets before the scan ends.
  std::vector<std::string> find_late_names(size_t count) {
    const std::vector<ListedEntry> entries = list(1, root);
    std::vector<std::string> names;
    for (const ListedEntry& entry : std::span(entries).last(count)) {
      names.push_back(entry.name);
    }
    return names;
  }

  std::map<std::string, InodeId> files;

 private:
  bool read_batch() {
    const std::vector<ListedEntry> batch = run(0, listing_->read_entries(cookie_, 10)).value();
    for (const ListedEntry& entry : batch) {
      EXPECT_GT(entry.cookie, std::exchange(cookie_, entry.cookie));
      if (entry.name != "." && entry.name != "..") {
        listed_names_.push_back(entry.name);
      }
    }
    return !batch.empty();
  }

  uint64_t initial_resumed_count_ = get_resumed_count();
  uint64_t name_count_ = 0;
  std::unique_ptr<DirectoryListing> listing_;
  std::vector<std::string> listed_names_;
  uint64_t cookie_ = 0;
};

void replace_name(std::vector<std::string>& names, const std::string& from, const std::string& to) {
  *std::ranges::find(names, from) = to;
  std::ranges::sort(names);
}

TEST_F(FencedListingTest, ShowsOneNameOfEachRename) {
  const std::vector<std::string> late = find_late_names(10);
  const std::vector<std::string> first_entry = {list(1, root)[2].name};
  // The first name in hash order is free, so that a rename can move an entry behind the reader.
  move_file(first_entry[0], make_name());
  const std::vector<std::string> early = start_listing_and_fence(12);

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

  std::vector<std::string> expected = get_current_names();
  replace_name(expected, moved_name, early[0]);
  replace_name(expected, chain_name, early[2]);
  EXPECT_TRUE(finish_listing() == expected);
}

// The renames use a small pool of names, so they form chains and cycles across the reader's
// position.
TEST_F(FencedListingTest, RandomRenamesKeepTheNumberOfNames) {
  Random random(1);
  for (int round = 0; round < 8; ++round) {
    std::vector<std::string> pool = find_late_names(10);
    const std::vector<std::string> early = start_listing_and_fence(10);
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
    std::vector<std::string> listed = finish_listing();
    EXPECT_EQ(listed.size(), kFileCount) << "round " << round;
    EXPECT_EQ(std::ranges::adjacent_find(listed), listed.end());
    std::vector<std::string> expected = get_current_names();
    for (const std::string& name : pool) {
      std::erase(listed, name);
      std::erase(expected, name);
    }
    EXPECT_TRUE(listed == expected) << "round " << round;
  }
}

TEST_F(FencedListingTest, RemovedHardLinkIsNotTakenForARename) {
  const std::string linked_name = list(1, root)[30].name;
  const std::string second_name = find_late_names(1).front();
  ASSERT_TRUE(unlink(1, root, second_name));
  ASSERT_TRUE(link(1, files.at(linked_name), root, second_name));
  start_listing_and_fence(20);
  ASSERT_TRUE(unlink(1, root, linked_name));
  files.erase(linked_name);
  EXPECT_TRUE(finish_listing() == get_current_names());
}

}  // namespace
}  // namespace tandemfs
