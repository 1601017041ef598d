#include "block/image_file.h"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/use_future.hpp>
#include <future>
#include <unordered_map>

#include "block/storage/log_file.h"
#include "block/storage/log_reader.h"
#include "block/storage/volume_ownership.h"
#include "runtime/wait.h"

namespace tandemfs {
namespace {

bool is_read_only(ImageAccess access) {
  return access == ImageAccess::kReadOnly || access == ImageAccess::kSnapshot;
}

constexpr size_t kReadThreadCount = 32;

class ImageFile final : public OfflineImage {
 public:
  explicit ImageFile(std::unique_ptr<File> image) : image_(std::move(image)) {}
  ~ImageFile() override {
    if (!ownership_ && !preparation_status_) {
      return;
    }
    const Status status = preparation_status_ ? release_volume() : ownership_->undo_acquisition();
    if (!status) {
      spdlog::error("cannot release the volume: {}", status.error().to_string());
    }
  }

  Status initialize(ImageAccess access, const LogRecoveryOptions& options) {
    const std::optional<OwnerRecord> owner = TRY(read_owner_record(*image_));
    if (!is_read_only(access)) {
      ownership_ = TRY(VolumeOwnership::acquire(*image_));
    } else if (access != ImageAccess::kSnapshot && owner &&
               classify_owner(*owner, OwnerRecord::create_local(*image_)) ==
                   OwnerStatus::kForeign) {
      spdlog::warn("{} has not been released on {}; results are invalid if it is in use there",
                   image_->get_path().string(), owner->describe_owner());
    }
    std::optional<LogArea> area = TRY(read_log_area(*image_));
    const bool is_superblock_lost = !area && options.find_log_area;
    if (is_superblock_lost) {
      area = TRY(options.find_log_area(*this));
    }
    log_location_ = TRY(LogLocation::find(*image_, area));
    if (access == ImageAccess::kSalvage && ownership_ && TRY(is_salvaged_without_loss(*image_))) {
      log_damage_ = "an interrupted repair has applied every write of the corrupt intent log";
      return {};
    }
    if (options.restores_stamp && TRY(load_log_of_lost_stamp())) {
      return {};
    }
    Status status = (owner ? check_log_present(*log_location_) : Status()).and_then([this] {
      return load_intact_log();
    });
    if (status) {
      return is_superblock_lost ? detect_erased_log(*area) : status;
    }
    const int code = status.error().code;
    if (access != ImageAccess::kSalvage || (!ownership_ && !log_location_->is_log_area())) {
      return status;
    }
    if (code == EXDEV && log_location_->is_log_area()) {  // Unlike a file, it cannot be moved away.
      give_up_log("belongs to another state of the volume");
      return {};
    }
    return code == ENOENT || code == EUCLEAN ? load_damaged_log() : status;
  }

  const std::string& get_log_damage() const override { return log_damage_; }
  bool has_lost_writes() const override { return has_lost_writes_; }

  uint64_t get_size() const override { return round_down(image_->get_size(), kSectorBytes); }

  bool is_raw_device() const override { return image_->get_kind() == FileKind::kRawDevice; }

  void start_read_threads() override {
    CHECK(!ownership_);
    read_threads_.emplace(kReadThreadCount);
  }

  Task<Result<Bytes>> read(uint64_t offset, uint64_t length) override {
    if (!read_threads_) {
      co_return read_sectors(offset, length);
    }
    std::future<Result<Bytes>> data = boost::asio::post(
        *read_threads_,
        boost::asio::use_future([=, this] { return read_sectors(offset, length); }));
    co_await sleep_for(Duration::zero());  // Other tasks start their reads meanwhile.
    co_return data.get();
  }

