#include "fs/directory/entry_spool.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "fs/directory/packed_entries.h"

namespace tandemfs {
namespace {

// Reached only if the temporary file cannot be written.
constexpr uint64_t kMaxResidentBytes = 128 * kMebibyte;
// The event loop waits for a writer thread once for each batch. On a busy CPU that takes two
// scheduling delays, which are far longer than the write.
constexpr size_t kSlotsPerBatch = 16;
constexpr size_t kSlotBytes = SpooledBytes::kSlotBytes;

}  // namespace

void EntrySpool::close_batch() {
  if (!open_batch_.empty()) {
    batches_.emplace_back(std::exchange(open_batch_, {}));
  }
}

Status EntrySpool::start_segment() {
  size_t slot_index = open_batch_.empty() ? 0 : segments_.back().slot_index + 1;
  if (slot_index == kSlotsPerBatch) {
    if (SpooledBytes::get_resident_bytes() > kMaxResidentBytes) {
      spdlog::error("cannot list a directory: /tmp is full or blocked, and {} MiB are in memory",
                    kMaxResidentBytes / kMebibyte);
      return make_error(ENOMEM);
    }
    close_batch();
    open_batch_.reserve(kSlotsPerBatch * kSlotBytes);
    slot_index = 0;
  }
  open_batch_.resize(slot_index * kSlotBytes);
  segments_.push_back({.batch_index = batches_.size(), .slot_index = slot_index});
  return {};
}

Status EntrySpool::append_entry(std::string_view name, uint64_t inode_number, uint8_t type,
                                uint64_t min_cookie) {
  const size_t entry_bytes = sizeof(PackedEntryHeader) + name.size();
  if (open_batch_.empty() || segments_.back().byte_count + entry_bytes > kSlotBytes) {
    TRY(start_segment());
  }
  last_cookie_ = std::max(min_cookie, last_cookie_ + 1);
  append_struct(open_batch_, PackedEntryHeader{last_cookie_, inode_number, type, name.size()});
  append_bytes(open_batch_, as_byte_span(name));
  segments_.back().last_cookie = last_cookie_;
  segments_.back().byte_count += entry_bytes;
  ++entry_count_;
  return {};
}

Result<Bytes> EntrySpool::read_packed_entries(uint64_t cookie) {
  close_batch();
  const auto segment = std::ranges::upper_bound(segments_, cookie, {}, &Segment::last_cookie);
  if (segment == segments_.end()) {
    return Bytes();
  }
  return drop_packed_entries(
      TRY(batches_[segment->batch_index].read_from_slot(segment->slot_index, segment->byte_count)),
      cookie);
}

}  // namespace tandemfs
