#include "fsck/overlay_device.h"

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

}  // namespace tandemfs
