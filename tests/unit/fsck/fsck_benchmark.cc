// Times fsck of a volume whose root directory holds FILE_COUNT files of one block each. The
// arguments are the path of a sparse image to create, and FILE_COUNT. File data is not written.

#include <dirent.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <map>

#include "block/image_file.h"
#include "format/directory_page.h"
#include "format/inode_pages.h"
#include "format/region_page.h"
#include "format/space_pages.h"
#include "fsck/fsck.h"
#include "journal/batch_io.h"
#include "journal/mkfs.h"
#include "net/event_loop.h"

namespace tandemfs {
namespace {

constexpr uint64_t kImageBytes = 4096 * kGibibyte;
constexpr size_t kEntriesPerBucket = 50;
constexpr size_t kChildrenPerIndex = 170;

class VolumeBuilder {
 public:
  VolumeBuilder(BlockDevice& device, const Superblock& superblock)
      : device_(device), superblock_(superblock) {}

  Task<> build_volume(uint64_t file_count) {
    std::vector<std::array<char, 32>> names(file_count);
    std::vector<DirectoryEntry> entries(file_count);
    for (uint64_t index = 0; index < file_count; ++index) {
      const uint64_t address = allocate_unit(ChunkKind::kInodes);
      const InodePage inode{{.mode = S_IFREG, .link_count = 1, .size = 1, .block_count = 1},
                            {{0, allocate_unit(ChunkKind::kData), 1}}};
      co_await write_page(address, inode.encode());
      const std::string_view name(names[index].data(),
                                  fmt::format_to(names[index].data(), "{:032}", index));
      entries[index] = {hash_name(superblock_, name), address, DT_REG, name};
    }
    std::ranges::sort(entries, {}, &DirectoryEntry::hash);
    std::vector<DirectoryChild> children = co_await write_level<DirectoryEntry>(entries);
    while (children.size() > kChildrenPerIndex) {
      children = co_await write_level<DirectoryChild>(children);
    }
    DirectoryPage root = make_directory_page(DirectoryRole::kRoot);
    root.items = encode_children(children);
    co_await write_page(superblock_.get_chunk_address(1) + kBlockBytes, root.encode());
    co_await write_allocation_state();
    CHECK(co_await write_ranges(device_, std::move(writes_), kBulkBurstBytes));
    CHECK(co_await device_.flush());
  }

 private:
  struct Chunk {
    ChunkKind kind = ChunkKind::kFree;
    uint64_t allocated_count = 0;
  };

  uint64_t allocate_unit(ChunkKind kind) {
    uint64_t& chunk = current_chunks_[kind];
    if (chunks_[chunk].kind != kind ||
        chunks_[chunk].allocated_count == get_units_per_chunk(kind, superblock_.chunk_bytes)) {
      chunk = chunks_.size();
      chunks_.push_back({kind});
    }
    return superblock_.get_chunk_address(chunk) + kBlockBytes +
           chunks_[chunk].allocated_count++ * get_unit_bytes(kind);
  }

  Task<> write_page(uint64_t address, Bytes image) {
    seal_page(image, address, 2, superblock_.volume_id);
    writes_.push_back(make_page_write(share_bytes(std::move(image))));
    if (writes_.size() == 10000) {
      CHECK(co_await write_ranges(device_, std::exchange(writes_, {}), kBulkBurstBytes));
    }
  }

  DirectoryPage make_directory_page(DirectoryRole role) const {
    return {{.inode_address = superblock_.root_inode_address,
             .inode_generation = static_cast<uint32_t>(superblock_.root_inode_generation),
             .role = role,
             .has_children = role != DirectoryRole::kBucket}};
  }

  static uint64_t get_hash(const DirectoryEntry& entry) { return entry.hash; }
  static uint64_t get_hash(const DirectoryChild& child) { return child.first_hash; }
  static Bytes encode_items(std::span<const DirectoryEntry> items) { return encode_entries(items); }
  static Bytes encode_items(std::span<const DirectoryChild> items) {
    return encode_children(items);
  }

  template <typename Item>
  Task<std::vector<DirectoryChild>> write_level(std::span<const Item> items) {
    constexpr bool kIsIndex = std::is_same_v<Item, DirectoryChild>;
    std::vector<DirectoryChild> children;
    while (!items.empty()) {
      const size_t count = std::min(items.size(), kIsIndex ? kChildrenPerIndex : kEntriesPerBucket);
      auto page = make_directory_page(kIsIndex ? DirectoryRole::kIndex : DirectoryRole::kBucket);
      page.first_hash = children.empty() ? 0 : get_hash(items.front());
      page.items = encode_items(items.first(count));
      items = items.subspan(count);
      page.last_hash = items.empty() ? kMaxNameHash : get_hash(items.front()) - 1;
      children.push_back({page.first_hash, allocate_unit(ChunkKind::kPages), kIsIndex});
      co_await write_page(children.back().address, page.encode());
    }
    co_return children;
  }

  Task<> write_allocation_state() {
    for (uint64_t first = 0; first < chunks_.size(); first += kChunksPerRegion) {
      RegionPage region{{}, std::vector<ChunkSummary>(kChunksPerRegion)};
      for (uint64_t chunk = first; chunk < std::min(first + kChunksPerRegion, chunks_.size());
           ++chunk) {
        const auto [kind, allocated_count] = chunks_[chunk];
        const uint64_t address = superblock_.get_chunk_address(chunk);
        ChunkMap map(address, superblock_.chunk_bytes, kind, 0);
        map.allocated.insert({address + kBlockBytes, static_cast<uint32_t>(allocated_count), kind});
        co_await write_page(address, map.encode());
        replace_chunk_usage(region, chunk - first, {}, map.compute_usage(),
                            superblock_.chunk_bytes);
      }
      co_await write_page(superblock_.get_region_address(first / kChunksPerRegion),
                          region.encode());
    }
  }

  BlockDevice& device_;
  Superblock superblock_;
  std::vector<Chunk> chunks_ = {{ChunkKind::kInodes, 1}, {ChunkKind::kPages, 1}};
  std::map<ChunkKind, uint64_t> current_chunks_;
  std::vector<DiskWrite> writes_;
};

Task<Status> run_benchmark(std::filesystem::path image_path, uint64_t file_count) {
  CO_TRY(create_image_file(image_path, kImageBytes));
  const auto device = CO_TRY(open_image_file(image_path, ImageAccess::kExclusive));
  const Superblock superblock = CO_TRY(co_await format_volume(*device, {}));
  VolumeBuilder builder(*device, superblock);
  co_await builder.build_volume(file_count);

  const Instant start = get_time();
  const FsckReport report = CO_TRY(co_await check_volume(*device));
  const double seconds = std::chrono::duration<double>(get_time() - start).count();
  CHECK(report.errors.empty() && report.file_count == file_count);
  fmt::print("fsck of {} files: {:.2f} s, {:.0f} files/s\n", file_count, seconds,
             static_cast<double>(file_count) / seconds);
  co_return Status();
}

}  // namespace
}  // namespace tandemfs

int main(int argc, char** argv) {
  const uint64_t file_count = argc == 3 ? std::strtoull(argv[2], nullptr, 10) : 0;
  tandemfs::EventLoop loop(tandemfs::generate_cluster_key());
  const tandemfs::Status status =
      file_count > 0 ? loop.run(tandemfs::run_benchmark(argv[1], file_count))
                     : tandemfs::make_error(EINVAL, "expected the arguments IMAGE FILE_COUNT");
  if (!status) {
    std::fprintf(stderr, "%s\n", status.error().to_string().c_str());
  }
  return status ? 0 : 1;
}
