#include "block/storage/log_file.h"

#include <spdlog/spdlog.h>

#include "base/file_descriptor.h"
#include "block/storage/image_store.h"

namespace tandemfs {
namespace {

// The `run_id` of a stamp without a `log_id`, from a salvage until the end of its repair.
constexpr uint64_t kLossySalvageRunId = 1;
constexpr uint64_t kLosslessSalvageRunId = 2;

}  // namespace

std::filesystem::path get_log_path(const std::filesystem::path& image_path) {
  std::error_code error;
  const std::filesystem::path target = std::filesystem::canonical(image_path, error);
  return (error ? image_path : target).string() + ".log";
}

Result<std::unique_ptr<File>> open_initialized_log(File& image, FileAccess access) {
  auto log = open_file(get_log_path(image.get_path()), access);
  if (!log && log.error().code == ENOENT) {
    return nullptr;
  }
  if (log && !TRY(LogReader::open(**log, image))) {
    return nullptr;
  }
  return log;
}

Result<std::unique_ptr<File>> open_or_create_log_file(File& image, uint64_t log_bytes) {
  if (image.get_kind() == FileKind::kRawDevice) {
    return make_error(EINVAL, "the intent log needs an image file, not a device");
  }
  if (std::unique_ptr<File> log = TRY(open_initialized_log(image, FileAccess::kDirect))) {
    return log;
  }
  const std::filesystem::path path = get_log_path(image.get_path());
  TRY(remove_file(path));
  const Status status = create_file(
      path, round_down(std::max(log_bytes, kMinLogBytes), kBlockBytes), Allocation::kReserved);
  if (!status && (status.error().code == ENOSPC || status.error().code == EDQUOT)) {
    spdlog::warn("using group_sync until the next start: {}", status.error().to_string());
    return nullptr;
  }
  TRY(status);
  return open_file(path, FileAccess::kDirect);
}

Status check_log_present(File& image) {
  if (TRY(read_image_stamp(image)).run_id == 0) {
    return {};
  }
  if (TRY(open_initialized_log(image, FileAccess::kReadOnly))) {
    return {};
  }
  const std::filesystem::path log_path = get_log_path(image.get_path());
  if (exists(log_path)) {
    return make_log_damage_error(log_path, "has no header");
  }
  return make_error(ENOENT,
                    fmt::format("{} is incomplete without its intent log {}; restore that file, or "
                                "run fsck --repair --salvage-log to give up its writes",
                                image.get_path().string(), log_path.string()));
}

Status recover_image(File& image) {
  constexpr uint64_t kRecoveryCacheBytes = 128 * kMebibyte;
  if (const std::unique_ptr<File> log = TRY(open_initialized_log(image, FileAccess::kReadWrite))) {
    TRY(TRY(ImageStore::create(image, log.get(), {.cache_bytes = kRecoveryCacheBytes}))->close());
  }
  return remove_file(get_log_path(image.get_path()));
}

std::filesystem::path choose_damaged_log_path(const File& image) {
  const std::string base_path = get_log_path(image.get_path()).string() + ".damaged";
  std::filesystem::path path = base_path;
  for (int number = 1; exists(path); ++number) {
    path = fmt::format("{}.{}", base_path, number);
  }
  return path;
}

Status salvage_image(File& image, const std::optional<LogReader>& reader) {
  if (reader) {
    TRY(reader->visit_records([&](uint64_t offset, ByteSpan data) {
      return image.write(offset, data, Durability::kVolatile);
    }));
    TRY(image.sync());
    // Before the rename, after which nothing else shows that the log was complete.
    if (!reader->has_lost_groups()) {
      TRY(write_image_stamp(image, {.run_id = kLosslessSalvageRunId}, Durability::kDurable));
    }
  }
  const std::filesystem::path log_path = get_log_path(image.get_path());
  std::error_code error;
  rename(log_path, choose_damaged_log_path(image), error);
  if (error && error.value() != ENOENT) {
    return make_system_error(error.value(), "cannot rename " + log_path.string());
  }
  TRY(sync_parent_directory(log_path));
  if (TRY(is_salvaged_without_loss(image))) {
    return {};
  }
  return write_image_stamp(image, {.run_id = kLossySalvageRunId}, Durability::kDurable);
}

Result<bool> is_salvaged_without_loss(File& image) {
  const auto stamp = TRY(read_image_stamp(image));
  return stamp.log_id == 0 && stamp.run_id == kLosslessSalvageRunId;
}

}  // namespace tandemfs
