#pragma once

#include <algorithm>

#include "counters.h"
#include "format/directory_page.h"
#include "format/inode_pages.h"
#include "format/space_pages.h"
#include "journal/journal.h"
#include "journal/mkfs.h"
#include "journal/quarantine.h"
#include "journal/replay.h"
#include "simulator/simulated_disk.h"

namespace tandemfs {

inline constexpr FormatOptions kSmallFormat{
    .slot_count = 3, .journal_bytes = 128 * kKibibyte, .chunk_bytes = 64 * kKibibyte};

// A formatted volume on a simulated disk, and builders of recognizable pages and blocks.
struct TestVolume {
  // mkfs gives the first two chunks their kinds.
  static constexpr uint64_t kInodeChunk = 0;
  static constexpr uint64_t kPageChunk = 1;
  static constexpr uint64_t kDataChunk = 2;

  explicit TestVolume(uint64_t seed = 1, FormatOptions options = kSmallFormat,
                      uint64_t size = 4 * kMebibyte)
      : simulator(seed),
        disk(simulator, size),
        superblock(simulator.run(format_volume(disk, options)).value()) {}
  ~TestVolume() { simulator.kill_all_processes(); }

  uint64_t get_unit_address(uint64_t chunk, ChunkKind kind, uint64_t unit) const {
    return superblock.get_chunk_address(chunk) + kBlockBytes + unit * get_unit_bytes(kind);
  }
  // These skip the root directory's units.
  uint64_t get_inode_address(uint64_t index) const {
    return get_unit_address(kInodeChunk, ChunkKind::kInodes, index + 1);
  }
  uint64_t get_page_address(uint64_t index) const {
    return get_unit_address(kPageChunk, ChunkKind::kPages, index + 1);
  }
  uint64_t get_block_address(uint64_t index) const {
    return get_unit_address(kDataChunk, ChunkKind::kData, index);
  }

  // The owner of the update is the page's address.
  PageUpdate seal_update(uint64_t address, uint64_t version, Bytes image) const {
    seal_page(image, address, version, superblock.volume_id);
    return {address, share_bytes(std::move(image))};
  }
  // Spans several sectors, so it can tear.
  PageUpdate make_page(uint64_t address, uint64_t version) const {
    DirectoryPage page;
    page.items.assign(1500 + version % 2000, static_cast<uint8_t>(version));
    return seal_update(address, version, page.encode());
  }
  // The successor of `base`, in which a few ranges and possibly the length differ.
  PageUpdate change_page(const SharedBytes& base, uint64_t version) const {
    Random random(version);
    DirectoryPage page = DirectoryPage::decode(*base).value();
    if (random.draw_chance(0.5)) {
      page.items.resize(random.draw_between(1, DirectoryPage::kCapacity), version);
    }
    for (uint64_t count = random.draw_below(3); count > 0; --count) {
      page.items[random.draw_below(page.items.size())] = random.draw_below(3);
    }
    PageUpdate update = seal_update(get_page_header(*base).address, version, page.encode());
    update.base = base;
    return update;
  }
  PageUpdate make_inode(uint64_t address, uint64_t version, uint64_t data_epoch) const {
    InodePage inode;
    inode.data_epoch = data_epoch;
    return seal_update(address, version, inode.encode());
  }
  static Bytes make_block(uint64_t pattern) {
    std::array<uint64_t, kBlockBytes / sizeof(pattern)> words{};
    words.fill(pattern);
    const ByteSpan bytes = get_struct_bytes(words);
    return {bytes.begin(), bytes.end()};
  }
  static DataUpdate make_data(uint64_t inode_address, uint64_t data_epoch, uint64_t address,
                              uint64_t pattern) {
    return {inode_address, inode_address, data_epoch, address, share_bytes(make_block(pattern))};
  }

  bool is_at_home(const PageUpdate& update) const {
    const Bytes page = pad_image(*update.image);
    return disk.read_immediately(get_page_header(*update.image).address, page.size()) == page;
  }
  bool has_block(uint64_t address, uint64_t pattern) const {
    return disk.read_immediately(address, kBlockBytes) == make_block(pattern);
  }
  bool is_readable(const PageUpdate& update) const {
    const PageHeader header = get_page_header(*update.image);
    const Bytes page = disk.read_immediately(header.address, get_page_bytes(header.type));
    return extract_image(page, header.address, superblock.volume_id).has_value();
  }
  std::vector<QuarantinedPage> read_quarantined_pages() {
    const Superblock current = simulator.run(read_superblock(disk)).value();
    return simulator.run(read_quarantine(disk, current)).value();
  }
  void store_page(const PageUpdate& update) {
    disk.write_immediately(get_page_header(*update.image).address, pad_image(*update.image));
  }
  void flip_bit(uint64_t address) {
    Bytes byte = disk.read_immediately(address, 1);
    byte[0] ^= 1;
    disk.write_immediately(address, byte);
  }

  std::unique_ptr<Journal> open_journal(uint32_t slot, Journal::Options options = {}) {
    return simulator.run(Journal::open(disk, superblock, slot, std::move(options))).value();
  }
  void commit(Journal& journal, const std::vector<PageUpdate>& pages,
              const std::vector<DataUpdate>& data = {}) {
    simulator.run(journal.wait_until_durable(journal.append(pages, data)));
  }
  Status replay(std::optional<uint32_t> slot) { return simulator.run(replay_journals(disk, slot)); }
  Result<SlotOutcome> read_outcome(uint32_t slot) {
    return simulator.run(Journal::read_outcome(disk, superblock, slot));
  }

  Simulator simulator;
  SimulatedDisk disk;
  Superblock superblock;
};

}  // namespace tandemfs
