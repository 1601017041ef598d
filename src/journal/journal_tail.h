#pragma once

// What a node keeps of its journal after it has lost its admission. With it, the node detects the
// loss of durable records.

#include "journal/journal_area.h"

namespace tandemfs {

struct JournalTail {
  uint64_t journal_id = 0;
  uint64_t durable_sequence = 0;
  uint64_t last_durable_position = 0;  // The start of record durable_sequence.
  bool has_records_in_flight = false;  // Later records have been sent.
};

// Returns a nonzero id for the journal that follows `previous_id`, which is 0 in an unused slot.
// The ids of a slot rise by random steps modulo 2^64, so they are both unique and ordered.
uint64_t generate_journal_id(uint64_t previous_id);

// Whether generate_journal_id can have reached `id` from `earlier_id` within 256 journals.
bool is_recent_successor_id(uint64_t id, uint64_t earlier_id);

// Fails with EUCLEAN if the volume lacks a durable record of `tail`, as an older copy of it does.
Task<Status> verify_journal_tail(const JournalArea& area, const JournalTail& tail);

}  // namespace tandemfs
