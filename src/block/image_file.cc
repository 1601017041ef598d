#include "block/image_file.h"

#include <spdlog/spdlog.h>

#include <boost/unordered/unordered_flat_map.hpp>

#include "block/storage/log_file.h"
#include "block/storage/log_reader.h"
#include "block/storage/volume_ownership.h"

namespace tandemfs {
namespace {

class ImageFile final : public BlockDevice {
 public:
  explicit ImageFile(std::unique_ptr<File> image) : image_(std::move(image)) {}
  ~ImageFile() override {
    if (!ownership_) {
      return;
    }
    if (const Status status = image_->sync().and_then([this] { return ownership_->release(); });
        !status) {
      spdlog::error("cannot release the volume: {}", status.error().to_string());
    }
  }

  Status acquire_and_recover() {
    auto ownership = TRY(VolumeOwnership::acquire(*image_));
    if (Status status = recover_image(*image_); !status || !ownership) {
      std::ignore = ownership && ownership->undo_acquisition();
      return status;
    }
    ownership_ = std::move(ownership);
    if (TRY(read_sector_struct<ImageStamp>(*image_, kImageStampOffset)).run_id == 0) {
      return {};
    }
    spdlog::warn("the intent log of {} is missing; its writes are lost",
                 image_->get_path().string());
    return write_sector_struct(*image_, kImageStampOffset, ImageStamp(), Durability::kDurable);
  }

  // Indexes the intent log, so that reads return what its replay would leave.
  Status load_overlay() {
    if (const std::optional<OwnerRecord> owner = TRY(read_owner_record(*image_))) {
      TRY(check_log_present(*image_));
      if (classify_owner(*owner, OwnerRecord::create_local(*image_)) == OwnerStatus::kForeign) {
        spdlog::warn("{} has not been released on {}; results are invalid if it is in use there",
                     image_->get_path().string(), owner->describe_owner());
      }
    }
    log_ = TRY(open_initialized_log(*image_, FileAccess::kReadOnly));
    if (log_) {
      log_reader_ = TRY(LogReader::open(*log_, *image_));
    }
    if (!log_reader_) {
      return {};
    }
    TRY(log_reader_->visit_records([this](uint64_t offset, ByteSpan data, uint64_t position) {
      for (uint64_t done = 0; done < data.size(); done += kSectorBytes) {
        log_positions_[offset + done] = position + done;
      }
      return Status();
    }));
    return {};
  }

  uint64_t get_size() const override { return round_down(image_->get_size(), kSectorBytes); }

  Task<Result<Bytes>> read(uint64_t offset, uint64_t length) override {
    CO_TRY(check_range(offset, length));
    Bytes data(length);
    CO_TRY(image_->read(offset, data));
    for (uint64_t done = 0; done < length && !log_positions_.empty(); done += kSectorBytes) {
      if (const auto entry = log_positions_.find(offset + done); entry != log_positions_.end()) {
        CO_TRY(log_reader_->read_ring(entry->second, std::span(data).subspan(done, kSectorBytes)));
      }
    }
    co_return std::move(data);
  }

  Task<Status> write(uint64_t offset, ByteSpan data, Durability durability) override {
    CO_TRY(check_range(offset, data.size()));
    const uint64_t end = offset + data.size();
    // The image is about to become a volume, whose reserved area must not hold other data.
    if (!ownership_ && get_size() >= kReservedAreaEnd &&
        !std::exchange(is_reserved_area_erased_, true)) {
      CO_TRY(image_->write(kReservedAreaBegin, Bytes(kReservedAreaEnd - kReservedAreaBegin),
                           Durability::kDurable));
    }
    if (offset >= kReservedAreaEnd || end <= kReservedAreaBegin) {
      co_return image_->write(offset, data, durability);
    }
    if (offset < kReservedAreaBegin) {
      CO_TRY(image_->write(offset, data.first(kReservedAreaBegin - offset), durability));
    }
    if (end > kReservedAreaEnd) {
      CO_TRY(image_->write(kReservedAreaEnd, data.last(end - kReservedAreaEnd), durability));
    }
    co_return Status();
  }

  Task<Status> flush() override { co_return image_->sync(); }

  Task<Status> discard(uint64_t offset, uint64_t length) override {
    CO_TRY(check_range(offset, length));
    CO_TRY(image_->discard(offset, length));
    co_return Status();
  }

 private:
  Status check_range(uint64_t offset, uint64_t length) const {
    if ((offset | length) % kSectorBytes != 0 || offset > get_size() ||
        length > get_size() - offset) {
      return make_error(EINVAL,
                        fmt::format("offset {} and length {} are not whole sectors of {}, "
                                    "which has {} bytes",
                                    offset, length, image_->get_path().string(), get_size()));
    }
    return {};
  }

  std::unique_ptr<File> image_;
  std::unique_ptr<VolumeOwnership> ownership_;
  bool is_reserved_area_erased_ = false;
  std::unique_ptr<File> log_;
  std::optional<LogReader> log_reader_;
  boost::unordered_flat_map<uint64_t, uint64_t> log_positions_;  // By the sector's image offset.
};

}  // namespace

Result<std::unique_ptr<BlockDevice>> open_image_file(const std::filesystem::path& path,
                                                     ImageAccess access) {
  if (access == ImageAccess::kExclusive) {
    auto device = std::make_unique<ImageFile>(TRY(open_file(path, FileAccess::kReadWrite)));
    TRY(device->acquire_and_recover());
    return device;
  }
  auto device = std::make_unique<ImageFile>(TRY(open_file(path, FileAccess::kReadOnly)));
  TRY(device->load_overlay());
  return device;
}

Status take_over_image(const std::filesystem::path& path) {
  const std::unique_ptr<File> image = TRY(open_file(path, FileAccess::kReadWrite));
  if (!TRY(VolumeOwnership::acquire(*image, ForeignOwnerPolicy::kTakeOver))) {
    return make_error(EINVAL, path.string() + " is not a tandemfs volume");
  }
  return {};
}

Status create_image_file(const std::filesystem::path& path, uint64_t size_bytes) {
  TRY(create_file(path, size_bytes, Allocation::kSparse));
  return remove_file(get_log_path(path));  // It would belong to a deleted image.
}

}  // namespace tandemfs
