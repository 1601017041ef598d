#include "journal/replay_plan.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/checksum.h"
#include "base/counter.h"
#include "base/planted_bug.h"
#include "format/inode_pages.h"
#include "format/page_address.h"
#include "journal/batch_io.h"
#include "journal/quarantine.h"
#include "journal/recorded_names.h"
#include "journal/superblock_io.h"

namespace tandemfs {
namespace {

Counter converted_chunk_count("replay.images_in_converted_chunks");
Counter converted_block_count("replay.images_in_converted_blocks");
Counter stale_epoch_count("replay.blocks_of_stale_epochs");
Counter intact_block_count("replay.blocks_found_at_home");
Counter invalid_page_count("replay.invalid_pages_replaced");
Counter torn_page_count("replay.invalid_pages_rebuilt_from_deltas");

}  // namespace

void ReplayPlan::collect_writes(const RecordBody& body, std::span<const uint64_t> addresses,
                                SelectedWrites& writes) const {
  for (const RecordBlock& block : body.blocks) {
    if (std::ranges::binary_search(addresses, block.address)) {
      writes.blocks.push_back(
          {block.address, kBlockBytes, share_bytes({block.content.begin(), block.content.end()})});
    }
  }
  for (const ByteSpan image : body.images) {
    const uint64_t address = get_page_header(image).address;
    if (std::ranges::binary_search(addresses, address)) {
      writes.pages.push_back(make_page_write(pages_.at(address).rebuilt.bytes));
    }
  }
}

Status ReplayPlan::add_record(RecordId record, const RecordBody& body) {
  boost::unordered_flat_map<uint64_t, uint64_t> inode_versions;
  for (const ByteSpan image : body.images) {
    const PageHeader header = get_page_header(image);
    PageState& page = pages_[header.address];
    page.history.add_change(record, image);
    if (header.version > page.journal.version) {
      page.journal = summarize_image(image);  // No inode has a delta.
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
  // Likewise, a concurrent replay quarantines a page before it invalidates it.
  if (!tolerates_damage_) {
    const Superblock superblock = CO_TRY(co_await read_superblock(device));
    const auto quarantine = CO_TRY(co_await read_quarantine(device, superblock));
    for (const QuarantinedPage& quarantined : quarantine) {
      if (const auto page = pages_.find(quarantined.address); page != pages_.end()) {
        uint64_t& version = page->second.quarantined_version;
        version = std::max(version, quarantined.version);
      }
    }
  }

  Selection selection;
  std::set<uint64_t> corrupt_header_addresses;
  for (auto& [address, page] : pages_) {
    if (!tolerates_damage_ && get_required_chunk_kind(page.journal.type) &&
        !layouts_.contains(get_header_address(address))) {
      corrupt_header_addresses.insert(get_header_address(address));
    }
    page.is_unreplayable = is_unreplayable(address, page);
    if (!page.is_unreplayable && page.rebuilt.bytes && is_page_needed(address, page)) {
      invalid_page_count.add(page.disk.version == 0 ? 1 : 0);
      selection[page.rebuilt.record].push_back(address);
    }
  }
  for (const uint64_t address : corrupt_header_addresses) {
    spdlog::error("corrupt chunk header at offset {0} ({0:#x}); run tandemfs fsck", address);
  }
  // After a loss of writes, no inode proves that its blocks are at home, although most are.
  CO_TRY(co_await select_blocks(device, &ReplayPlan::is_block_needed, !is_live_, selection));
  for (auto& [record, addresses] : selection) {
    std::ranges::sort(addresses);
  }
  co_return selection;
}

Task<Result<ReplayPlan::Selection>> ReplayPlan::select_unreplayable_blocks(
    BlockDevice& device) const {
  Selection selection;
  CO_TRY(co_await select_blocks(device, &ReplayPlan::is_block_unreplayable, true, selection));
  co_return selection;
}

Task<Result<std::vector<QuarantinedPage>>> ReplayPlan::collect_unreplayable_pages(
    BlockDevice& device, std::span<const DiskWrite> blocks) const {
  std::map<uint64_t, BlockDescriptor> descriptors;
  for (const BlockState& block : blocks_) {
    if (is_block_unreplayable(block)) {
      descriptors[block.address] = block;
    }
  }
  std::map<uint64_t, std::vector<QuarantinedBlock>> blocks_by_inode;
  for (const DiskWrite& block : blocks) {
    const BlockDescriptor& descriptor = descriptors.at(block.address);
    blocks_by_inode[descriptor.inode_address].push_back(
        {descriptor, {block.content->begin(), block.content->end()}});
  }
  const std::map<uint64_t, Bytes> disk_pages = CO_TRY(co_await read_quarantine_sources(device));
  std::multimap<uint64_t, uint64_t> directory_pages;  // By the address of their directory.
  for (const auto& [address, disk_page] : disk_pages) {
    if (const PageState& page = pages_.at(address); page.journal.type == PageType::kDirectory) {
      directory_pages.emplace(infer_directory_fields(page.history, disk_page).inode_address,
                              address);
    }
  }
  std::vector<QuarantinedPage> pages;
  for (const auto& [address, disk_page] : disk_pages) {
    const PageState& state = pages_.at(address);
    if (!state.is_unreplayable) {
      continue;
    }
    QuarantinedPage page{{address, state.journal.version},
                         summarize_changes(address, disk_page),
                         std::move(blocks_by_inode[address])};
    if (state.journal.type == PageType::kDirectory && !state.rebuilt.bytes) {
      const DirectoryFields fields = infer_directory_fields(state.history, disk_page);
      page.directory_address = fields.inode_address;
      page.directory_generation = fields.inode_generation;
      const auto [first, end] = directory_pages.equal_range(fields.inode_address);
      for (const auto& [directory_address, source] : std::ranges::subrange(first, end)) {
        // The page's own hash range may be corrupt.
        const DirectoryFields owner{fields.inode_address, fields.inode_generation};
        collect_recorded_names(superblock_, source == address ? owner : fields,
                               pages_.at(source).history, disk_pages.at(source), page.names);
      }
      sort_recorded_names(page.names);
    }
    pages.push_back(std::move(page));
  }
  co_return pages;
}

Task<Result<std::map<uint64_t, Bytes>>> ReplayPlan::read_quarantine_sources(
    BlockDevice& device) const {
  const bool needs_names = std::ranges::any_of(pages_, [](const auto& entry) {
    const PageState& page = entry.second;
    return page.is_unreplayable && page.journal.type == PageType::kDirectory && !page.rebuilt.bytes;
  });
  std::vector<DiskRange> ranges;
  for (const auto& [address, page] : pages_) {
    if (page.is_unreplayable || (needs_names && page.journal.type == PageType::kDirectory)) {
      ranges.push_back({address, get_page_bytes(page.journal.type)});
    }
  }
  std::ranges::sort(ranges, {}, &DiskRange::address);
  std::map<uint64_t, Bytes> disk_pages;
  CO_TRY(co_await read_ranges(device, ranges, [&](size_t index, ByteSpan content) {
    disk_pages[ranges[index].address].assign(content.begin(), content.end());
  }));
  co_return disk_pages;
}

std::vector<Bytes> ReplayPlan::summarize_changes(uint64_t address, ByteSpan disk_page) const {
  const PageState& page = pages_.at(address);
  if (page.rebuilt.bytes) {
    return {Bytes(page.rebuilt.bytes->begin(), page.rebuilt.bytes->end())};
  }
  const ByteSpan disk_image =
      extract_image(disk_page, address, superblock_.volume_id).value_or(ByteSpan());
  const PageHistory::Change salvaged =
      page.history.salvage_image(disk_image, superblock_.volume_id);
  std::vector<Bytes> changes;
  if (const ByteSpan image = salvaged.bytes ? ByteSpan(*salvaged.bytes) : disk_image;
      !image.empty()) {
    changes.emplace_back(image.begin(), image.end());
  }
  changes.push_back(page.history.merge_last_deltas(superblock_.volume_id));
  return changes;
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
    if (page.rebuilt.bytes) {
      add_if_excluded(page.rebuilt.record, address, address);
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
      selection[page.history.find_first_change_after(page.disk.version).record].push_back(address);
    }
  }
  CO_TRY(co_await select_blocks(device, &ReplayPlan::has_current_epoch, !is_live_, selection));
  co_return selection;
}

Task<Status> ReplayPlan::select_blocks(BlockDevice& device,
                                       bool (ReplayPlan::*is_candidate)(const BlockState&) const,
                                       bool compares_content, Selection& selection) const {
  std::map<uint64_t, const BlockState*> last_blocks;
  for (const BlockState& block : blocks_) {
    if ((this->*is_candidate)(block)) {
      last_blocks[block.address] = &block;
    }
  }
  if (compares_content) {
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
    compare_with_disk(addresses[index], page);
  });
}

void ReplayPlan::compare_with_disk(uint64_t address, ByteSpan disk_page) {
  PageState& page = pages_.at(address);
  const auto disk_image = extract_image(disk_page, address, superblock_.volume_id);
  if (disk_image) {
    page.disk = summarize_image(*disk_image);
  }
  if (page.journal.version > page.disk.version ||
      is_bug_planted(PlantedBug::kReplayIgnoresVersion)) {
    page.rebuilt = page.history.rebuild_last_image(disk_page, superblock_.volume_id);
    if (!page.rebuilt.bytes && tolerates_damage_ && page.journal.type != PageType::kDirectory) {
      page.rebuilt =
          page.history.salvage_image(disk_image.value_or(ByteSpan()), superblock_.volume_id);
    }
  }
  if (page.rebuilt.bytes) {
    torn_page_count.add(!disk_image && is_delta(*page.history.get_last_change().bytes) ? 1 : 0);
    page.journal = summarize_image(*page.rebuilt.bytes);
    record_layout(*page.rebuilt.bytes);
  } else if (disk_image) {
    record_layout(*disk_image);
  }
}

// An invalid page on the disk may be file data. While other nodes run, a valid and older one proves
// that the image never went home, so its unit has not been freed. After a loss of writes, a free's
// tombstone is either in a journal or durably at home, so any other final image proves the same. A
// tombstone could replace a sector of what a later user has stored.
bool ReplayPlan::needs_chunk_header(const PageState& page) const {
  const bool is_tombstone =
      page.journal.type == PageType::kFreedInode || page.journal.type == PageType::kFreedPage;
  return page.disk.version == 0 ||
         (!is_live_ && is_tombstone && page.journal.version > page.disk.version);
}

bool ReplayPlan::is_in_current_use(uint64_t address, const PageState& page) const {
  const ImageSummary& image = page.get_final();
  const auto kind = get_required_chunk_kind(image.type);
  if (!kind) {
    return true;
  }
  const auto found = layouts_.find(get_header_address(address));
  if (found == layouts_.end()) {
    return !tolerates_damage_ && !needs_chunk_header(page);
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

bool ReplayPlan::is_unreplayable(uint64_t address, const PageState& page) const {
  const bool is_incomplete = page.journal.version > page.disk.version && !page.rebuilt.bytes;
  const bool lacks_header =
      get_required_chunk_kind(page.journal.type) && !layouts_.contains(get_header_address(address));
  if (tolerates_damage_) {
    return is_incomplete && page.journal.type == PageType::kDirectory &&
           (lacks_header || is_in_current_use(address, page));
  }
  // An image that is older than the quarantined one would make the page readable again.
  return (lacks_header && needs_chunk_header(page)) ||
         ((is_incomplete || page.journal.version <= page.quarantined_version) &&
          is_page_needed(address, page));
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
  return !inode.is_unreplayable && has_current_epoch(block) &&
         is_in_current_use(block.inode_address, inode);
}

bool ReplayPlan::is_block_unreplayable(const BlockState& block) const {
  return pages_.at(block.inode_address).is_unreplayable && has_current_epoch(block);
}

bool ReplayPlan::has_current_epoch(const BlockState& block) const {
  const ImageSummary& inode = pages_.at(block.inode_address).get_final();
  const bool is_current = inode.type == PageType::kInode && inode.data_epoch == block.data_epoch;
  stale_epoch_count.add(is_current ? 0 : 1);
  return is_current;
}

}  // namespace tandemfs
