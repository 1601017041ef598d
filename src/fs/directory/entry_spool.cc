#include "fs/directory/entry_spool.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "fs/directory/packed_entries.h"

namespace tandemfs {
namespace {

// Reached only if the temporary file cannot be written.
constexpr uint64_t kMaxResidentBytes = 128 * kMebibyte;

}  // namespace

void EntrySpool::close_segment() {
  if (!open_segment_.empty()) {
    segments_.push_back({last_cookie_, SpooledBytes(std::exchange(open_segment_, {}))});
  }
}

Status EntrySpool::append_entry(std::string_view name, uint64_t inode_number, uint8_t type,
                                uint64_t min_cookie) {
  if (open_segment_.size() + sizeof(PackedEntryHeader) + name.size() > SpooledBytes::kSlotBytes) {
    if (SpooledBytes::get_resident_bytes() > kMaxResidentBytes) {
      spdlog::error("cannot list a directory: /tmp is full or blocked, and {} MiB are in memory",
                    kMaxResidentBytes / kMebibyte);
      return make_error(ENOMEM);
    }
    close_segment();
    open_segment_.reserve(SpooledBytes::kSlotBytes);
  }
  last_cookie_ = std::max(min_cookie, last_cookie_ + 1);
  append_struct(open_segment_, PackedEntryHeader{last_cookie_, inode_number, type, name.size()});
  append_bytes(open_segment_, as_byte_span(name));
  ++entry_count_;
  return {};
}

Result<Bytes> EntrySpool::read_packed_entries(uint64_t cookie) {
  close_segment();
  const auto segment = std::ranges::upper_bound(segments_, cookie, {}, &Segment::last_cookie);
  if (segment == segments_.end()) {
    return Bytes();
  }
  return drop_packed_entries(TRY(segment->bytes.read_bytes()), cookie);
}

}  // namespace tandemfs
