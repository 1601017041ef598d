#include "cli/snapshot/reflink_copy.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include "block/storage/change_tracker.h"

namespace tandemfs {
namespace {

// The server's writes wait for one step, which has at most 1,024 extents.
constexpr uint64_t kStepBytes = 4 * kMebibyte;

}  // namespace

Task<Result<ReflinkCopy>> ReflinkCopy::start(BlockClient& client, ServedFile file,
                                             std::filesystem::path source_path,
                                             std::filesystem::path target_path) {
  ReflinkCopy copy(client, file, std::move(source_path));
  CO_TRY(copy.open_files(target_path));
  CO_TRY(co_await client.take_changed_regions(file));  // Starts their collection.
  CO_TRY(copy.copy_size());
  CO_TRY(copy.copy_all_data());
  co_return copy;
}

Task<Status> ReflinkCopy::copy_changes() {
  const std::vector<uint64_t> indexes = CO_TRY(co_await client_->take_changed_regions(file_));
  CO_TRY(copy_size());
  for (const uint64_t index : indexes) {
    CO_TRY(copy_range(index * kChangeRegionBytes, kChangeRegionBytes));
  }
  co_return Status();
}

Status ReflinkCopy::open_files(const std::filesystem::path& target_path) {
  source_ = FileDescriptor(open(source_path_.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat attributes{};
  if (!source_ || fstat(source_.get(), &attributes) != 0) {
    return make_copy_error();
  }
  target_ = FileDescriptor(open(target_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC,
                                attributes.st_mode & ACCESSPERMS));
  if (!target_ || fchown(target_.get(), attributes.st_uid, attributes.st_gid) != 0) {
    return make_copy_error();
  }
  return {};
}

Status ReflinkCopy::copy_size() {
  const off_t size = lseek(source_.get(), 0, SEEK_END);
  if (size < 0 || (std::cmp_not_equal(size, size_) && ftruncate(target_.get(), size) != 0)) {
    return make_copy_error();
  }
  size_ = size;
  return {};
}

Status ReflinkCopy::copy_all_data() const {
  for (uint64_t offset = 0; offset < size_; offset += kStepBytes) {
    const off_t data_offset = lseek(source_.get(), static_cast<off_t>(offset), SEEK_DATA);
    if (data_offset < 0) {
      return errno == ENXIO ? Status() : make_copy_error();
    }
    offset = round_down(data_offset, kStepBytes);
    TRY(copy_range(offset, kStepBytes));
  }
  return {};
}

// A hole of the source becomes a hole of the target.
Status ReflinkCopy::copy_range(uint64_t offset, uint64_t length) const {
  if (offset >= size_) {
    return {};
  }
  const file_clone_range range{.src_fd = source_.get(),
                               .src_offset = offset,
                               .src_length = std::min(length, size_ - offset),
                               .dest_offset = offset};
  return ioctl(target_.get(), FICLONERANGE, &range) == 0 ? Status() : make_copy_error();
}

tl::unexpected<Error> ReflinkCopy::make_copy_error() const {
  const int code = errno;
  return make_system_error(code, "cannot make a reflink of " + source_path_.string());
}

}  // namespace tandemfs
