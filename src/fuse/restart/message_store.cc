#include "fuse/restart/message_store.h"

#include <sys/mman.h>

#include "base/check.h"
#include "fuse/protocol/kernel_protocol.h"

namespace tandemfs {
namespace {

constexpr size_t kUnitBytes = kKibibyte;
// For 32 MiB of data. The rest is for headers, rounding and fragmentation.
constexpr size_t kCapacityBytes = 40 * kMebibyte;

size_t count_units(size_t byte_count) { return divide_rounding_up(byte_count, kUnitBytes); }

}  // namespace

MessageStore::MessageStore(SharedMemory& memory)
    : read_buffer_(memory.map_array<uint8_t>(kRequestBufferBytes)),
      copies_(memory.map_array<uint8_t>(kCapacityBytes)),
      free_units_(kCapacityBytes / kUnitBytes) {
  free_units_.set();
}

std::span<uint8_t> MessageStore::get_read_buffer() const {
  return {read_buffer_, kRequestBufferBytes};
}

void MessageStore::populate_read_buffer() const {
  CHECK(madvise(read_buffer_, kRequestBufferBytes, MADV_POPULATE_WRITE) == 0);
}

// The first fit is the range that is most likely to be resident, and in the CPU's cache.
uint32_t MessageStore::store_message(ByteSpan message) {
  const size_t unit_count = count_units(message.size());
  for (size_t start = free_units_.find_first(); start <= free_units_.size() - unit_count;) {
    // The search continues after the last used unit of the range.
    size_t end = start + unit_count;
    while (end > start && free_units_.test(end - 1)) {
      --end;
    }
    if (end == start) {
      const auto offset = static_cast<uint32_t>(start * kUnitBytes);
      reserve_range(offset, message.size());
      std::memcpy(copies_ + offset, message.data(), message.size());
      return offset;
    }
    start = free_units_.find_next(end - 1);
  }
  return kNotStored;
}

void MessageStore::reserve_range(uint32_t offset, size_t byte_count) {
  free_units_.reset(offset / kUnitBytes, count_units(byte_count));
}

void MessageStore::free_range(uint32_t offset, size_t byte_count) {
  free_units_.set(offset / kUnitBytes, count_units(byte_count), true);
}

}  // namespace tandemfs
