#pragma once

#include "block/storage/block_cache.h"
#include "block/storage/log_reader.h"

namespace tandemfs {

// Makes the log's records dirty blocks of an empty cache, and returns the position at which the log
// ends. Writes to the image only if they do not all fit, and only after verifying the whole log.
Result<uint64_t> load_log_into_cache(const LogReader& reader, BlockCache& cache);

// Makes `image` complete without `log`, which is initialized.
Status apply_log_to_image(File& log, File& image);

}  // namespace tandemfs
