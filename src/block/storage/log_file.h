#pragma once

// Opens, replays and gives up an image's intent log, at either location.

#include "block/storage/log_location.h"
#include "block/storage/log_reader.h"

namespace tandemfs {

// Returns null if the image has no log, or one without a header. Fails as LogReader::open does.
Result<std::unique_ptr<File>> open_initialized_log(LogLocation& location, FileAccess access);

// Opens the log of an unclean stop, whatever its size, or else calls LogLocation::create_log.
Result<std::unique_ptr<File>> open_or_create_log_file(LogLocation& location, uint64_t log_bytes);

// Fails with ENOENT if the stamp of the image, which holds a volume, requires a log that is absent,
// and with EUCLEAN if that log has no valid header.
Status check_log_present(LogLocation& location);

// Replays and removes the image's log, if it has one.
Status recover_image(LogLocation& location);

// Writes the records of `reader`, and calls LogLocation::remove_damaged_log. The stamp then
// requires a log that cannot exist, so the image stays refused until the caller erases the stamp.
Status salvage_image(LogLocation& location, const std::optional<LogReader>& reader);

// Whether salvage_image has applied every write of the log, and its stamp has not been erased yet.
Result<bool> is_salvaged_without_loss(File& image);

}  // namespace tandemfs
