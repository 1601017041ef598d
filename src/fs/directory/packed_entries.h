#pragma once

// The entries of a listing as consecutive bytes, in cookie order. They are copied several times
// between the scan and the reader, and need no allocation in this form.

#include "base/bytes.h"

namespace tandemfs {

// The name follows.
struct PackedEntryHeader {
  uint64_t cookie;
  uint64_t inode_number : 48;
  uint64_t type : 8;
  uint64_t name_bytes : 8;
};

struct PackedEntry : PackedEntryHeader {
  ByteSpan bytes;  // The header and the name.

  std::string_view get_name() const { return as_string_view(bytes.last(name_bytes)); }
};

// Removes the first entry from `entries`, which must not be empty.
inline PackedEntry pop_packed_entry(ByteSpan& entries) {
  const auto header = *ByteReader(entries).read_struct<PackedEntryHeader>();
  const ByteSpan bytes = entries.first(sizeof(header) + header.name_bytes);
  entries = entries.subspan(bytes.size());
  return {header, bytes};
}

// Removes the entries up to and including `cookie`.
inline Bytes drop_packed_entries(Bytes entries, uint64_t cookie) {
  size_t dropped_bytes = 0;
  for (ByteSpan rest = entries; !rest.empty() && pop_packed_entry(rest).cookie <= cookie;) {
    dropped_bytes = entries.size() - rest.size();
  }
  entries.erase(entries.begin(), entries.begin() + static_cast<ptrdiff_t>(dropped_bytes));
  return entries;
}

}  // namespace tandemfs