  Task<Status> write(uint64_t offset, ByteSpan data, Durability durability) override {
    CO_TRY(check_range(offset, data.size()));
    const uint64_t end = offset + data.size();
    CO_TRY(prepare_for_writes());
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

  Task<Status> flush() override {
    CO_TRY(prepare_for_writes());
    co_return image_->sync();
  }

  Task<Status> discard(uint64_t offset, uint64_t length) override {
    CO_TRY(check_range(offset, length));
    CO_TRY(prepare_for_writes());
    CO_TRY(image_->discard(offset, length));
    co_return Status();
  }

 private:
  Result<Bytes> read_sectors(uint64_t offset, uint64_t length) const {
    TRY(check_range(offset, length));
    Bytes data(length);
    TRY(image_->read(offset, data));
    for (uint64_t done = 0; done < length && !logged_sectors_.empty(); done += kSectorBytes) {
      if (const auto entry = logged_sectors_.find(offset + done); entry != logged_sectors_.end()) {
        std::ranges::copy(entry->second, &data[done]);
      }
    }
    return data;
  }

  Status release_volume() {
    TRY(image_->sync());
    if (!log_damage_.empty() && *preparation_status_) {
      TRY(write_image_stamp(*image_, ImageStamp(), Durability::kDurable));
    }
    return ownership_ ? ownership_->release() : Status();
  }

  Status load_intact_log() {
    log_ = TRY(open_initialized_log(*log_location_, FileAccess::kReadOnly));
    if (log_) {
      log_reader_ = TRY(LogReader::open(*log_, *image_));
    }
    return index_log();
  }

  // Returns false if the image has its stamp, or no log.
  Result<bool> load_log_of_lost_stamp() {
    log_ = TRY(log_location_->open_log(FileAccess::kReadOnly));
    if (!log_) {
      return false;
    }
    log_reader_ = TRY(LogReader::open(*log_, *image_, /*restores_stamp=*/true));
    if (!log_reader_ || !log_reader_->get_restored_stamp()) {
      log_reader_.reset();
      log_.reset();
      return false;
    }
    TRY(index_log());
    log_damage_ = "the image's stamp was lost, and is restored from its intent log";
    return true;
  }

  void give_up_log(std::string_view damage) {
    log_reader_.reset();
    logged_sectors_.clear();
    has_lost_writes_ = true;
    log_damage_ =
        fmt::format("the intent log {} {}; its writes are lost", log_location_->get_name(), damage);
  }

  // Damage to the start of a device can erase the stamp together with the log that it requires.
  Status detect_erased_log(const LogArea& area) {
    if (log_ || area.get_bytes() == 0) {
      return {};
    }
    // An interrupted repair of that damage has left a stamp that requires a log.
    const ImageStamp stamp = TRY(read_image_stamp(*image_));
    if (is_stamp_lost(stamp) ? !TRY(has_valid_log_header(*image_, area)) : stamp.run_id != 0) {
      give_up_log("may have been erased together with the superblock");
    }
    return {};
  }

  Status load_damaged_log() {
    log_ = TRY(log_location_->open_log(FileAccess::kReadOnly));
    if (!log_) {
      give_up_log("is missing");
      return {};
    }
    log_reader_ = TRY(LogReader::open_damaged(*log_, *image_));
    has_lost_writes_ = !log_reader_ || log_reader_->has_lost_groups();
    TRY(index_log());
    const std::string kept_path = log_location_->choose_damaged_log_path();
    log_damage_ = fmt::format(
        "the intent log {} is corrupt{}; its intact groups hold {} sectors, and the writes of any "
        "others are lost",
        log_location_->get_name(), kept_path.empty() ? "" : ", and is kept as " + kept_path,
        logged_sectors_.size());
    return {};
  }

  // Makes reads return what the replay of the log would leave.
  Status index_log() {
    if (!log_reader_) {
      return {};
    }
    TRY(log_reader_->visit_records([this](uint64_t offset, ByteSpan data) {
      for (uint64_t done = 0; done < data.size(); done += kSectorBytes) {
        std::copy_n(&data[done], kSectorBytes, logged_sectors_[offset + done].begin());
      }
      return Status();
    }));
    return {};
  }

  Status prepare_for_writes() {
    if (!preparation_status_) {
      preparation_status_ = apply_log().and_then([this] { return erase_foreign_reserved_area(); });
    }
    return *preparation_status_;
  }

  Status apply_log() {
    if (log_reader_ && log_reader_->get_restored_stamp()) {
      TRY(write_image_stamp(*image_, *log_reader_->get_restored_stamp(), Durability::kDurable));
    } else if (!log_damage_.empty()) {
      TRY(salvage_image(*log_location_, log_reader_));
    }
    logged_sectors_.clear();
    log_reader_.reset();
    log_.reset();
    return recover_image(*log_location_);
  }

  // An image without an owner is about to become a volume.
  Status erase_foreign_reserved_area() {
    if (ownership_ || get_size() < kReservedAreaEnd) {
      return {};
    }
    // The stamp of a salvage shows its loss until release_volume.
    const uint64_t begin = kImageStampOffset + (has_lost_writes_ ? kSectorBytes : 0);
    return image_->write(begin, Bytes(kReservedAreaEnd - begin), Durability::kDurable);
  }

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
  std::optional<Status> preparation_status_;  // nullopt until the first change.
  std::string log_damage_;
  bool has_lost_writes_ = false;
  std::unique_ptr<LogLocation> log_location_;
  std::unique_ptr<File> log_;
  std::optional<LogReader> log_reader_;
  // By image offset. They differ from the log's file where the reader has corrected a byte.
  std::unordered_map<uint64_t, std::array<uint8_t, kSectorBytes>> logged_sectors_;
  std::optional<boost::asio::thread_pool> read_threads_;  // Last, because they use other members.
};

}  // namespace

Result<std::unique_ptr<OfflineImage>> open_image_file(const std::filesystem::path& path,
                                                      ImageAccess access,
                                                      const LogRecoveryOptions& options) {
  auto device = std::make_unique<ImageFile>(
      TRY(open_file(path, is_read_only(access) ? FileAccess::kReadOnly : FileAccess::kReadWrite)));
  TRY(device->initialize(access, options));
  return device;
}

Status take_over_image(const std::filesystem::path& path, const HostFenceFunction& fence_host) {
  const std::unique_ptr<File> image = TRY(open_file(path, FileAccess::kReadWrite));
  if (!TRY(VolumeOwnership::acquire(*image, ForeignOwnerPolicy::kTakeOver, fence_host))) {
    return make_error(EINVAL, path.string() + " is not a tandemfs volume");
  }
  return {};
}

Status create_image_file(const std::filesystem::path& path, uint64_t size_bytes) {
  if (const std::filesystem::path log_path = get_log_path(path); exists(log_path)) {
    return make_error(
        EEXIST,
        fmt::format("{} is the intent log of an earlier image; move it to that image, or delete it",
                    log_path.string()));
  }
  return create_file(path, size_bytes, Allocation::kSparse);
}

}  // namespace tandemfs
