#pragma once

// Array I/O for work that a session owns. A lost connection ends the session, which cancels the
// work and runs it again, so these calls never return that error: they wait to be cancelled.

#include "format/extent.h"
#include "fs/buffer/context.h"

namespace tandemfs {

// The disk address of each block of a buffer; 0 for a block that is not transferred.
using BlockAddresses = SmallVector<uint64_t, 17>;  // An unaligned 64 KiB.

// `extents` lie within the file blocks [first_block, end_block), which the result covers.
BlockAddresses list_block_addresses(std::span<const Extent> extents, uint64_t first_block,
                                    uint64_t end_block);

inline WaitAwaiter wait_for_cancellation() { return sleep_until(Instant::max()); }

// Fails only with EIO, for a media error.
Task<Result<Bytes>> read_blocks(BufferContext& session, uint64_t address, uint64_t length);
Task<> flush_array(BufferContext& session);

// Returns the current content of blocks of the file under `owner`, with zeros for address 0.
// Requires at least one block. It verifies nothing; see verified_read.h.
Task<Result<Bytes>> read_file_blocks(BufferContext& session, ResourceId owner,
                                     BlockAddresses addresses);
Task<> write_file_blocks_durably(BufferContext& session, const BlockAddresses& addresses,
                                 ByteSpan blocks);

}  // namespace tandemfs
