#include "fsck/online/scrub.h"

#include <fmt/format.h>

#include <algorithm>

#include "format/region_page.h"
#include "fsck/online/file_scrub.h"
#include "fsck/online/tree_walk.h"
#include "journal/batch_io.h"
#include "journal/journal_area.h"
#include "journal/quarantine.h"

namespace tandemfs {
namespace {

constexpr size_t kInodesPerBatch = 512;
constexpr size_t kFileConcurrency = 16;
// A walk can miss a file that is renamed meanwhile.
constexpr size_t kMaxWalkCount = 3;

class NameVisitor final : public TreeVisitor {
 public:
  NameVisitor(const ScrubState& state, DamagedPaths& damaged_paths)
      : state_(state), damaged_paths_(damaged_paths) {}

  bool visit_name(uint32_t directory_index, const DirectoryEntry& entry) override {
    if (state_.damaged_blocks.contains(entry.inode_address)) {
      paths.emplace(entry.inode_address, get_path(directory_index, entry.name));
    }
    return state_.invalid_inode_addresses.contains(entry.inode_address);
  }
  void visit_inode(uint32_t directory_index, uint64_t address,
                   const InodeFields& /*inode*/) override {
    if (directories[directory_index].address == address &&
        state_.damaged_blocks.contains(address)) {
      paths.emplace(address, get_path(directory_index));
    }
  }
  void report_damage(std::string path, std::string description) override {
    damaged_paths_.emplace(std::move(path), std::move(description));
  }
  bool verifies_removals() const override { return true; }

  std::multimap<uint64_t, std::string> paths;  // Of the damaged files, by inode address.

 private:
  const ScrubState& state_;
  DamagedPaths& damaged_paths_;
};

class Scrub {
 public:
  Scrub(LiveVolume& volume, ScrubState& state)
      : volume_(volume),
        device_(volume.get_device()),
        superblock_(volume.get_superblock()),
        state_(state) {}

  Task<Result<DamagedPaths>> verify_volume() {
    CO_TRY(volume_.write_all_changes_home());
    if (state_.next_address == 0) {
      CO_TRY(co_await verify_slots());
      state_.next_address = superblock_.chunks_offset;
    }
    while (state_.next_address < superblock_.get_volume_bytes()) {
      CO_TRY(co_await verify_region(superblock_.get_chunk_index(state_.next_address) /
                                    kChunksPerRegion));
    }
    CO_TRY(co_await verify_superblock());
    co_return co_await verify_names();
  }

 private:
  // For a page that is valid at all times. `decode` takes its image.
  template <typename Decoder>
  Task<Result<std::invoke_result_t<Decoder, ByteSpan>>> read_fixed_page(
      LockedRange range, std::string_view description, Decoder decode) {
    const auto decode_content = [&](ByteSpan content) {
      const auto image = volume_.find_image(content, range.address);
      return image ? decode(*image) : std::nullopt;
    };
    auto page = decode_content(CO_TRY(co_await device_.read(range.address, range.length)));
    if (!page) {
      page = decode_content(CO_TRY(volume_.read_under_locks({range})).front());
    }
    if (!page) {
      report_structure(description, range.address);
    }
    co_return page;
  }

  // Its node never releases the lock of a slot allocator, but writes each page atomically.
  template <typename PageT>
  Task<Result<std::optional<PageT>>> read_slot_allocator_page(uint64_t address,
                                                              std::string_view description) {
    return read_fixed_page({.address = address, .length = get_page_bytes(PageT::kType)},
                           description, &PageT::decode);
  }

  void report_structure(std::string_view description, uint64_t address) {
    state_.damaged_structures.insert(fmt::format("{} {:#x} is corrupt", description, address));
  }

  Task<Status> verify_superblock() {
    const Result<Superblock> superblock =
        decode_superblock(CO_TRY(co_await device_.read(0, kSectorBytes)), UINT64_MAX);
    if (!superblock) {
      report_structure("superblock", 0);
    } else if (has_quarantine(*superblock)) {
      const auto pages = CO_TRY(co_await read_quarantine(device_, *superblock));
      state_.damaged_structures.insert(describe_quarantine(pages));
    }
    co_return Status();
  }

