#include "block/storage/log_file.h"

#include <fmt/format.h>

#include "block/storage/log_reader.h"

namespace tandemfs {

std::filesystem::path get_log_path(const std::filesystem::path& image_path) {
  std::error_code error;
  const std::filesystem::path target = std::filesystem::canonical(image_path, error);
  return (error ? image_path : target).string() + ".log";
}

Result<std::unique_ptr<File>> open_log_file(const File& image, FileAccess access) {
  auto log = open_file(get_log_path(image.get_path()), access);
  if (!log && log.error().code == ENOENT) {
    return nullptr;
  }
  return log;
}

Status check_log_present(File& image) {
  if (TRY(read_sector_struct<ImageStamp>(image, kImageStampOffset)).run_id == 0) {
    return {};
  }
  const std::unique_ptr<File> log = TRY(open_log_file(image, FileAccess::kReadOnly));
  if (log && TRY(LogReader::open(*log, image))) {
    return {};
  }
  return make_error(
      ENOENT, fmt::format("{} is incomplete without its intent log {}; restore that "
                          "file, or run fsck --repair to give up its writes",
                          image.get_path().string(), get_log_path(image.get_path()).string()));
}

Status recover_image(File& image) {
  const std::unique_ptr<File> log = TRY(open_log_file(image, FileAccess::kReadWrite));
  if (!log) {
    return {};
  }
  TRY(replay_log(*log, image));
  return remove_file(log->get_path());
}

}  // namespace tandemfs
