#include "fs/buffer/spooled_bytes.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <boost/noncopyable.hpp>
#include <cstdio>
#include <utility>

#include "base/detached_thread.h"
#include "fs/buffer/temporary_file_writer.h"

namespace tandemfs {
namespace {

constexpr uint64_t kMaxResidentBytes = 16 * kMebibyte;
constexpr size_t kSlotBytes = SpooledBytes::kSlotBytes;

// The first write creates the file. A read follows a write that has succeeded.
class SlotFile : boost::noncopyable {
 public:
  // Freeing the pages of a large file would stop the event loop.
  ~SlotFile() {
    const auto close_file = [file = file_] { std::ignore = std::fclose(file); };
    if (file_ != nullptr && !start_detached_thread(close_file)) {
      close_file();
    }
  }

  bool write_slots(std::span<const uint64_t> offsets, ByteSpan bytes) {
    if (file_ == nullptr) {
      file_ = std::tmpfile();
    }
    for (const uint64_t offset : offsets) {
      const ByteSpan part = bytes.first(std::min(bytes.size(), kSlotBytes));
      if (file_ == nullptr || pwrite(fileno(file_), part.data(), part.size(),
                                     static_cast<off_t>(offset)) != std::ssize(part)) {
        return false;
      }
      bytes = bytes.subspan(part.size());
    }
    return true;
  }

  Result<Bytes> read_slots(std::span<const uint64_t> offsets, size_t byte_count) const {
    Bytes bytes(byte_count);
    for (size_t index = 0; index < offsets.size(); ++index) {
      const size_t length = std::min(byte_count - index * kSlotBytes, kSlotBytes);
      if (pread(fileno(file_), &bytes[index * kSlotBytes], length,
                static_cast<off_t>(offsets[index])) != static_cast<ssize_t>(length)) {
        spdlog::error("cannot read {} bytes at offset {} of the temporary file: {}", length,
                      offsets[index], Error{errno}.to_string());
        return make_error(EIO);
      }
    }
    return bytes;
  }

 private:
  std::FILE* file_ = nullptr;
};

// Is replaced whenever no slot is in use.
struct Spool {
  std::shared_ptr<SlotFile> file = std::make_shared<SlotFile>();
  uint64_t slot_count = 0;
  std::vector<uint64_t> free_offsets;
};

thread_local Spool spool;
thread_local uint64_t total_resident_bytes = 0;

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

bool SpooledBytes::write_slots(const Bytes& bytes) {
  while (slot_offsets_.size() * kSlotBytes < bytes.size()) {
    if (spool.free_offsets.empty()) {
      spool.free_offsets.push_back(spool.slot_count++ * kSlotBytes);
    }
    slot_offsets_.push_back(spool.free_offsets.back());
    spool.free_offsets.pop_back();
  }
  const bool is_written =
      try_temporary_file_write([file = spool.file, offsets = slot_offsets_, bytes] {
        return file->write_slots(offsets, bytes);
      });
  if (!is_written) {
    free_slots();
  }
  return is_written;
}

void SpooledBytes::free_slots() {
  if (slot_offsets_.empty()) {
    return;
  }
  spool.free_offsets.insert(spool.free_offsets.end(), slot_offsets_.begin(), slot_offsets_.end());
  slot_offsets_.clear();
  if (spool.free_offsets.size() == spool.slot_count) {
    spool = {};
  }
}

Result<Bytes> SpooledBytes::read_bytes() const { return read_from_slot(0, byte_count_); }

Result<Bytes> SpooledBytes::read_from_slot(size_t slot_index, size_t byte_count) const {
  if (slot_offsets_.empty()) {
    const uint8_t* const start = resident_bytes_.data() + slot_index * kSlotBytes;
    return Bytes(start, start + byte_count);
  }
  const size_t slot_count = (byte_count + kSlotBytes - 1) / kSlotBytes;
  return spool.file->read_slots(std::span(slot_offsets_).subspan(slot_index, slot_count),
                                byte_count);
}

}  // namespace tandemfs
