#pragma once

// Reads and extends the quarantine (format/quarantine.h) of a volume that other replays and grow
// may be changing.

#include "block/block_device.h"
#include "format/quarantine.h"

namespace tandemfs {

// Reads nothing unless `superblock` has kFeatureQuarantine.
Task<Result<std::vector<QuarantinedPage>>> read_quarantine(BlockDevice& device,
                                                           Superblock superblock);

// Durably writes the entry that was the last to be reserved in `superblock`.
Task<Status> write_quarantine_entry(BlockDevice& device, Superblock superblock, ByteSpan entry);

// Removes from `pages` those that are among `stored_pages`.
void remove_stored_pages(std::vector<QuarantinedPage>& pages,
                         std::span<const QuarantinedPage> stored_pages);

// Stores `pages` durably, and then invalidates them at home. May be interrupted and repeated. Fails
// with EIO if the quarantine is full.
Task<Status> quarantine_pages(BlockDevice& device, std::vector<QuarantinedPage> pages);

// Durably inverts the checksum of each of `pages` that is valid at home and lacks a change. Any
// other content, such as file data, stays.
Task<Status> invalidate_home_pages(BlockDevice& device, uint64_t volume_id,
                                   std::span<const QuarantinedPage> pages);

// A line for operators, about a quarantine that holds `pages`.
std::string describe_quarantine(std::span<const QuarantinedPage> pages);

}  // namespace tandemfs
