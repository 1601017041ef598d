#include "block/storage/write_probe.h"

namespace tandemfs {

Result<bool> probe_writes(File& image) {
  const AlignedBlock zeros{};
  const Status status = image.write(kWriteProbeOffset, zeros, Durability::kVolatile);
  if (!status && status.error().code != EBADE) {
    return make_error(status.error().code,
                      "the device rejects writes: " + status.error().to_string());
  }
  return status.has_value();
}

}  // namespace tandemfs
