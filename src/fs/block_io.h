#pragma once

// Array I/O for work that a session owns. A lost connection ends the session, which cancels the
// work and runs it again, so these calls never return that error: they wait to be cancelled.

#include "fs/session.h"

namespace tandemfs {

inline WaitAwaiter wait_for_cancellation() { return sleep_until(Instant::max()); }

// Fails only with EIO, for a media error.
Task<Result<Bytes>> read_blocks(Session& session, uint64_t address, uint64_t length);
Task<> write_blocks_durably(Session& session, uint64_t address, ByteSpan data);
Task<> flush_array(Session& session);

}  // namespace tandemfs
