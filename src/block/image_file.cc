#include "block/image_file.h"

#include <spdlog/spdlog.h>

#include <boost/unordered/unordered_flat_map.hpp>

#include "block/storage/log_reader.h"
#include "block/storage/sidecar_files.h"

namespace tandemfs {
namespace {

class ImageFile final : public BlockDevice {
 public:
  explicit ImageFile(std::unique_ptr<File> image) : image_(std::move(image)) {}

  // Indexes the intent log, so that reads return what its replay would leave.
  Status load_overlay() {
    log_ = TRY(open_log_file(*image_));
    if (!log_) {
      return {};
    }
    auto reader = LogReader::open(*log_, *image_);
    if (!reader && reader.error().code == EXDEV) {
      spdlog::warn("ignored: {}", reader.error().message);
      return {};
    }
    log_reader_ = TRY(std::move(reader));
    if (!log_reader_) {
      return {};
    }
    return log_reader_->visit_records([this](uint64_t offset, ByteSpan data, uint64_t position) {
      for (uint64_t done = 0; done < data.size(); done += kSectorBytes) {
        log_positions_[offset + done] = position + done;
      }
      return Status();
    });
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
    co_return image_->write(offset, data, durability);
  }

  Task<Status> flush() override { co_return image_->sync(); }

  Task<Status> discard(uint64_t offset, uint64_t length) override {
    CO_TRY(check_range(offset, length));
    co_return image_->discard(offset, length);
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
  std::unique_ptr<File> log_;
  std::optional<LogReader> log_reader_;
  boost::unordered_flat_map<uint64_t, uint64_t> log_positions_;  // By the sector's image offset.
};

}  // namespace

Result<std::unique_ptr<BlockDevice>> open_image_file(const std::filesystem::path& path,
                                                     ImageAccess access) {
  if (access == ImageAccess::kExclusive) {
    std::unique_ptr<File> image = TRY(open_file(path, FileAccess::kReadWrite));
    TRY(recover_image(*image));
    return std::make_unique<ImageFile>(std::move(image));
  }
  auto device = std::make_unique<ImageFile>(TRY(open_file(path, FileAccess::kReadOnly)));
  TRY(device->load_overlay());
  return device;
}

Status create_image_file(const std::filesystem::path& path, uint64_t size_bytes) {
  TRY(create_file(path, size_bytes, Allocation::kSparse));
  return remove_file(get_log_path(path));  // It would belong to a deleted image.
}

}  // namespace tandemfs
