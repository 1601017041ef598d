#pragma once

// The incarnation of a volume identifies its latest `tandemfs restore`: 0 before the first, and
// higher after each. It has a sector of its own, so that a restore is one atomic write.

#include <string>

#include "format/superblock.h"

namespace tandemfs {

inline constexpr uint64_t kIncarnationOffset = 2 * kSectorBytes;

Bytes encode_incarnation(const Superblock& superblock, uint64_t incarnation);

// Returns 0 for a sector that is blank or corrupt. The lock servers then refuse a restored volume.
uint64_t decode_incarnation(const Superblock& superblock, ByteSpan sector);

// Returns 16 hexadecimal digits that identify the incarnation in the names of local files. They do
// not reveal the volume id, with which any user could forge metadata pages.
std::string make_public_volume_name(const Superblock& superblock, uint64_t incarnation);

}  // namespace tandemfs
