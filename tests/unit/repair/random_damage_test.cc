// Seeded damage to any pages. The repair must succeed, and a file must be unchanged unless one of
// its own pages was damaged.

#include <set>

#include "unit/repair/repair_fixture.h"

namespace tandemfs {
namespace {

// The parameters are the seed and has_mixed_chunks.
class RandomDamageTest : public RepairTest,
                         public testing::WithParamInterface<std::tuple<int, bool>> {
 protected:
  RandomDamageTest() { has_mixed_chunks = std::get<bool>(GetParam()); }

  void TearDown() override {
    RepairTest::TearDown();
    EXPECT_FALSE(HasFailure()) << damage_log << changes;
  }

  // Each type of page is equally likely.
  StoredPage draw_page() {
    std::map<PageType, std::vector<StoredPage>> pages_by_type;
    for (const StoredPage& page : pages) {
      pages_by_type[page.type].push_back(page);
    }
    return random.draw_element(random.draw_element(pages_by_type).second);
  }

  void record_damage(const StoredPage& page, bool is_sealed) {
    if (page.type != PageType::kDirectory) {
      damaged_inodes.insert(page.owner_address);
    }
    if (page.holds_names || is_sealed) {
      directories_with_lost_names.insert(page.owner_address);
    }
  }

  void damage_page(const StoredPage& page) {
    const uint64_t page_bytes = get_page_bytes(page.type);
    Bytes bytes = disk.read_immediately(page.address, page_bytes);
    const auto image = extract_image(bytes, page.address, superblock.volume_id);
    const uint64_t method = random.draw_below(6);
    if (method >= 4 && image && image->size() > sizeof(PageHeader)) {
      record_damage(page, true);
      return edit_image(page.address, page.type, [&](Bytes& sealed) {
        // Mostly the fixed fields, which few bytes hold.
        const uint64_t last = method == 4 ? sealed.size() : std::min<uint64_t>(sealed.size(), 128);
        const uint64_t mask = 1U << random.draw_below(8);
        const uint64_t offset = random.draw_between(sizeof(PageHeader), last - 1);
        sealed[offset] ^= mask;
        damage_log += fmt::format("sealed {:#x} of type {}: byte {} ^ {}\n", page.address,
                                  static_cast<int>(page.type), offset, mask);
      });
    }
    if (method == 0) {
      bytes[random.draw_below(page_bytes)] ^= 1 << random.draw_below(8);
    } else if (method == 1) {
      std::generate_n(&bytes[random.draw_below(page_bytes - 63)], 64,
                      [&] { return random.draw(); });
    } else if (method == 2) {
      bytes = disk.read_immediately(draw_page().address, page_bytes);  // A misdirected write.
    } else {
      bytes.assign(page_bytes, 0);
    }
    record_damage(page, false);
    damage_log += fmt::format("corrupt {:#x} by method {}\n", page.address, method);
    disk.write_immediately(page.address, bytes);
  }

  void zero_chunk(uint64_t chunk) {
    for (const StoredPage& page : pages) {
      if (page.address >= superblock.chunks_offset &&
          superblock.get_chunk_index(page.address) == chunk) {
        record_damage(page, false);
        zero_page(page);
      }
    }
  }

  bool must_keep_path(std::string path) const {
    while (!path.empty()) {
      path.resize(path.rfind('/'));
      if (directories_with_lost_names.contains(get_address(path))) {
        return false;
      }
    }
    return true;
  }

  Random random{static_cast<uint64_t>(std::get<int>(GetParam()))};
  std::string damage_log;
  std::set<uint64_t> damaged_inodes;
  std::set<uint64_t> directories_with_lost_names;
};

TEST_P(RandomDamageTest, UndamagedFilesAreKept) {
  const bool has_open_journals = random.draw_chance(0.3);
  if (has_open_journals) {
    stop_by_power_loss();
  } else {
    stop_cleanly();
  }
  for (uint64_t count = uint64_t{1} << random.draw_below(8); count > 0; --count) {
    damage_page(draw_page());
  }
  if (const StoredPage page = draw_page(); page.owner_address != 0 && random.draw_chance(0.3)) {
    zero_chunk(superblock.get_chunk_index(page.address));
  }
  run_repair();
  mount_all_nodes();
  const Tree actual = read_tree();
  std::map<uint64_t, FileState> actual_inodes;
  for (const auto& [path, state] : actual) {
    actual_inodes[state.address] = state;
  }
  for (const auto& [path, state] : tree) {
    if (!damaged_inodes.contains(state.address)) {
      EXPECT_EQ(actual_inodes[state.address], state) << path;
      EXPECT_TRUE(!must_keep_path(path) || (actual.contains(path) && actual.at(path) == state))
          << path;
    }
  }
  expect_volume_is_usable();
}

int get_seed_count() { return std::getenv("TANDEMFS_TEST_FULL_SIZE") != nullptr ? 3000 : 24; }

INSTANTIATE_TEST_SUITE_P(Seeds, RandomDamageTest,
                         testing::Combine(testing::Range(0, get_seed_count()), testing::Bool()));

}  // namespace
}  // namespace tandemfs
