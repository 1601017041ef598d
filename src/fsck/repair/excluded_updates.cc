#include "fsck/repair/excluded_updates.h"

#include "format/inode_pages.h"
#include "format/page_address.h"
#include "fsck/repair/space_rebuilder.h"

namespace tandemfs {
namespace {

// The newest use of some blocks.
class BlockUses {
 public:
  void track_block(uint64_t address) { uses_.try_emplace(round_down(address, kBlockBytes)); }

  void add_live_page(ByteSpan image) {
    const PageHeader header = get_page_header(image);
    add_use({header.address, 1, *get_required_chunk_kind(header.type)}, header.version);
    ExtentList extents;
    if (auto inode = InodePage::decode(image); inode && inode->extent_depth == 0) {
      extents = std::move(inode->items);
    } else if (auto node = ExtentNodePage::decode(image); node && node->depth == 0) {
      extents = std::move(node->items);
    }
    for (const Extent& extent : extents) {
      add_use({extent.address, extent.block_count, ChunkKind::kData}, header.version);
    }
  }

  bool is_current(const ExcludedUpdate& update) const {
    return get_use(update.page.address).second == get_required_chunk_kind(update.page.type) &&
           (update.address == update.page.address ||
            get_use(update.address).first <= update.page.version);
  }

 private:
  using Use = std::pair<uint64_t, ChunkKind>;  // The version and the kind.

  const Use& get_use(uint64_t address) const { return uses_.at(round_down(address, kBlockBytes)); }

  void add_use(const Run& run, uint64_t version) {
    for (auto use = uses_.lower_bound(round_down(run.address, kBlockBytes));
         use != uses_.end() && use->first < run.get_end(); ++use) {
      use->second = std::max(use->second, {version, run.kind});
    }
  }

  std::map<uint64_t, Use> uses_;
};

}  // namespace

Task<Result<ReplayPlan::Selection>> select_current_updates(BlockDevice& device,
                                                           const RepairContext& context,
                                                           std::vector<ExcludedUpdate> updates,
                                                           std::span<const DiskWrite> images) {
  std::map<uint64_t, RecordId> records;  // By address.
  std::set<uint64_t> chunks;
  for (const ExcludedUpdate& update : updates) {
    chunks.insert(context.superblock.get_chunk_index(update.page.address));
    // It replaces an older image, and no file data. This is the only rule for a tombstone.
    if (update.address == update.page.address && update.has_home_image) {
      records[update.address] = update.record;
    }
  }
  OverlayDevice overlay(device);
  RepairContext scan_context{overlay, context.superblock, context.options, context.history};
  SpaceRebuilder space(scan_context);
  CO_TRY(co_await space.load(chunks));
  std::erase_if(updates, [&](const auto& update) { return !space.may_be_live(update.page); });

  BlockUses uses;
  for (const ExcludedUpdate& update : updates) {
    uses.track_block(update.address);
    uses.track_block(update.page.address);
  }
  for (const DiskWrite& image : images) {
    if (space.may_be_live(get_page_header(*image.content))) {
      uses.add_live_page(*image.content);
    }
  }
  const auto add_page = [&](uint64_t, ByteSpan, std::optional<ByteSpan> image) -> Task<Status> {
    if (image) {
      uses.add_live_page(*image);
    }
    co_return Status();
  };
  if (!updates.empty()) {
    CO_TRY(co_await space.scan_units(ChunkKind::kInodes, "verifying journaled inodes", add_page));
    CO_TRY(co_await space.scan_units(ChunkKind::kPages, "verifying journaled pages", add_page));
  }

  for (const ExcludedUpdate& update : updates) {
    if (uses.is_current(update)) {
      records[update.address] = update.record;
    }
  }
  ReplayPlan::Selection selection;
  for (const auto& [address, record] : records) {
    selection[record].push_back(address);
  }
  co_return selection;
}

}  // namespace tandemfs
