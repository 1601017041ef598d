#pragma once

// The difference between two images of a 4 KiB page, as a journal record holds it.
//
// A delta assigns bytes and never reads them. Applying every delta after version v, in order,
// therefore gives the last image from any page whose sectors each have version v or a later one.
// That is what a power loss leaves, so a torn page needs no whole image.
//
// A delta is sealed like an image, with the address, version and type of its result. DeltaFields
// follow the header, and then ranges, each a DeltaRange and its bytes.

#include "format/page.h"

namespace tandemfs {

struct DeltaFields {
  uint64_t base_version = 0;
  uint64_t result_checksum = 0;
};

struct DeltaRange {
  uint16_t offset = 0;
  uint16_t length = 0;
};

inline bool is_delta(ByteSpan image) { return get_page_header(image).delta_result_bytes != 0; }

// Whether `image` may be written as its difference from `base`. Replay needs whole inodes and chunk
// headers, and a page of another type may be from an earlier use of the block.
bool can_encode_delta(ByteSpan base, ByteSpan image);

// Appends the delta from `base` to `image`. Returns one bit for each sector in which their pages
// differ.
uint8_t append_delta(ByteSpan base, ByteSpan image, uint64_t volume_id, Bytes& output);

// Whether a sealed `delta` has a type that allows one, and its ranges lie within its result.
bool is_valid_delta(ByteSpan delta);

// These require a valid delta.
uint64_t get_base_version(ByteSpan delta);
void apply_delta(ByteSpan delta, std::span<uint8_t, kBlockBytes> page);
// Returns one delta with the effect of the nonempty sequence `deltas`. It can exceed a block.
Bytes merge_deltas(std::span<const ByteSpan> deltas, uint64_t volume_id);

}  // namespace tandemfs
