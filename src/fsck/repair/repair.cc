// A repair is computed in memory, verified by the ordinary check, and then written atomically
// through a redo log. The passes therefore never see a half-repaired volume, and the order of their
// writes does not matter. journal/repair.md has the reasons.
//
// kFeatureRepairPending is set in the superblock before the first write that could leave the
// volume inconsistent, and cleared after the last. No node or lock server accepts such a volume.

#include "fsck/repair/repair.h"

#include "fsck/repair/journal_salvage.h"
#include "fsck/repair/name_repair.h"
#include "fsck/repair/redo_log.h"
#include "fsck/repair/superblock_repair.h"
#include "journal/replay.h"

namespace tandemfs {
namespace {

Task<Status> rebuild_metadata(RepairContext& context, const FsckReport& report) {
  context.superblock.format_version = kFormatVersion;
  SpaceRebuilder space(context);
  CO_TRY(co_await space.load(report.inconsistent_chunks));
  PageIndex pages;
  CO_TRY(co_await pages.load(space));
  InodeRepairer inodes(context, space, pages);
  CO_TRY(co_await inodes.claim_inodes());
  DirectoryTrees trees(context, space, pages);
  CO_TRY(co_await trees.claim_trees(inodes.get_directories()));

  // Everything that is kept has an owner now, so the remaining passes may allocate.
  CO_TRY(co_await inodes.rewrite_damaged_inodes());
  const std::vector<Orphan> orphans =
      CO_TRY(co_await repair_names(context, inodes, trees, space.get_orphan_capacity()));
  pages.free_unclaimed_pages(space);
  co_return co_await space.store(orphans);
}

Task<Status> replay_in_memory(BlockDevice& device) {
  OverlayDevice overlay(device);
  co_return co_await replay_journals(overlay, std::nullopt);
}

Task<Status> write_superblock(BlockDevice& device, Superblock superblock, bool is_pending) {
  superblock.required_features |= is_pending ? kFeatureRepairPending : 0;
  const Bytes sector = encode_superblock(superblock);
  co_return co_await device.write(0, sector, Durability::kDurable);
}

// A log that an earlier repair has left must not become valid again.
Task<Status> mark_repair_pending(BlockDevice& device, const Superblock& superblock) {
  CO_TRY(co_await erase_redo_log(device));
  co_return co_await write_superblock(device, superblock, true);
}

}  // namespace

Task<Result<RepairReport>> repair_volume(BlockDevice& device, RepairOptions options) {
  const LoadedSuperblock loaded = CO_TRY(co_await load_superblock(device, options));
  OverlayDevice overlay(device);
  RepairContext context{overlay, loaded.superblock, options};
  const Superblock& superblock = context.superblock;
  bool is_pending = true;
  if (loaded.state == SuperblockState::kRepairPending) {
    context.report_change("resuming an interrupted repair");
    CO_TRY(co_await apply_redo_log(device, superblock, options.on_progress));
  } else if (loaded.state == SuperblockState::kRestored) {
    context.report_change("restored the superblock from a copy");
    CO_TRY(co_await mark_repair_pending(device, superblock));
  } else if (const Status status = co_await replay_in_memory(device); !status) {
    context.report_change("replay fails: {}", status.error().to_string());
    CO_TRY(co_await mark_repair_pending(device, superblock));
  } else {
    is_pending = false;
  }
  // Also if replay would succeed: it would believe a wrong chunk header.
  CO_TRY(co_await salvage_journals(device, context));

  overlay.store_sectors(0, encode_superblock(superblock));
  FsckReport report = CO_TRY(co_await check_volume(overlay, options.on_progress));
  if (report.error_count > 0) {
    context.report_change("found {} inconsistencies, the first: {}", report.error_count,
                          report.errors.front());
    CO_TRY(co_await rebuild_metadata(context, report));
    overlay.store_sectors(0, encode_superblock(superblock));  // It may have gained features.
    report = CO_TRY(co_await check_volume(overlay, options.on_progress));
    if (report.error_count > 0) {
      co_return RepairReport{.check = std::move(report)};
    }
    CO_TRY(co_await overlay.drop_unchanged_sectors());
    CO_TRY(check_redo_log_capacity(superblock, overlay.get_sectors()));
    CO_TRY(co_await mark_repair_pending(device, superblock));
    is_pending = true;
    CO_TRY(co_await write_redo_log(device, superblock, overlay.get_sectors()));
    const bool is_applied =
        CO_TRY(co_await apply_redo_log(device, superblock, options.on_progress));
    if (!is_applied) {
      co_return make_error(EIO, "the redo log of the repair differs from what was written");
    }
  }
  CO_TRY(co_await refresh_superblock_copies(device, superblock));
  if (is_pending) {
    CO_TRY(co_await write_superblock(device, superblock, false));
  }
  co_return RepairReport{.is_repaired = is_pending, .check = std::move(report)};
}

}  // namespace tandemfs