  Task<Status> verify_slots() {
    std::vector<uint64_t> orphan_page_addresses;
    for (uint32_t slot = 0; slot < superblock_.slot_count; ++slot) {
      if (const auto header = co_await JournalArea(device_, superblock_, slot).read_header();
          !header) {
        CO_TRY(co_await device_.read(0, kSectorBytes));  // The device itself may have failed.
        report_structure("journal header", superblock_.get_journal_header_address(slot));
      }
      CO_TRY(co_await read_slot_allocator_page<FreeQueuePage>(
          superblock_.get_free_queue_address(slot), "free queue"));
      const auto reservation = CO_TRY(co_await read_slot_allocator_page<ReservationPage>(
          superblock_.get_reservation_address(slot), "reservation"));
      for (uint64_t index = 0; reservation && index < reservation->orphan_page_count; ++index) {
        orphan_page_addresses.push_back(superblock_.get_orphan_page_address(slot, index));
      }
    }
    // A reservation page can reach its home before an orphan page that it counts.
    CO_TRY(volume_.write_all_changes_home());
    for (const uint64_t address : orphan_page_addresses) {
      CO_TRY(co_await read_slot_allocator_page<OrphanPage>(address, "orphan page"));
    }
    co_return Status();
  }

  LockedRange get_region_range(uint64_t region) const {
    return make_locked_page(ResourceClass::kRegion, superblock_.get_region_address(region),
                            kSectorBytes);
  }

  static bool is_chunk_used(const std::optional<DecodedRegion>& region, uint64_t chunk) {
    const size_t index = chunk % kChunksPerRegion;
    return region && index < region->page.items.size() &&
           region->page.items[index].kind != ChunkKind::kFree;
  }

  Task<Status> verify_region(uint64_t region_index) {
    const auto decode = [this](ByteSpan image) {
      return decode_region(image, superblock_.chunk_bytes);
    };
    const std::optional<DecodedRegion> region =
        CO_TRY(co_await read_fixed_page(get_region_range(region_index), "region page", decode));
    const uint64_t end_chunk =
        std::min(superblock_.chunk_count, (region_index + 1) * kChunksPerRegion);
    for (uint64_t chunk = superblock_.get_chunk_index(state_.next_address); chunk < end_chunk;
         ++chunk) {
      if (is_chunk_used(region, chunk)) {
        CO_TRY(co_await verify_chunk(chunk));
      }
      state_.next_address = superblock_.get_chunk_address(chunk + 1);
    }
    co_return Status();
  }

  // Returns nullopt if the chunk is free or its header is corrupt.
  Task<Result<std::optional<ChunkMap>>> read_chunk_map(uint64_t chunk) {
    const uint64_t address = superblock_.get_chunk_address(chunk);
    const auto decode = [&](ByteSpan content) -> std::optional<ChunkMap> {
      const auto map = ChunkMap::decode(volume_.find_image(content, address).value_or(ByteSpan()),
                                        superblock_.chunk_bytes);
      return map ? std::optional(*map) : std::nullopt;
    };
    if (auto map = decode(CO_TRY(co_await device_.read(address, kBlockBytes)))) {
      co_return map;
    }
    const LockedRange region = get_region_range(chunk / kChunksPerRegion);
    const auto pages =
        CO_TRY(volume_.read_under_locks({region, {region.lock, address, kBlockBytes}}));
    const auto image = volume_.find_image(pages[0], region.address);
    if (!image || !is_chunk_used(decode_region(*image, superblock_.chunk_bytes), chunk)) {
      co_return std::nullopt;
    }
    auto map = decode(pages[1]);
    if (!map) {
      report_structure("chunk header", address);
    }
    co_return map;
  }

