#include "fuse/restart/message_store.h"

#include <sys/mman.h>

#include "base/check.h"
#include "fuse/protocol/kernel_protocol.h"

namespace tandemfs {
namespace {

constexpr size_t kUnitBytes = kKibibyte;
// For 32 MiB of data. The rest is for headers, rounding and fragmentation.
constexpr size_t kCapacityBytes = 40 * kMebibyte;
// A copy of this size takes about as much memory as its request, and is not worth a disk write.
constexpr size_t kMaxShortMessageBytes = 32 * kKibibyte;

off_t get_file_offset(const MessageStore::Copy& copy) {
  return static_cast<off_t>(copy.file_slot_index * kRequestBufferBytes);
}

size_t count_units(size_t byte_count) { return divide_rounding_up(byte_count, kUnitBytes); }

}  // namespace

MessageStore::MessageStore(SharedMemory& memory, const OverflowDescriptors& descriptors)
    : read_buffer_(memory.map_array<uint8_t>(kRequestBufferBytes)),
      copies_(memory.map_array<uint8_t>(kCapacityBytes)),
      free_units_(kCapacityBytes / kUnitBytes),
      file_(descriptors) {
  free_units_.set();
}

std::span<uint8_t> MessageStore::get_read_buffer() const {
  return {read_buffer_, kRequestBufferBytes};
}

void MessageStore::populate_read_buffer() const {
  CHECK(madvise(read_buffer_, kRequestBufferBytes, MADV_POPULATE_WRITE) == 0);
}

// The first fit is the range that is most likely to be resident, and in the CPU's cache.
uint32_t MessageStore::find_free_range(size_t byte_count) const {
  const size_t unit_count = count_units(byte_count);
  for (size_t start = free_units_.find_first(); start <= free_units_.size() - unit_count;) {
    // The search continues after the last used unit of the range.
    size_t end = start + unit_count;
    while (end > start && free_units_.test(end - 1)) {
      --end;
    }
    if (end == start) {
      return static_cast<uint32_t>(start * kUnitBytes);
    }
    start = free_units_.find_next(end - 1);
  }
  return kNotInMemory;
}

MessageStore::Copy MessageStore::store_message(ByteSpan message, size_t slot_index) {
  Copy copy{find_free_range(message.size()), static_cast<uint32_t>(slot_index)};
  if (copy.memory_offset != kNotInMemory) {
    std::memcpy(copies_ + copy.memory_offset, message.data(), message.size());
  } else if (message.size() <= kMaxShortMessageBytes) {
    copy.file_location = file_.write_range_to_memory(get_file_offset(copy), message);
  } else {
    copy.file_location = file_.write_range_now(get_file_offset(copy), message);
  }
  reserve_copy(copy, message.size());
  return copy;
}

Result<Bytes> MessageStore::read_message(const Copy& copy, size_t byte_count) const {
  return file_.read_range(copy.file_location, get_file_offset(copy), byte_count);
}

void MessageStore::reserve_copy(const Copy& copy, size_t byte_count) {
  if (copy.memory_offset != kNotInMemory) {
    free_units_.reset(copy.memory_offset / kUnitBytes, count_units(byte_count));
  } else if (copy.exists()) {
    ++file_copy_count_;
  }
}

void MessageStore::free_copy(const Copy& copy, size_t byte_count) {
  if (copy.memory_offset != kNotInMemory) {
    free_units_.set(copy.memory_offset / kUnitBytes, count_units(byte_count), true);
  } else if (copy.exists() && --file_copy_count_ == 0) {
    file_.truncate_files();
  }
}

}  // namespace tandemfs
