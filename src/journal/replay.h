#pragma once

#include <optional>

#include "journal/journal_tail.h"
#include "journal/superblock_io.h"

namespace tandemfs {

// Replays the journal of the fenced node `slot` while other nodes run, or all journals, with no
// node running, if `slot` is nullopt. On success the result is durable and the journals are
// closed. What cannot be written home is quarantined. May be interrupted at any point and repeated.
// The rules are in journal/recovery.md.
Task<Status> replay_journals(BlockDevice& device, std::optional<uint32_t> slot);

// Moves the start of the journal of `slot` past the records whose updates are durably at home, as a
// checkpoint would have. No node may be running. It needs no other journal, so after a loss of
// writes all nodes can do it at once, and leave little to the replay of all journals. It
// records the journal's end, so no record may be appended afterwards. `tail` is that of the node.
Task<Status> trim_journal(BlockDevice& device, uint32_t slot, JournalTail tail = {});

}  // namespace tandemfs
