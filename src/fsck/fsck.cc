#include "fsck/fsck.h"

#include "fsck/directory_check.h"
#include "fsck/overlay_device.h"
#include "fsck/slot_check.h"
#include "journal/journal_area.h"
#include "journal/quarantine.h"
#include "journal/replay.h"

namespace tandemfs {
namespace {

// If replay fails, the later passes check the home locations as they are.
Task<> check_journals(CheckContext& context) {
  bool are_headers_valid = true;
  for (uint32_t slot = 0; slot < context.superblock.slot_count; ++slot) {
    const JournalArea area(context.device, context.superblock, slot);
    const Result<JournalHeader> header = co_await area.read_header();
    if (!header) {
      context.add_error("{}", header.error().to_string());
      are_headers_valid = false;
    } else if (header->state == JournalState::kOpen) {
      ++context.report.unreplayed_journal_count;
    }
  }
  if (are_headers_valid) {
    if (const Status status = co_await replay_journals(context.device, std::nullopt); !status) {
      context.add_error("replay fails: {}", status.error().to_string());
    }
  }
}

// Includes what the replay in memory has added.
Task<Status> check_quarantine(CheckContext& context) {
  const Superblock superblock = CO_TRY(co_await read_superblock(context.device));
  if (has_quarantine(superblock)) {
    const auto pages = CO_TRY(co_await read_quarantine(context.device, superblock));
    context.add_error("{}", describe_quarantine(pages));
  }
  co_return Status();
}

Task<Result<FsckReport>> run_checks(BlockDevice& device, ProgressCallback on_progress,
                                    std::span<const uint64_t> unnamed_addresses,
                                    bool verifies_data) {
  OverlayDevice overlay(device);
  const Superblock superblock = CO_TRY(co_await read_superblock(overlay));
  CheckContext context{overlay, superblock, std::move(on_progress), unnamed_addresses,
                       verifies_data};
  co_await check_journals(context);
  CO_TRY(co_await check_quarantine(context));

  SpaceMap space(context);
  CO_TRY(co_await space.load());
  const std::vector<Orphan> orphans = CO_TRY(co_await check_slots(context, space));
  InodeTable inodes(context, space);
  CO_TRY(co_await inodes.load());
  CO_TRY(co_await inodes.mark_orphans(orphans));
  CO_TRY(co_await check_directories(context, space, inodes));
  inodes.check_link_counts();
  space.report_leaks();
  co_return std::move(context.report);
}

}  // namespace

Task<Result<FsckReport>> check_volume(BlockDevice& device, ProgressCallback on_progress,
                                      std::span<const uint64_t> unnamed_addresses) {
  return run_checks(device, std::move(on_progress), unnamed_addresses, /*verifies_data=*/false);
}

Task<Result<FsckReport>> check_volume_and_data(BlockDevice& device, ProgressCallback on_progress) {
  return run_checks(device, std::move(on_progress), {}, /*verifies_data=*/true);
}

}  // namespace tandemfs
