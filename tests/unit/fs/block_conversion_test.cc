// Space that one kind of unit has freed serves the others, although no chunk becomes free.

#include "format/region_page.h"
#include "recovery_fixture.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;
using enum ChunkKind;

// A directory that must split a full bucket needs this many blocks at once, at most.
constexpr uint64_t kMaxUnusableBytes = 4 * kBlockBytes;

class BlockConversionTest : public FaultInjectionTest {
 protected:
  BlockConversionTest()
      : FaultInjectionTest(
            {.node_count = 2,
             .disk_bytes = 3 * kMebibyte,
             .format = {.journal_bytes = 512 * kKibibyte, .chunk_bytes = 128 * kKibibyte}}) {}

  // Returns false for ENOSPC. An entry takes four blocks of data, or one page, or only its inode.
  bool create_entry(uint32_t node, ChunkKind kind, const std::string& name) {
    const auto inode = create(node, root, name, kind == kPages ? S_IFDIR | 0755 : S_IFREG | 0644);
    if (!inode) {
      EXPECT_EQ(inode.error().code, ENOSPC);
      return false;
    }
    std::optional<std::string>& content = entries[name];
    bool is_complete = true;
    if (kind == kData) {
      content = fmt::format("{:-<{}}", name, 4 * kBlockBytes);
      const auto written = write(node, inode->id, 0, *content);
      EXPECT_THAT(get_error(written), testing::AnyOf(0, ENOSPC));
      is_complete = written.has_value();
      content->resize(get_attributes(node, inode->id).size);
    } else if (kind == kInodes) {
      content = "";
    }
    drop_reference(node, inode->id);
    return is_complete;
  }

  void fill_volume(uint32_t node, ChunkKind kind) {
    while (create_entry(node, kind, fmt::format("{:06}", name_count++))) {
    }
  }

  // Groups of 16 inodes include a whole block.
  void remove_half_of_entries(uint32_t node, ChunkKind kind) {
    const int group_size = kind == kInodes ? 16 : 1;
    std::erase_if(entries, [&](const auto& entry) {
      const auto& [name, content] = entry;
      return std::stoi(name) / group_size % 2 == 0 &&
             (content ? unlink(node, root, name) : remove_directory(node, root, name));
    });
  }

  // Idle nodes return their reservations.
  VolumeStatistics get_idle_statistics() {
    simulator.run_for(10s);
    return get_statistics(0);
  }

  void expect_all_entries() {
    EXPECT_EQ(list(0, root).size(), entries.size() + 2);
    for (const auto& [name, content] : entries) {
      if (content) {
        EXPECT_TRUE(read_path(0, root, name) == *content) << name;
      }
    }
  }

  // Requires that no chunk is mixed. The volume has one region.
  void restart_with_format_version_1() {
    expect_faults();
    simulator.run_for(20s);  // Until the journals are empty.
    for (const HostId host : cluster.list_hosts()) {
      cluster.kill_process(host, KillMode::kHost);
    }
    SimulatedDisk& disk = cluster.get_disk();
    disk.lose_power(PowerLossMode::kKeepAll);
    Superblock superblock = cluster.get_superblock();
    const auto read_image = [&](uint64_t address, uint64_t page_bytes) {
      Bytes image = disk.read_immediately(address, page_bytes);
      image.resize(get_page_header(image).image_bytes);
      return image;
    };
    Version1RegionPage page;
    for (uint64_t chunk = 0; chunk < superblock.chunk_count; ++chunk) {
      const Bytes image = read_image(superblock.get_chunk_address(chunk), kBlockBytes);
      const ChunkMap map = ChunkMap::decode(image, superblock.chunk_bytes).value();
      ASSERT_FALSE(map.is_mixed());
      const uint64_t free_count =
          map.compute_usage().get_free_bytes() / get_unit_bytes(map.default_kind);
      page.items.push_back({map.default_kind, static_cast<uint16_t>(free_count)});
    }
    const uint64_t address = superblock.get_region_address(0);
    Bytes image = page.encode();
    seal_page(image, address, get_page_header(read_image(address, kSectorBytes)).version,
              superblock.volume_id);
    disk.write_immediately(address, pad_image(image));
    superblock.format_version = 1;
    disk.write_immediately(0, encode_superblock(superblock));
    EXPECT_THAT(check_crash_image().errors, testing::IsEmpty());
    mount_all_nodes();
  }

