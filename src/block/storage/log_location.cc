#include "block/storage/log_location.h"

#include <spdlog/spdlog.h>

#include "base/file_descriptor.h"
#include "block/storage/log_area_file.h"
#include "block/storage/log_format.h"
#include "format/superblock.h"

namespace tandemfs {
namespace {

static_assert(kMinLogAreaBytes >= kMinLogBytes);

class SidecarLocation final : public LogLocation {
 public:
  SidecarLocation(File& image, bool is_area_known)
      : LogLocation(image), path_(get_log_path(image.get_path())), is_area_known_(is_area_known) {}

  bool is_log_area() const override { return false; }
  std::string get_name() const override { return path_.string(); }

  std::string describe_missing_log() const override {
    return fmt::format(
        "{} is incomplete without its intent log {}; {}restore that file, or run fsck --repair "
        "--salvage-log to give up its writes",
        get_image().get_path().string(), path_.string(),
        is_area_known_
            ? ""
            : "the superblock, which locates the log of a raw device, is invalid or exceeds it, so "
              "first run fsck --repair. If that fails, ");
  }

  Result<std::unique_ptr<File>> open_log(FileAccess access) override {
    auto log = open_file(path_, access);
    return !log && log.error().code == ENOENT ? nullptr : std::move(log);
  }

  Result<std::unique_ptr<File>> create_log(uint64_t log_bytes) override {
    if (get_image().get_kind() == FileKind::kRawDevice) {
      return make_missing_log_area_error(get_image().get_path());
    }
    TRY(remove_log());
    const Status status = create_file(
        path_, round_down(std::max(log_bytes, kMinLogBytes), kBlockBytes), Allocation::kReserved);
    if (!status && (status.error().code == ENOSPC || status.error().code == EDQUOT)) {
      spdlog::warn("using group_sync until the next start: {}", status.error().to_string());
      return nullptr;
    }
    TRY(status);
    return open_file(path_, FileAccess::kDirect);
  }

  Status remove_log() override { return remove_file(path_); }

  Status remove_damaged_log() override {
    std::error_code error;
    rename(path_, choose_damaged_log_path(), error);
    if (error && error.value() != ENOENT) {
      return make_system_error(error.value(), "cannot rename " + path_.string());
    }
    return sync_parent_directory(path_);
  }

  std::filesystem::path choose_damaged_log_path() const override {
    const std::string base_path = path_.string() + ".damaged";
    std::filesystem::path path = base_path;
    for (int number = 1; exists(path); ++number) {
      path = fmt::format("{}.{}", base_path, number);
    }
    return path;
  }

 private:
  const std::filesystem::path path_;
  const bool is_area_known_;
};

class AreaLocation final : public LogLocation {
 public:
  AreaLocation(File& image, const LogArea& area) : LogLocation(image), area_(area) {}

  bool is_log_area() const override { return true; }
  std::string get_name() const override { return "in " + get_image().get_path().string(); }

  std::string describe_missing_log() const override {
    return fmt::format(
        "{} is incomplete without its intent log, and its log area is empty; restore the whole "
        "device, or run fsck --repair --salvage-log to give up the log's writes",
        get_image().get_path().string());
  }

  // An invalid header, such as the zeros of a copied export, counts only if the stamp needs a log.
  Result<std::unique_ptr<File>> open_log(FileAccess /*access*/) override {
    const auto header = TRY(read_sector_struct<LogHeader>(get_image(), area_.first_address));
    const bool has_log = has_valid_checksum(header)
                             ? !is_empty_log_header(header)
                             : TRY(read_image_stamp(get_image())).run_id != 0;
    return has_log ? open_log_area_file(get_image(), area_) : nullptr;
  }

  // The groups of earlier logs stay, and are invalid under the new log's id.
  Result<std::unique_ptr<File>> create_log(uint64_t /*log_bytes*/) override {
    TRY(write_empty_header());
    return open_log_area_file(get_image(), area_);
  }

  Status remove_log() override {
    return TRY(open_log(FileAccess::kReadOnly)) ? write_empty_header() : Status();
  }

  Status remove_damaged_log() override { return write_empty_header(); }

 private:
  Status write_empty_header() {
    return get_image().write(area_.first_address, encode_empty_log_header(), Durability::kDurable);
  }

  const LogArea area_;
};

}  // namespace

std::filesystem::path get_log_path(const std::filesystem::path& image_path) {
  std::error_code error;
  const std::filesystem::path target = std::filesystem::canonical(image_path, error);
  return (error ? image_path : target).string() + ".log";
}

Result<std::optional<LogArea>> read_log_area(File& image) {
  if (image.get_size() < kSectorBytes) {
    return std::nullopt;
  }
  std::array<uint8_t, kSectorBytes> sector;
  TRY(image.read(0, sector));
  return decode_log_area(sector, image.get_size());
}

tl::unexpected<Error> make_missing_log_area_error(const std::filesystem::path& image_path) {
  return make_error(EINVAL, fmt::format("{} has no area for an intent log; fsck --repair reserves "
                                        "one, if the journals are large enough",
                                        image_path.string()));
}

Result<bool> has_valid_log_header(File& image, const LogArea& area) {
  return has_valid_checksum(TRY(read_sector_struct<LogHeader>(image, area.first_address)));
}

Result<std::unique_ptr<LogLocation>> LogLocation::find(File& image,
                                                       const std::optional<LogArea>& area) {
  if (area && area->get_bytes() != 0) {
    auto location = std::make_unique<AreaLocation>(image, *area);
    // An invalid header says nothing against IMAGE.log: a copy of the export has one.
    if (image.get_kind() == FileKind::kRawDevice ||
        (TRY(location->open_log(FileAccess::kReadOnly)) &&
         (TRY(has_valid_log_header(image, *area)) || !exists(get_log_path(image.get_path()))))) {
      return location;
    }
  }
  return std::make_unique<SidecarLocation>(image, area.has_value());
}

}  // namespace tandemfs
