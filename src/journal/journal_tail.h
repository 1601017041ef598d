#pragma once

// What a node keeps of its journal after it has lost its admission. With it, the node repairs the
// loss of volatile writes in a block-server restart, and detects the loss of durable ones.

#include "journal/journal_area.h"

namespace tandemfs {

struct JournalTail {
  uint64_t journal_id = 0;
  uint64_t durable_sequence = 0;
  uint64_t received_sequence = 0;
  uint64_t last_durable_position = 0;  // The start of record durable_sequence.
  uint64_t durable_end_position = 0;
  Bytes undurable_records;  // All that have been sent, from durable_end_position.
};

// Returns a nonzero id for the journal that follows `previous_id`, which is 0 in an unused slot.
// The ids of a slot rise by random steps modulo 2^64, so they are both unique and ordered.
uint64_t generate_journal_id(uint64_t previous_id);

// Fails with EUCLEAN if the volume lacks a durable record of `tail`, as an older copy of it does.
Task<Status> verify_journal_tail(const JournalArea& area, const JournalTail& tail);

// Verifies `tail`, and durably writes its undurable records unless the journal has been replayed.
// No replay may be running.
Task<Status> restore_journal_tail(const JournalArea& area, const JournalTail& tail);

}  // namespace tandemfs
