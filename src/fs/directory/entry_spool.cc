#include "fs/directory/entry_spool.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace tandemfs {
namespace {

// Reached only if the temporary file cannot be written.
constexpr uint64_t kMaxResidentBytes = 128 * kMebibyte;

struct SpooledEntry {
  uint64_t cookie;
  uint64_t inode_number : 48;
  uint64_t type : 8;
  uint64_t name_bytes : 8;
};

}  // namespace

void EntrySpool::close_segment() {
  if (!open_segment_.empty()) {
    segments_.push_back({last_cookie_, SpooledBytes(std::exchange(open_segment_, {}))});
  }
}

Status EntrySpool::append_entry(std::string_view name, uint64_t inode_number, uint8_t type,
                                uint64_t min_cookie) {
  if (open_segment_.size() + sizeof(SpooledEntry) + name.size() > SpooledBytes::kSlotBytes) {
    if (SpooledBytes::get_resident_bytes() > kMaxResidentBytes) {
      spdlog::error("cannot list a directory: /tmp is full or blocked, and {} MiB are in memory",
                    kMaxResidentBytes / kMebibyte);
      return make_error(ENOMEM);
    }
    close_segment();
    open_segment_.reserve(SpooledBytes::kSlotBytes);
  }
  last_cookie_ = std::max(min_cookie, last_cookie_ + 1);
  append_struct(open_segment_, SpooledEntry{last_cookie_, inode_number, type, name.size()});
  append_bytes(open_segment_, as_byte_span(name));
  ++entry_count_;
  return {};
}

Result<std::vector<ListedEntry>> EntrySpool::read_entries(uint64_t cookie, size_t max_count) {
  close_segment();
  std::vector<ListedEntry> entries;
  entries.reserve(std::min<uint64_t>(max_count, entry_count_));
  for (auto segment = std::ranges::upper_bound(segments_, cookie, {}, &Segment::last_cookie);
       segment != segments_.end() && entries.size() < max_count; ++segment) {
    const Bytes bytes = TRY(segment->bytes.read_bytes());
    ByteReader reader(bytes);
    while (!reader.empty() && entries.size() < max_count) {
      const SpooledEntry entry = *reader.read_struct<SpooledEntry>();
      const std::string_view name = as_string_view(*reader.read_bytes(entry.name_bytes));
      if (entry.cookie > cookie) {
        entries.push_back({std::string(name), entry.inode_number, static_cast<uint8_t>(entry.type),
                           entry.cookie});
      }
    }
  }
  return entries;
}

}  // namespace tandemfs
