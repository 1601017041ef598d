#include "block/storage/log_replay.h"

#include <map>

#include "base/check.h"
#include "base/counter.h"
#include "block/storage/reserved_area.h"

namespace tandemfs {
namespace {

Counter replayed_record_counter("block.storage.replayed_records");
Counter overflow_counter("block.storage.replays_beyond_cache");

Status write_through_cache(BlockCache& cache, uint64_t offset, ByteSpan data) {
  for (size_t done = cache.write_some(offset, data, nullptr); done < data.size();) {
    // On a full filesystem, the blocks that can be written may make enough room.
    Status status = cache.write_back_all();
    const size_t length = cache.write_some(offset + done, data.subspan(done), nullptr);
    if (length == 0 && !status) {
      return status;
    }
    done += length;
  }
  return {};
}

// A revoked record must not reach the image, so this takes the two passes of visit_records.
Result<uint64_t> replay_with_write_back(const LogReader& reader, BlockCache& cache) {
  overflow_counter.add();
  for (const uint64_t offset : cache.take_queued_offsets()) {
    cache.invalidate_range(offset, kBlockBytes);
  }
  // A standby judges the device by its superblock and view record in place, without the log. An
  // interrupted replay must therefore not leave earlier versions of them there.
  std::map<uint64_t, Bytes> header_sectors;
  const uint64_t head_position = TRY(reader.visit_records([&](uint64_t offset, ByteSpan data) {
    for (; offset < kReservedAreaBegin && !data.empty(); offset += kSectorBytes) {
      header_sectors[offset].assign(data.begin(), data.begin() + kSectorBytes);
      data = data.subspan(kSectorBytes);
    }
    return write_through_cache(cache, offset, data);
  }));
  for (const auto& [offset, sector] : header_sectors) {
    TRY(write_through_cache(cache, offset, sector));
  }
  return head_position;
}

}  // namespace

Result<uint64_t> load_log_into_cache(const LogReader& reader, BlockCache& cache) {
  bool has_overflowed = false;
  const uint64_t head_position =
      TRY(reader.scan_records([&](const LogRecordHeader& record, ByteSpan data, uint64_t) {
        replayed_record_counter.add();
        if (data.empty()) {
          cache.invalidate_range(record.image_offset, record.length);
        } else if (!has_overflowed) {
          has_overflowed = cache.write_some(record.image_offset, data, nullptr) < data.size();
        }
        return Status();
      }));
  return has_overflowed ? replay_with_write_back(reader, cache) : head_position;
}

Status apply_log_to_image(File& log, File& image) {
  constexpr uint64_t kCacheBytes = 128 * kMebibyte;
  const std::optional<LogReader> reader = TRY(LogReader::open(log, image));
  CHECK(reader);
  const std::unique_ptr<BlockCache> cache = TRY(BlockCache::create(image, kCacheBytes));
  const uint64_t head_position = TRY(load_log_into_cache(*reader, *cache));
  TRY(cache->write_back_all());
  return LogWriter::detach_applied_log(log, image, *reader, head_position);
}

}  // namespace tandemfs