  Task<Status> verify_chunk(uint64_t chunk) {
    const std::optional<ChunkMap> map = CO_TRY(co_await read_chunk_map(chunk));
    if (!map || (map->default_kind != ChunkKind::kInodes && !map->is_mixed())) {
      co_return Status();
    }
    UnitBitmap no_units = map->allocated;
    no_units.clear();
    std::vector<DiskRange> ranges;
    for (const uint64_t address : map->allocated.list_difference(no_units)) {
      if (address >= state_.next_address && map->get_block_kind(address) == ChunkKind::kInodes) {
        ranges.push_back({address, kSectorBytes});
      }
    }
    for (std::span rest = ranges; !rest.empty();) {
      const std::span batch = rest.first(std::min(rest.size(), kInodesPerBatch));
      rest = rest.subspan(batch.size());
      CO_TRY(co_await verify_inodes(batch));
    }
    co_return Status();
  }

  Task<Status> verify_inodes(std::span<const DiskRange> ranges) {
    std::vector<std::pair<uint64_t, InodePage>> inodes;
    const auto visit = [&](size_t index, ByteSpan content) {
      const uint64_t address = ranges[index].address;
      if (auto inode = volume_.decode_page<InodePage>(content, address)) {
        inodes.emplace_back(address, std::move(*inode));
      } else {
        state_.invalid_inode_addresses.insert(address);
      }
    };
    CO_TRY(co_await read_ranges(device_, ranges, visit));
    uint64_t unverified_file_count = 0;
    const auto verify = [&](size_t index) -> Task<Status> {
      const uint64_t address = inodes[index].first;
      uint64_t& next_block = state_.next_blocks[address];
      const FileScrubResult result =
          CO_TRY(co_await scrub_file(volume_, address, inodes[index].second, next_block));
      if (!result.damage.empty()) {
        state_.damaged_blocks[address] = next_block;
      }
      unverified_file_count += result.has_unverified_blocks ? 1 : 0;
      co_return Status();
    };
    CO_TRY(co_await run_concurrently(inodes.size(), kFileConcurrency, verify));
    state_.next_blocks.clear();
    state_.next_address = ranges.back().address + kSectorBytes;
    state_.inode_count += inodes.size();
    state_.unverified_file_count += unverified_file_count;
    co_return Status();
  }

  // Returns an empty string if the file has been removed or overwritten since.
  Task<Result<std::string>> describe_current_damage(uint64_t address, uint64_t next_block) {
    const Bytes content = CO_TRY(co_await device_.read(address, kSectorBytes));
    const auto inode = volume_.decode_page<InodePage>(content, address);
    if (!inode) {
      co_return "";
    }
    const FileScrubResult result =
        CO_TRY(co_await scrub_file(volume_, address, *inode, next_block));
    co_return result.damage.empty()
        ? ""
        : fmt::format("inode {}: {}", address / kSectorBytes, result.damage);
  }

  // An inode that no walk finds is no file: after a restore, a reserved sector can hold a valid
  // one.
  Task<Result<DamagedPaths>> verify_names() {
    const InodeId root{superblock_.root_inode_address / kSectorBytes,
                       static_cast<uint32_t>(superblock_.root_inode_generation), true};
    DamagedPaths damaged_paths;
    std::map<uint64_t, uint64_t> unnamed_files = state_.damaged_blocks;
    for (size_t count = 0; count < kMaxWalkCount && (count == 0 || !unnamed_files.empty());
         ++count) {
      NameVisitor visitor(state_, damaged_paths);
      CO_TRY(co_await walk_tree(volume_, root, visitor));
      for (const auto& [address, block] : std::exchange(unnamed_files, {})) {
        const std::string damage = CO_TRY(co_await describe_current_damage(address, block));
        const auto [first, end] = visitor.paths.equal_range(address);
        if (!damage.empty() && first == end) {
          unnamed_files.emplace(address, block);
        }
        for (auto path = first; !damage.empty() && path != end; ++path) {
          damaged_paths.emplace(path->second, damage);
        }
      }
    }
    co_return damaged_paths;
  }

  LiveVolume& volume_;
  BlockDevice& device_;
  const Superblock& superblock_;
  ScrubState& state_;
};

}  // namespace

Task<Result<DamagedPaths>> scrub_volume(LiveVolume& volume, ScrubState& state) {
  Scrub scrub(volume, state);
  co_return co_await scrub.verify_volume();
}

}  // namespace tandemfs
