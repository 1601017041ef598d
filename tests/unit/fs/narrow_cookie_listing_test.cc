#include "fs/directory/narrow_cookie_listing.h"

#include <gmock/gmock.h>

#include "simulator/simulator.h"

namespace tandemfs {
namespace {

// Has `name_count` names, whose hashes have only `narrow_hash_count` values in their low 30 bits.
class CollidingListing final : public DirectoryListing {
 public:
  CollidingListing(uint64_t name_count, uint64_t narrow_hash_count) {
    constexpr uint64_t kNarrowHashMask = (uint64_t{1} << 30) - 1;
    for (uint64_t index = 0; index < name_count; ++index) {
      const uint64_t narrow_hash = ~(index % narrow_hash_count * 104'729) & kNarrowHashMask;
      EXPECT_TRUE(spool_.append_entry(std::to_string(index), index, 0,
                                      (index << 30 | narrow_hash) + kFirstNameCookie));
    }
  }

  Task<Result<Bytes>> read_packed_entries(uint64_t cookie) override {
    co_return spool_.read_packed_entries(cookie);
  }

 private:
  EntrySpool spool_;
};

Task<std::vector<ListedEntry>> read_one_entry_at_a_time(DirectoryListing& listing) {
  std::vector<ListedEntry> entries;
  while (true) {
    const auto batch =
        (co_await listing.read_entries(entries.empty() ? 0 : entries.back().cookie, 1)).value();
    if (batch.empty()) {
      co_return entries;
    }
    entries.push_back(batch.front());
  }
}

TEST(NarrowCookieListingTest, CollidingNamesAreEachListedOnce) {
  constexpr uint64_t kNameCount = 20'000;
  Simulator simulator(1);
  for (const uint64_t narrow_hash_count : {1, 10'000}) {
    NarrowCookieListing listing(std::make_unique<CollidingListing>(kNameCount, narrow_hash_count),
                                []() -> Task<bool> { co_return true; });
    const std::vector<ListedEntry> entries = simulator.run(read_one_entry_at_a_time(listing));
    std::set<std::string> names;
    for (const ListedEntry& entry : entries) {
      names.insert(entry.name);
    }
    ASSERT_EQ(entries.size(), kNameCount);
    EXPECT_EQ(names.size(), kNameCount);
    EXPECT_LE(entries.back().cookie, INT32_MAX);
  }
}

}  // namespace
}  // namespace tandemfs
