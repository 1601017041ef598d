#include "journal/replay_plan.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/checksum.h"
#include "base/counter.h"
#include "base/planted_bug.h"
#include "format/inode_pages.h"
#include "format/page_address.h"
#include "journal/batch_io.h"

namespace tandemfs {
namespace {

Counter converted_chunk_count("replay.images_in_converted_chunks");
Counter converted_block_count("replay.images_in_converted_blocks");
Counter stale_epoch_count("replay.blocks_of_stale_epochs");
Counter intact_block_count("replay.blocks_found_at_home");
Counter invalid_page_count("replay.invalid_pages_replaced");

}  // namespace

void SelectedWrites::add_record(const RecordBody& body, std::span<const uint64_t> addresses) {
  const auto copy_bytes = [](ByteSpan bytes) {
    return share_bytes(Bytes(bytes.begin(), bytes.end()));
  };
  for (const RecordBlock& block : body.blocks) {
    if (std::ranges::binary_search(addresses, block.address)) {
      blocks.push_back({block.address, kBlockBytes, copy_bytes(block.content)});
    }
  }
  for (const ByteSpan image : body.images) {
    if (std::ranges::binary_search(addresses, get_page_header(image).address)) {
      pages.push_back(make_page_write(copy_bytes(image)));
    }
  }
}

Status ReplayPlan::add_record(RecordId record, const RecordBody& body) {
  boost::unordered_flat_map<uint64_t, uint64_t> inode_versions;
  for (const ByteSpan image : body.images) {
    const PageHeader header = get_page_header(image);
    PageState& page = pages_[header.address];
    if (header.version > page.journal.version) {
      page = {.journal = summarize_image(image), .record = record};
      record_layout(image);
    }
    if (!body.blocks.empty() && get_required_chunk_kind(header.type) == ChunkKind::kInodes) {
      inode_versions[header.address] = header.version;
    }
  }
  for (const RecordBlock& block : body.blocks) {
    const auto version = inode_versions.find(block.inode_address);
    if (version == inode_versions.end()) {
      return make_error(
          EIO, fmt::format("record {} in the journal of slot {} has data without its inode {:#x}",
                           record.sequence, record.slot, block.inode_address));
    }
    blocks_.push_back(
        {block, version->second, record, compute_checksum(block.content, superblock_.volume_id)});
  }
  return {};
}

Task<Result<ReplayPlan::Selection>> ReplayPlan::select_writes(BlockDevice& device) {
  std::vector<uint64_t> page_addresses;
  std::vector<uint64_t> header_addresses;
  for (const auto& [address, page] : pages_) {
    const bool is_header = page.journal.type == PageType::kChunkHeader;
    (is_header ? header_addresses : page_addresses).push_back(address);
    if (get_required_chunk_kind(page.journal.type)) {
      header_addresses.push_back(get_header_address(address));
    }
  }
  // Pages first: if another node has reused a page's address for data, then the header that
  // records the conversion was at home before, and the later read sees it.
  CO_TRY(co_await read_disk_pages(device, std::move(page_addresses)));
  CO_TRY(co_await read_disk_pages(device, std::move(header_addresses)));

  Selection selection;
  for (const auto& [address, page] : pages_) {
    if (!tolerates_corrupt_headers_ && get_required_chunk_kind(page.journal.type) &&
        !layouts_.contains(get_header_address(address))) {
      co_return make_error(
          EIO, fmt::format("the chunk header at {:#x} is corrupt, and a journal holds pages of "
                           "that chunk",
                           get_header_address(address)));
    }
    if (is_page_needed(address, page)) {
      invalid_page_count.add(page.disk.version == 0 ? 1 : 0);
      selection[page.record].push_back(address);
    }
  }
  CO_TRY(co_await select_blocks(device, &ReplayPlan::is_block_needed, selection));
  for (auto& [record, addresses] : selection) {
    std::ranges::sort(addresses);
  }
  co_return selection;
}

std::vector<ExcludedUpdate> ReplayPlan::list_excluded_updates() const {
  std::vector<ExcludedUpdate> updates;
  const auto add_if_excluded = [&](RecordId record, uint64_t address, uint64_t page_address) {
    const PageState& page = pages_.at(page_address);
    if (!is_in_current_use(page_address, page)) {
      const ImageSummary& image = page.get_final();
      const PageHeader header{
          .address = page_address, .version = image.version, .type = image.type};
      updates.push_back({record, address, header, page.disk.version != 0});
    }
  };
  for (const auto& [address, page] : pages_) {
    if (page.journal.version > page.disk.version) {
      add_if_excluded(page.record, address, address);
    }
  }
  for (const BlockState& block : blocks_) {
    if (has_current_epoch(block)) {
      add_if_excluded(block.record, block.address, block.inode_address);
    }
  }
  return updates;
}

Task<Result<ReplayPlan::Selection>> ReplayPlan::select_missing_updates(BlockDevice& device) {
  std::vector<uint64_t> addresses;
  addresses.reserve(pages_.size());
  for (const auto& [address, page] : pages_) {
    addresses.push_back(address);
  }
  CO_TRY(co_await read_disk_pages(device, std::move(addresses)));
  Selection selection;
  for (const auto& [address, page] : pages_) {
    if (page.journal.version > page.disk.version) {
      selection[page.record].push_back(address);
    }
  }
  CO_TRY(co_await select_blocks(device, &ReplayPlan::has_current_epoch, selection));
  co_return selection;
}

Task<Status> ReplayPlan::select_blocks(BlockDevice& device,
                                       bool (ReplayPlan::*is_candidate)(const BlockState&) const,
                                       Selection& selection) const {
  std::map<uint64_t, const BlockState*> last_blocks;
  for (const BlockState& block : blocks_) {
    if ((this->*is_candidate)(block)) {
      last_blocks[block.address] = &block;
    }
  }
  // After a loss of writes, no inode proves that its blocks are at home, although most are.
  if (!is_live_) {
    std::vector<DiskRange> ranges;
    ranges.reserve(last_blocks.size());
    for (const auto& [address, block] : last_blocks) {
      ranges.push_back({address, kBlockBytes});
    }
    CO_TRY(co_await read_ranges(device, ranges, [&](size_t index, ByteSpan content) {
      const auto block = last_blocks.find(ranges[index].address);
      if (compute_checksum(content, superblock_.volume_id) == block->second->content_checksum) {
        intact_block_count.add();
        last_blocks.erase(block);
      }
    }));
  }
  for (const auto& [address, block] : last_blocks) {
    selection[block->record].push_back(address);
  }
  co_return Status();
}

ReplayPlan::ImageSummary ReplayPlan::summarize_image(ByteSpan image) {
  ByteReader reader(image);
  const PageHeader header = *reader.read_struct<PageHeader>();
  ImageSummary summary{.version = header.version, .type = header.type};
  if (header.type == PageType::kInode) {
    summary.data_epoch = reader.read_struct<InodeFields>().value_or(InodeFields()).data_epoch;
  }
  return summary;
}

void ReplayPlan::record_layout(ByteSpan image) {
  const PageHeader header = get_page_header(image);
  if (header.type != PageType::kChunkHeader) {
    return;
  }
  if (Result<ChunkLayout> layout = ChunkLayout::decode(image, superblock_.chunk_bytes)) {
    layouts_[header.address] = std::move(*layout);
  } else {
    layouts_.erase(header.address);
  }
}

uint64_t ReplayPlan::get_header_address(uint64_t unit_address) const {
  return superblock_.get_chunk_address(superblock_.get_chunk_index(unit_address));
}

Task<Status> ReplayPlan::read_disk_pages(BlockDevice& device, std::vector<uint64_t> addresses) {
  std::ranges::sort(addresses);
  addresses.erase(std::ranges::unique(addresses).begin(), addresses.end());
  std::vector<DiskRange> ranges;
  ranges.reserve(addresses.size());
  for (const uint64_t address : addresses) {
    // This adds an entry for a chunk header that no journal holds.
    const ImageSummary& image = pages_[address].journal;
    ranges.push_back(
        {address, get_page_bytes(image.version == 0 ? PageType::kChunkHeader : image.type)});
  }
  co_return co_await read_ranges(device, ranges, [&](size_t index, ByteSpan page) {
    if (const auto image = extract_image(page, addresses[index], superblock_.volume_id)) {
      PageState& state = pages_.at(addresses[index]);
      state.disk = summarize_image(*image);
      if (state.disk.version > state.journal.version) {
        record_layout(*image);
      }
    }
  });
}

bool ReplayPlan::is_in_current_use(uint64_t address, const PageState& page) const {
  const ImageSummary& image = page.get_final();
  const auto kind = get_required_chunk_kind(image.type);
  if (!kind) {
    return true;
  }
  const auto found = layouts_.find(get_header_address(address));
  if (found == layouts_.end()) {
    return false;
  }
  const ChunkLayout& layout = found->second;
  const bool is_above_floor = image.version > layout.version_floor;
  if (!layout.is_converted(address) || is_bug_planted(PlantedBug::kReplayIgnoresConversion)) {
    const bool is_current = layout.default_kind == kind && is_above_floor;
    converted_chunk_count.add(is_current ? 0 : 1);
    return is_current;
  }
  // A converted block holds valid pages from the moment that its tombstones are at home. While
  // other nodes run, an invalid one was therefore read before that, and may have a new user by now.
  // The exception is the tombstones of the chunk's latest conversion, if the failed node made it.
  const bool was_read_before_conversion =
      is_live_ && page.disk.version == 0 && image.version <= layout.conversion_floor;
  const bool is_current =
      layout.get_block_kind(address) == kind && is_above_floor && !was_read_before_conversion;
  converted_block_count.add(is_current ? 0 : 1);
  return is_current;
}

bool ReplayPlan::is_page_needed(uint64_t address, const PageState& page) const {
  const uint64_t disk_version =
      is_bug_planted(PlantedBug::kReplayIgnoresVersion) ? 0 : page.disk.version;
  return page.journal.version > disk_version && is_in_current_use(address, page);
}

bool ReplayPlan::is_block_needed(const BlockState& block) const {
  const PageState& inode = pages_.at(block.inode_address);
  // The block went home before this inode did, and another node may have changed the file since.
  if (is_live_ && inode.disk.version >= block.inode_version) {
    return false;
  }
  return has_current_epoch(block) && is_in_current_use(block.inode_address, inode);
}

bool ReplayPlan::has_current_epoch(const BlockState& block) const {
  const ImageSummary& inode = pages_.at(block.inode_address).get_final();
  const bool is_current = inode.type == PageType::kInode && inode.data_epoch == block.data_epoch;
  stale_epoch_count.add(is_current ? 0 : 1);
  return is_current;
}

}  // namespace tandemfs
