#pragma once

// The file of the intent log, which lies beside its image.

#include "block/storage/log_reader.h"

namespace tandemfs {

// IMAGE.log, beside the target if `image_path` is a symbolic link. It exists only while a block
// server runs and after one that did not stop cleanly.
std::filesystem::path get_log_path(const std::filesystem::path& image_path);

// Returns null if the image has no log, or one without a header. Fails as LogReader::open does.
Result<std::unique_ptr<File>> open_initialized_log(File& image, FileAccess access);

// Opens the log of an unclean stop, whatever its size, or else creates one of about `log_bytes`.
// Returns null if the filesystem has no space for it.
Result<std::unique_ptr<File>> open_or_create_log_file(File& image, uint64_t log_bytes);

// Fails with ENOENT if the stamp of `image`, which holds a volume, requires a log that is absent,
// and with EUCLEAN if that log has no valid header.
Status check_log_present(File& image);

// Replays and removes the image's log, if it has one.
Status recover_image(File& image);

// IMAGE.log.damaged, with a number appended if that exists.
std::filesystem::path choose_damaged_log_path(const File& image);

// Writes the records of `reader`, and renames the log to choose_damaged_log_path. The stamp then
// requires a log that cannot exist, so the image stays refused until the caller erases the stamp.
Status salvage_image(File& image, const std::optional<LogReader>& reader);

// Whether salvage_image has applied every write of the log, and its stamp has not been erased yet.
Result<bool> is_salvaged_without_loss(File& image);

}  // namespace tandemfs
