#include "fsck/overlay_device.h"

#include "journal/batch_io.h"

namespace tandemfs {

Task<Result<Bytes>> OverlayDevice::read(uint64_t offset, uint64_t length) {
  Bytes bytes = CO_TRY(co_await base_.read(offset, length));
  for (auto sector = sectors_.lower_bound(offset);
       sector != sectors_.end() && sector->first < offset + length; ++sector) {
    std::memcpy(bytes.data() + (sector->first - offset), sector->second.data(), kSectorBytes);
  }
  co_return bytes;
}

void OverlayDevice::store_sectors(uint64_t offset, ByteSpan data) {
  for (uint64_t start = 0; start < data.size(); start += kSectorBytes) {
    std::memcpy(sectors_[offset + start].data(), data.data() + start, kSectorBytes);
  }
}

Task<Status> OverlayDevice::drop_unchanged_sectors() {
  std::vector<DiskRange> ranges;
  ranges.reserve(sectors_.size());
  for (const auto& [offset, sector] : sectors_) {
    ranges.push_back({offset, kSectorBytes});
  }
  co_return co_await read_ranges(base_, ranges, [&](size_t index, ByteSpan content) {
    if (const auto sector = sectors_.find(ranges[index].address);
        std::ranges::equal(sector->second, content)) {
      sectors_.erase(sector);
    }
  });
}

}  // namespace tandemfs
