#pragma once

// Where the volume geometry allows each type of page.

#include "format/space_pages.h"
#include "format/superblock.h"

namespace tandemfs {

// The kind of block that holds pages of `type`, or nullopt if they have fixed addresses.
std::optional<ChunkKind> get_required_chunk_kind(PageType type);

// Whether `address` can be a unit of `kind`.
bool is_unit_address(const Superblock& superblock, ChunkKind kind, uint64_t address);

// Whether `run` is a nonempty range of aligned units within one chunk.
bool is_valid_run(const Superblock& superblock, const Run& run);

bool is_page_address(const Superblock& superblock, PageType type, uint64_t address);

// Whether `block`, stored at `address`, would be a valid page or have one among its sectors.
bool contains_valid_page(const Superblock& superblock, uint64_t address, ByteSpan block);

}  // namespace tandemfs