  // Leaves a volume of version 1 whose summaries hide the free blocks among its inodes. Returns the
  // true statistics.
  VolumeStatistics fragment_version_1_volume() {
    // mkfs has formatted two chunks.
    const uint64_t end_count =
        get_counter("fs.chunks_formatted") + cluster.get_superblock().chunk_count - 2;
    while (get_counter("fs.chunks_formatted") < end_count) {
      EXPECT_TRUE(create_entry(0, kInodes, fmt::format("{:06}", name_count++)));
      simulator.run_for(100ms);  // Keeps the reservation small.
    }
    remove_half_of_entries(0, kInodes);
    const VolumeStatistics statistics = get_idle_statistics();
    EXPECT_GT(statistics.free_bytes, statistics.total_bytes / 5);
    restart_with_format_version_1();
    return statistics;
  }

  int name_count = 0;
  std::map<std::string, std::optional<std::string>> entries;  // A directory has no content.
};

// The parameters are the kind that is freed and the kind that is then needed.
class BlockReuseTest : public BlockConversionTest,
                       public testing::WithParamInterface<std::pair<ChunkKind, ChunkKind>> {};

TEST_P(BlockReuseTest, AllSpaceThatStatfsReportsIsUsable) {
  const auto [freed_kind, needed_kind] = GetParam();
  fill_volume(0, freed_kind);
  EXPECT_LE(get_idle_statistics().free_bytes, kMaxUnusableBytes);
  remove_half_of_entries(0, freed_kind);
  const VolumeStatistics before = get_idle_statistics();
  ASSERT_GT(before.free_bytes, before.total_bytes / 5);
  EXPECT_EQ(before.used_inode_count, entries.size() + 1);

  fill_volume(1, needed_kind);
  ASSERT_TRUE(rename(1, root, entries.begin()->first, root, "durable"));
  entries["durable"] = entries.extract(entries.begin()).mapped();
  restart_after_power_loss(PowerLossMode::kRandom);
  expect_all_entries();
  const VolumeStatistics after = get_idle_statistics();
  EXPECT_LE(after.free_bytes, kMaxUnusableBytes);
  EXPECT_EQ(after.used_inode_count, entries.size() + 1);
  EXPECT_EQ(after.free_inode_count * kSectorBytes, check_crash_image().free_bytes);
}

std::string format_test_name(const testing::TestParamInfo<BlockReuseTest::ParamType>& info) {
  const std::array names{"", "Inodes", "Pages", "Data"};
  return fmt::format("{}To{}", names[static_cast<size_t>(info.param.first)],
                     names[static_cast<size_t>(info.param.second)]);
}

INSTANTIATE_TEST_SUITE_P(Kinds, BlockReuseTest,
                         testing::Values(std::pair(kData, kInodes), std::pair(kData, kPages),
                                         std::pair(kInodes, kData), std::pair(kInodes, kPages),
                                         std::pair(kPages, kData), std::pair(kPages, kInodes)),
                         format_test_name);

TEST_F(BlockConversionTest, StatfsOfAVersion1VolumeIsExact) {
  const VolumeStatistics expected = fragment_version_1_volume();
  const VolumeStatistics actual = get_statistics(1);
  EXPECT_EQ(actual.free_bytes, expected.free_bytes);
  EXPECT_EQ(actual.free_inode_count, expected.free_inode_count);
  EXPECT_EQ(actual.used_inode_count, expected.used_inode_count);
}

TEST_F(BlockConversionTest, DataUsesTheFreeInodeBlocksOfAVersion1Volume) {
  fragment_version_1_volume();
  fill_volume(1, kData);
  EXPECT_LE(get_idle_statistics().free_bytes, kMaxUnusableBytes);
  expect_all_entries();
}

}  // namespace
}  // namespace tandemfs
