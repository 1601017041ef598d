// Maildir names, whose hashes are not uniform. See format/name_hash.h.

#include "recovery_fixture.h"

namespace tandemfs {
namespace {

class HostGroupsTest : public FileSystemTest {
 protected:
  static constexpr size_t kNameCount = 3000;

  // Returns the number of splits for kNameCount names of 40 to 50 bytes, which need 50 full pages.
  uint64_t count_splits(const std::function<size_t(size_t)>& get_host) {
    const InodeId directory = create_directory(0, root, std::to_string(directory_count_++));
    const uint64_t initial_count = get_counter("fs.directory_splits");
    std::set<std::string> expected_names = {".", ".."};
    for (size_t index = 0; index < kNameCount; ++index) {
      const auto name = fmt::format("1700000000.M{:012}.mx{}.mail.example", index, get_host(index));
      drop_reference(0, create(0, directory, name).value().id);
      expected_names.insert(name);
    }
    std::multiset<std::string> names;
    for (const ListedEntry& entry : list(1, directory)) {
      names.insert(entry.name);
      EXPECT_TRUE(entry.name.starts_with('.') || lookup(1, directory, entry.name)) << entry.name;
    }
    EXPECT_TRUE(std::ranges::equal(names, expected_names));
    return get_counter("fs.directory_splits") - initial_count;
  }

 private:
  size_t directory_count_ = 0;
};

TEST_F(HostGroupsTest, BucketsAreHalfFullForAnyNumberOfHosts) {
  EXPECT_LE(count_splits([](size_t) { return 0; }), 100);
  EXPECT_LE(count_splits([](size_t index) { return index % 7; }), 100);
  EXPECT_LE(count_splits([](size_t index) { return index / 70; }), 100);
  EXPECT_LE(count_splits([](size_t index) { return index; }), 100);
  EXPECT_LE(count_splits([](size_t index) { return index % 50 == 0 ? index : 0; }), 100);
}

TEST_F(HostGroupsTest, ListingHasTheNamesOfEachHostTogether) {
  const InodeId directory = create_directory(0, root, "new");
  for (size_t index = 0; index < 40; ++index) {
    create_file(0, directory, fmt::format("1700000000.M{}.mx{}", index, index % 2));
  }
  const std::vector<ListedEntry> entries = list(1, directory);
  ASSERT_EQ(entries.size(), 42);
  for (size_t index = 2; index < entries.size(); ++index) {
    EXPECT_EQ(entries[index].name.back() == entries[2].name.back(), index < 22);
  }
}

}  // namespace
}  // namespace tandemfs
