#include "fs/spooled_bytes.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstdio>
#include <utility>

#include "base/detached_thread.h"

namespace tandemfs {
namespace {

constexpr uint64_t kMaxResidentBytes = 16 * kMebibyte;

struct SpoolFile {
  std::FILE* file = nullptr;  // Null while no slot is in use.
  uint64_t slot_count = 0;
  std::vector<uint64_t> free_offsets;
};

thread_local SpoolFile spool;
thread_local uint64_t total_resident_bytes = 0;

// Freeing the pages of a large file would stop the event loop.
void close_spool_file() {
  const auto close_file = [file = std::exchange(spool, {}).file] {
    std::ignore = std::fclose(file);
  };
  if (!start_detached_thread(close_file)) {
    close_file();
  }
}

}  // namespace

SpooledBytes::SpooledBytes(Bytes bytes) : byte_count_(bytes.size()) {
  if (total_resident_bytes + byte_count_ <= kMaxResidentBytes || !write_slots(bytes)) {
    resident_bytes_ = std::move(bytes);
    resident_bytes_.shrink_to_fit();
    total_resident_bytes += byte_count_;
  }
}

SpooledBytes::~SpooledBytes() {
  total_resident_bytes -= resident_bytes_.size();
  free_slots();
}

uint64_t SpooledBytes::get_resident_bytes() { return total_resident_bytes; }

bool SpooledBytes::write_slots(ByteSpan bytes) {
  if (spool.file == nullptr) {
    spool.file = std::tmpfile();
  }
  while (spool.file != nullptr && !bytes.empty()) {
    if (spool.free_offsets.empty()) {
      spool.free_offsets.push_back(spool.slot_count++ * kSlotBytes);
    }
    slot_offsets_.push_back(spool.free_offsets.back());
    spool.free_offsets.pop_back();
    const ByteSpan part = bytes.first(std::min(bytes.size(), kSlotBytes));
    if (pwrite(fileno(spool.file), part.data(), part.size(),
               static_cast<off_t>(slot_offsets_.back())) != std::ssize(part)) {
      free_slots();
      return false;
    }
    bytes = bytes.subspan(part.size());
  }
  return bytes.empty();
}

void SpooledBytes::free_slots() {
  spool.free_offsets.insert(spool.free_offsets.end(), slot_offsets_.begin(), slot_offsets_.end());
  slot_offsets_.clear();
  if (spool.file != nullptr && spool.free_offsets.size() == spool.slot_count) {
    close_spool_file();
  }
}

Result<Bytes> SpooledBytes::read_bytes() const {
  Bytes bytes = resident_bytes_;
  bytes.resize(byte_count_);
  for (size_t index = 0; index < slot_offsets_.size(); ++index) {
    const size_t offset = index * kSlotBytes;
    const size_t length = std::min(byte_count_ - offset, kSlotBytes);
    if (pread(fileno(spool.file), &bytes[offset], length,
              static_cast<off_t>(slot_offsets_[index])) != static_cast<ssize_t>(length)) {
      spdlog::error("cannot read {} bytes at offset {} of the temporary file: {}", length,
                    slot_offsets_[index], Error{errno}.to_string());
      return make_error(EIO);
    }
  }
  return bytes;
}

}  // namespace tandemfs
