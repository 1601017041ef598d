#pragma once

#include "block/storage/file.h"
#include "format/log_area.h"

namespace tandemfs {

// The log area of `image`, which outlives the result, as one contiguous file. Its writes pass the
// image's gate, and its syncs are those of the image, so that a failed one fails both.
std::unique_ptr<File> open_log_area_file(File& image, const LogArea& area);

}  // namespace tandemfs
