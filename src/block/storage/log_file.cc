#include "block/storage/log_file.h"

#include "block/storage/log_replay.h"

namespace tandemfs {
namespace {

// The `run_id` of a stamp without a `log_id`, from a salvage until the end of its repair.
constexpr uint64_t kLossySalvageRunId = 1;
constexpr uint64_t kLosslessSalvageRunId = 2;

}  // namespace

Result<std::unique_ptr<File>> open_initialized_log(LogLocation& location, FileAccess access) {
  std::unique_ptr<File> log = TRY(location.open_log(access));
  if (log && !TRY(LogReader::open(*log, location.get_image()))) {
    return nullptr;
  }
  return log;
}

Result<std::unique_ptr<File>> open_or_create_log_file(LogLocation& location, uint64_t log_bytes) {
  if (std::unique_ptr<File> log = TRY(open_initialized_log(location, FileAccess::kDirect))) {
    return log;
  }
  return location.create_log(log_bytes);
}

Status check_log_present(LogLocation& location) {
  if (TRY(read_image_stamp(location.get_image())).run_id == 0) {
    return {};
  }
  const std::unique_ptr<File> log = TRY(location.open_log(FileAccess::kReadOnly));
  if (!log) {
    return make_error(ENOENT, location.describe_missing_log());
  }
  if (!TRY(LogReader::open(*log, location.get_image()))) {
    return make_log_damage_error(*log, "has no header");
  }
  return {};
}

Status recover_image(LogLocation& location) {
  if (const auto log = TRY(open_initialized_log(location, FileAccess::kReadWrite))) {
    TRY(apply_log_to_image(*log, location.get_image()));
  }
  return location.remove_log();
}

Status salvage_image(LogLocation& location, const std::optional<LogReader>& reader) {
  File& image = location.get_image();
  if (reader) {
    TRY(reader->visit_records([&](uint64_t offset, ByteSpan data) {
      return image.write(offset, data, Durability::kVolatile);
    }));
    TRY(image.sync());
    // Before the removal, after which nothing else shows that the log was complete.
    if (!reader->has_lost_groups()) {
      TRY(write_image_stamp(image, {.run_id = kLosslessSalvageRunId}, Durability::kDurable));
    }
  }
  // Beside a stamp of no log, only a log area can be given up again. It must not become empty
  // earlier, because a blank stamp would then show no loss.
  if (!location.is_log_area()) {
    TRY(location.remove_damaged_log());
  }
  if (!TRY(is_salvaged_without_loss(image))) {
    TRY(write_image_stamp(image, {.run_id = kLossySalvageRunId}, Durability::kDurable));
  }
  return location.is_log_area() ? location.remove_damaged_log() : Status();
}

Result<bool> is_salvaged_without_loss(File& image) {
  const auto stamp = TRY(read_image_stamp(image));
  return stamp.log_id == 0 && stamp.run_id == kLosslessSalvageRunId;
}

}  // namespace tandemfs
