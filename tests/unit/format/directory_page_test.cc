#include "format/directory_page.h"

#include <gmock/gmock.h>

namespace tandemfs {
namespace {

using enum NameHashVersion;

constexpr Superblock kSuperblock{.name_hash_key = {1, 2, 3}};

DirectoryEntry make_entry(std::string_view name, uint64_t inode_address) {
  return {hash_name(kSuperblock, name), inode_address, 0, name};
}

std::optional<EntryPosition> locate_name(const DirectoryPage& page, std::string_view name) {
  return locate_entry(page.items, {name, hash_name(kSuperblock, name)});
}

TEST(NameHashTest, HostIsThePartOfAMaildirNameThatItsFlagsDoNotChange) {
  for (const char* name : {"1700000000.M1P2.mx1.example", "1700000001.V3I4M5.mx1.example,S=10,W=11",
                           "1700000002..mx1.example:2,S", "1700000003.x.mx1.example,S=1:2,"}) {
    EXPECT_EQ(find_group_host(name, kHostGroups), "mx1.example");
    EXPECT_EQ(hash_name(kSuperblock, name, kHostGroups) / kHostGroupWidth,
              hash_name(kSuperblock, "mx1.example") / kHostGroupWidth);
    EXPECT_EQ(hash_name(kSuperblock, name, kHostGroups) % kHostGroupWidth,
              hash_name(kSuperblock, name, kPlain) % kHostGroupWidth);
    EXPECT_EQ(find_group_host(name, kPlain), "");
  }
}

TEST(NameHashTest, VersionsAgreeOnANameWithoutAHost) {
  for (const char* name : {"a", "1700000000", "1700000000.", "1700000000.x", "1700000000.x.",
                           "1700000000.x.:2,S", "170000000a.x.host", "17000000000.x.host"}) {
    EXPECT_EQ(hash_name(kSuperblock, name, kHostGroups), hash_name(kSuperblock, name, kPlain))
        << name;
  }
}

TEST(DirectoryPageTest, EntriesInAnyOrderAreFoundAndDecodedSorted) {
  std::vector entries = {make_entry("a", 1), make_entry("bb", 2), make_entry("ccc", 3)};
  sort_entries(entries);
  const DirectoryPage page{{}, encode_entries(std::vector(entries.rbegin(), entries.rend()))};
  const auto decoded = decode_entries(page).value();
  ASSERT_EQ(decoded.size(), entries.size());
  for (size_t index = 0; index < entries.size(); ++index) {
    EXPECT_EQ(decoded[index].name, entries[index].name);
    const auto position = locate_name(page, entries[index].name).value();
    EXPECT_EQ(position.entry.value().inode_address, entries[index].inode_address);
  }
  EXPECT_EQ(locate_name(page, "absent").value().offset, page.items.size());
}

TEST(DirectoryPageTest, ChangesMoveOnlyTheLastEntryOfTheSameLength) {
  const auto a = make_entry("a", 1);
  const auto b = make_entry("bb", 2);
  const auto c = make_entry("c", 3);
  const auto d = make_entry("ddd", 4);
  DirectoryPage page;
  for (const DirectoryEntry& entry : {a, make_entry("bb", 9), c, d, b}) {
    store_entry(page.items, page.items.size(), locate_name(page, entry.name).value(), entry);
  }
  EXPECT_EQ(page.items, encode_entries(std::array{a, b, c, d}));
  remove_entry(page.items, page.items.size(), locate_name(page, "a").value());
  EXPECT_EQ(page.items, encode_entries(std::array{c, b, d}));
  remove_entry(page.items, page.items.size(), locate_name(page, "bb").value());
  EXPECT_EQ(page.items, encode_entries(std::array{c, d}));
}

TEST(DirectoryPageTest, TruncatedEntryIsMalformed) {
  const DirectoryEntry entry = make_entry("name", 1);
  DirectoryPage page{{}, encode_entries({&entry, 1})};
  for (page.items.pop_back(); !page.items.empty(); page.items.pop_back()) {
    EXPECT_FALSE(decode_entries(page));
    EXPECT_FALSE(locate_name(page, "name"));
    EXPECT_FALSE(locate_name(page, "absent"));
  }
}

}  // namespace
}  // namespace tandemfs
