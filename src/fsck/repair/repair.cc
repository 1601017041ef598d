// A repair is computed in memory, verified by the ordinary check, and then written atomically
// through a redo log. The passes therefore never see a half-repaired volume, and the order of their
// writes does not matter. journal/repair.md has the reasons.
//
// kFeatureRepairPending is set in the superblock before the first write that could leave the
// volume inconsistent, and cleared after the last. No node or lock server accepts such a volume.

#include "fsck/repair/repair.h"

#include "block/storage/log_format.h"
#include "fsck/repair/journal_salvage.h"
#include "fsck/repair/name_repair.h"
#include "fsck/repair/orphan_links.h"
#include "fsck/repair/redo_log.h"
#include "fsck/repair/superblock_repair.h"
#include "journal/journal_area.h"
#include "journal/quarantine.h"
#include "journal/replay.h"

namespace tandemfs {
namespace {

// Returns NameRepairResult::unnamed_addresses.
Task<Result<std::vector<uint64_t>>> rebuild_metadata(RepairContext& context,
                                                     const FsckReport& report) {
  context.superblock.format_version = kFormatVersion;
  OverlayDevice::Sectors initial_sectors = context.device.get_sectors();
  const uint64_t initial_version = context.highest_version;
  const size_t page_like_count = context.page_like_data_addresses.size();
  SpaceRebuilder space(context);
  CO_TRY(co_await space.load(report.inconsistent_chunks));
  PageIndex pages;
  CO_TRY(co_await pages.load(space));
  InodeRepairer inodes(context, space, pages);
  CO_TRY(co_await inodes.claim_inodes());
  // Only the claims show that pages were file data, or that a block is shared and its first claim
  // may have been the wrong one.
  const bool has_false_pages = context.page_like_data_addresses.size() > page_like_count;
  if (has_false_pages ||
      (context.shared_addresses.empty() && !inodes.get_shared_addresses().empty())) {
    if (!has_false_pages) {
      context.shared_addresses = inodes.get_shared_addresses();
    }
    context.highest_version = initial_version;
    context.device.set_sectors(std::move(initial_sectors));
    context.inode_notes.clear();
    co_return co_await rebuild_metadata(context, report);
  }
  DirectoryTrees trees(context, space, pages);
  CO_TRY(co_await trees.claim_trees(inodes.get_directories()));

  // Everything that is kept has an owner now, so the remaining passes may allocate.
  CO_TRY(co_await inodes.rewrite_damaged_inodes());
  NameRepairResult names = CO_TRY(co_await repair_names(context, inodes, trees));
  pages.free_unclaimed_pages(space);
  CO_TRY(co_await store_space_and_orphans(context, space, names.orphans));
  co_return std::move(names.unnamed_addresses);
}

// Returns whether any header had the flag. It stays on the device until the redo log is applied.
Task<Result<bool>> clear_lost_record_flags(RepairContext& context) {
  bool has_lost_records = false;
  for (uint32_t slot = 0; slot < context.superblock.slot_count; ++slot) {
    const JournalArea area(context.device, context.superblock, slot);
    JournalHeader header = CO_TRY(co_await area.read_header());
    if (std::exchange(header.has_lost_records, 0) != 0) {
      has_lost_records = true;
      CO_TRY(co_await area.write_header(header));
    }
  }
  co_return has_lost_records;
}

// Reports what a replay would leave undone.
Task<Status> replay_in_memory(BlockDevice& device, const RepairContext& context) {
  OverlayDevice overlay(device);
  if (const Status status = co_await replay_journals(overlay, std::nullopt); !status) {
    context.report_change("replay fails: {}", status.error().to_string());
  }
  const Superblock superblock = CO_TRY(co_await read_superblock(overlay));
  if (has_quarantine(superblock)) {
    const auto pages = CO_TRY(co_await read_quarantine(overlay, superblock));
    context.report_change("{}", describe_quarantine(pages));
  }
  co_return Status();
}

// The journals are closed before the redo log is committed, so a repetition needs the quarantine
// for the names of damaged pages. Adds their entry to context.superblock if it fits, and returns
// it. Otherwise an interruption between those two steps leaves their files in lost+found.
Task<Result<Bytes>> reserve_entry_for_names(BlockDevice& device, RepairContext& context) {
  std::vector<QuarantinedPage> pages = context.damaged_directory_pages;
  const auto stored_pages = CO_TRY(co_await read_quarantine(device, context.superblock));
  remove_stored_pages(pages, stored_pages);
  const Bytes entry = encode_quarantine_entry(context.superblock, pages);
  const bool is_reserved =
      !pages.empty() && reserve_quarantine_entry(context.superblock, entry.size(),
                                                 context.superblock.get_volume_bytes());
  co_return is_reserved ? entry : Bytes();
}

Bytes encode_without_quarantine(Superblock superblock) {
  release_quarantine(superblock);
  return encode_superblock(superblock);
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

// Returns the check of the result, which is in context.device. `replayed` is the base of that.
Task<Result<FsckReport>> repair_in_memory(OverlayDevice& replayed, RepairContext& context) {
  replayed.store_sectors(0, encode_superblock(context.superblock));
  CO_TRY(co_await replay_in_memory(replayed, context));
  // Also if replay would succeed: it would believe a wrong chunk header.
  context.damaged_directory_pages = CO_TRY(co_await salvage_journals(replayed, context));
  replayed.store_sectors(0, encode_without_quarantine(context.superblock));
  FsckReport report = CO_TRY(co_await check_volume(replayed, context.options.on_progress));
  const bool has_lost_records = CO_TRY(co_await clear_lost_record_flags(context));
  context.should_verify_data = has_lost_records || context.options.has_lost_writes;
  if (context.should_verify_data) {
    context.report_change("writes are lost, so the data of every file is verified");
  } else if (report.error_count == 0) {
    co_return std::move(report);
  }
  if (report.error_count > 0) {
    context.report_change("found {} inconsistencies, the first: {}", report.error_count,
                          report.errors.front());
  }
  const std::vector<uint64_t> unnamed_addresses =
      CO_TRY(co_await rebuild_metadata(context, report));
  context.device.store_sectors(0,
                               encode_without_quarantine(context.superblock));  // For new features.
  CO_TRY(co_await context.device.drop_unchanged_sectors());
  co_return co_await check_volume(context.device, context.options.on_progress, unnamed_addresses);
}

// The redo log overwrites the rings, so the journals are replayed and closed first.
Task<Status> write_repair(BlockDevice& device, const RepairContext& context) {
  const Superblock& superblock = context.superblock;
  const RepairOptions silent_options{.on_progress = context.options.on_progress};
  const RepairContext silent_context{context.device, superblock, silent_options, context.history};
  CO_TRY(co_await salvage_journals(device, silent_context));
  if (!context.device.get_sectors().empty()) {
    CO_TRY(co_await write_redo_log(device, superblock, context.device.get_sectors()));
    const bool is_applied =
        CO_TRY(co_await apply_redo_log(device, superblock, context.options.on_progress));
    if (!is_applied) {
      co_return make_error(EIO, "the redo log of the repair differs from what was written");
    }
  }
  co_return co_await refresh_superblock_copies(device, superblock, context.history);
}

// Returns `superblock` with a log area at the end of its rings, or nullopt if they are too small.
// No address changes. Nor does get_max_write_bytes, on which a node that is still mounted relies.
std::optional<Superblock> plan_log_area(Superblock superblock) {
  const uint64_t min_ring_bytes =
      std::max(4 * kMebibyte, round_up(superblock.journal_bytes / 2, kBlockBytes));
  if (superblock.has_log_area() || superblock.journal_bytes <= min_ring_bytes) {
    return std::nullopt;
  }
  const uint64_t slot_bytes = superblock.get_slot_bytes();
  superblock.journal_bytes -=
      std::min(superblock.get_default_log_part_bytes(superblock.get_volume_bytes()),
               superblock.journal_bytes - min_ring_bytes);
  superblock.required_features |= kFeatureLogArea;
  superblock.format_version = kFormatVersion;
  return validate_geometry(superblock) && superblock.get_slot_bytes() == slot_bytes
             ? std::optional(superblock)
             : std::nullopt;
}

// Requires closed journals, which do not depend on the size of their rings. One write changes the
// geometry, and the volume stays pending until every copy of the superblock has it too.
Task<Status> reserve_log_area(BlockDevice& device, const Superblock& superblock,
                              const GrowthHistory& history) {
  const Bytes header = encode_empty_log_header();
  CO_TRY(
      co_await device.write(superblock.get_log_area().first_address, header, Durability::kDurable));
  CO_TRY(co_await mark_repair_pending(device, superblock));
  CO_TRY(co_await refresh_superblock_copies(device, superblock, history));
  co_return co_await write_superblock(device, superblock, false);
}

}  // namespace

Task<Result<RepairReport>> repair_volume(BlockDevice& device, RepairOptions options) {
  bool is_damaged = false;
  options.on_change = [&is_damaged, report = options.on_change](const std::string& description) {
    is_damaged = true;
    report(description);
  };
  const LoadedSuperblock loaded = CO_TRY(co_await load_superblock(device, options));
  OverlayDevice replayed(device);
  OverlayDevice overlay(static_cast<BlockDevice&>(replayed));
  const SuperblockCopy copy = CO_TRY(co_await read_superblock_copy(device, loaded.superblock));
  RepairContext context{overlay, loaded.superblock, options, copy.history};
  if (!options.device_damage.empty()) {
    context.report_change("{}", options.device_damage);
  }
  if (loaded.state == SuperblockState::kRepairPending) {
    context.report_change("resuming an interrupted repair");
    CO_TRY(co_await apply_redo_log(device, context.superblock, options.on_progress));
  } else if (loaded.state == SuperblockState::kRestored) {
    context.report_change("restored the superblock from a copy");
  }
  FsckReport report = CO_TRY(co_await repair_in_memory(replayed, context));
  if (report.error_count > 0) {
    co_return RepairReport{.check = std::move(report)};
  }
  const Bytes quarantine_entry = CO_TRY(co_await reserve_entry_for_names(device, context));
  const uint64_t quarantine_address = get_quarantine_address(context.superblock);
  // No later quarantine may find these entries in a gap.
  overlay.store_sectors(quarantine_address,
                        Bytes(context.superblock.chunks_offset - quarantine_address));
  CO_TRY(check_redo_log_capacity(context.superblock, overlay.get_sectors()));

  if (is_damaged) {
    CO_TRY(co_await mark_repair_pending(device, context.superblock));
  }
  CO_TRY(co_await write_quarantine_entry(device, context.superblock, quarantine_entry));
  CO_TRY(co_await write_repair(device, context));
  if (is_damaged) {
    release_quarantine(context.superblock);
    CO_TRY(co_await write_superblock(device, context.superblock, false));
  }
  const auto superblock =
      options.reserves_log_area ? plan_log_area(context.superblock) : std::nullopt;
  if (superblock) {
    CO_TRY(co_await reserve_log_area(device, *superblock, context.history));
  }
  co_return RepairReport{
      .is_repaired = is_damaged,
      .new_log_area_bytes = superblock ? superblock->get_log_area().get_bytes() : 0,
      .check = std::move(report)};
}

}  // namespace tandemfs
