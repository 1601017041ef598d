#include "block/storage/file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <sys/vfs.h>

#include <atomic>
#include <boost/align/aligned_allocator.hpp>
#include <mutex>
#include <shared_mutex>

#include "base/file_descriptor.h"

namespace tandemfs {
namespace {

tl::unexpected<Error> make_file_error(std::string_view call, const std::filesystem::path& path) {
  const int code = errno;
  return make_system_error(code, fmt::format("cannot {} {}", call, path.string()));
}

using AlignedBytes =
    std::vector<uint8_t, boost::alignment::aligned_allocator<uint8_t, kBlockBytes>>;

class SystemFile final : public File {
 public:
  SystemFile(std::filesystem::path path, FileDescriptor descriptor, FileKind kind, FileId id,
             uint64_t device_number, uint64_t alignment, std::span<uint8_t> mapping)
      : path_(std::move(path)),
        descriptor_(std::move(descriptor)),
        kind_(kind),
        id_(id),
        device_number_(device_number),
        alignment_(alignment),
        mapping_(mapping),
        size_(mapping.size()) {}
  ~SystemFile() override {
    if (!mapping_.empty()) {
      munmap(mapping_.data(), mapping_.size());
    }
  }

  const std::filesystem::path& get_path() const override { return path_; }
  FileKind get_kind() const override { return kind_; }
  FileId get_id() const override { return id_; }
  uint64_t get_device_number() const override { return device_number_; }
  uint64_t get_size() const override { return size_; }

  Status read(uint64_t offset, std::span<uint8_t> output) override {
    if (is_aligned(offset, output)) {
      return transfer("read", preadv2, offset, output, 0);
    }
    const uint64_t begin = round_down(offset, alignment_);
    AlignedBytes buffer(round_up(offset + output.size(), alignment_) - begin);
    TRY(transfer("read", preadv2, begin, buffer, 0));
    std::memcpy(output.data(), &buffer[offset - begin], output.size());
    return {};
  }

  bool read_if_cached(uint64_t offset, std::span<uint8_t> output) override {
    const iovec vector{output.data(), output.size()};
    const int flags = kind_ == FileKind::kMemoryFile ? 0 : RWF_NOWAIT;  // tmpfs refuses the flag.
    return alignment_ == 1 && preadv2(descriptor_.get(), &vector, 1, static_cast<off_t>(offset),
                                      flags) == std::ssize(output);
  }

  Status write(uint64_t offset, ByteSpan data, Durability durability) override {
    AlignedBytes buffer;
    if (!is_aligned(offset, data)) {
      const uint64_t begin = round_down(offset, alignment_);
      buffer.resize(round_up(offset + data.size(), alignment_) - begin);
      if (buffer.size() != data.size()) {
        TRY(read(begin, buffer));
      }
      std::ranges::copy(data, &buffer[offset - begin]);
      offset = begin;
      data = buffer;
    }
    return run_gated_write([&] {
      return transfer("write", pwritev2, offset, data,
                      durability != Durability::kVolatile ? RWF_DSYNC : 0);
    });
  }

  Status discard(uint64_t offset, uint64_t length) override {
    return run_gated_write([&] {
      const int result = fallocate(descriptor_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                   static_cast<off_t>(offset), static_cast<off_t>(length));
      return check_result(result != 0 && errno == EOPNOTSUPP ? 0 : result, "deallocate in");
    });
  }

  Status allocate_size(uint64_t size) override {
    const std::lock_guard lock(mapping_mutex_);
    const uint64_t present_size = lseek(descriptor_.get(), 0, SEEK_END);
    TRY(extend_mapping(size));  // A file that cannot be mapped could not be opened again.
    if (size > present_size && (kind_ == FileKind::kRawDevice ||
                                ftruncate(descriptor_.get(), static_cast<off_t>(size)) != 0)) {
      return make_error(ENOSPC, fmt::format("{} has {} bytes and cannot be extended to {}",
                                            path_.string(), present_size, size));
    }
    return {};
  }

  Status update_size() override {
    const std::lock_guard lock(mapping_mutex_);
    const size_t size = lseek(descriptor_.get(), 0, SEEK_END);
    TRY(extend_mapping(size));
    size_ = size;
    return {};
  }

  Status sync() override { return check_result(fdatasync(descriptor_.get()), "sync"); }

  // Linux implements msync as an fdatasync of the range, however its pages were written.
  Status sync_range(uint64_t offset, uint64_t length) override {
    const std::shared_lock lock(mapping_mutex_);
    const uint64_t begin = round_down(offset, sysconf(_SC_PAGESIZE));
    const uint64_t end = std::min(offset + length, get_size());
    return check_result(msync(mapping_.data() + begin, end - begin, MS_SYNC), "sync");
  }

  Status write_back(uint64_t offset, uint64_t length) override {
    return check_result(
        sync_file_range(descriptor_.get(), static_cast<off_t>(offset), static_cast<off_t>(length),
                        SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER),
        "write back");
  }

  void drop_cached_pages(uint64_t offset, uint64_t length) override {
    posix_fadvise(descriptor_.get(), static_cast<off_t>(offset), static_cast<off_t>(length),
                  POSIX_FADV_DONTNEED);
  }

 private:
  bool is_aligned(uint64_t offset, ByteSpan buffer) const {
    return (offset | buffer.size() | reinterpret_cast<uintptr_t>(buffer.data())) % alignment_ == 0;
  }

  // Requires mapping_mutex_.
  Status extend_mapping(size_t size) {
    size = std::max(size, mapping_.size());
    void* const mapping = mremap(mapping_.data(), mapping_.size(), size, MREMAP_MAYMOVE);
    if (mapping == MAP_FAILED) {
      return make_file_error("map", path_);
    }
    mapping_ = {static_cast<uint8_t*>(mapping), size};
    return {};
  }

  Status check_result(int result, std::string_view call) const {
    if (result != 0) {
      return make_file_error(call, path_);
    }
    return {};
  }

  Status transfer(std::string_view call, decltype(preadv2) function, uint64_t offset,
                  ByteSpan buffer, int flags) const {
    while (!buffer.empty()) {
      const iovec vector{const_cast<uint8_t*>(buffer.data()), buffer.size()};
      const ssize_t count =
          function(descriptor_.get(), &vector, 1, static_cast<off_t>(offset), flags);
      if (count < 0) {
        return make_file_error(call, path_);
      }
      if (count == 0) {
        return make_error(EIO, fmt::format("{} ends before offset {}", path_.string(), offset));
      }
      offset += count;
      buffer = buffer.subspan(count);
    }
    return {};
  }

  std::filesystem::path path_;
  FileDescriptor descriptor_;
  FileKind kind_;
  FileId id_;
  uint64_t device_number_;
  uint64_t alignment_;          // That O_DIRECT requires, or 1.
  std::span<uint8_t> mapping_;  // Inaccessible; it only gives msync its addresses.
  std::shared_mutex mapping_mutex_;
  std::atomic<uint64_t> size_;
};

FileKind get_regular_file_kind(int fd) {
  struct statfs file_system{};
  fstatfs(fd, &file_system);
  return file_system.f_type == TMPFS_MAGIC ? FileKind::kMemoryFile : FileKind::kDiskFile;
}

Status sync_parent_directory(const std::filesystem::path& path) {
  const auto directory = path.has_parent_path() ? path.parent_path() : ".";
  const FileDescriptor descriptor(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor || fsync(descriptor.get()) != 0) {
    return make_file_error("sync", directory);
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<File>> open_file(const std::filesystem::path& path, FileAccess access) {
  const bool is_read_only = access == FileAccess::kReadOnly;
  struct statx attributes{};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_TYPE | STATX_INO | STATX_BTIME, &attributes) != 0) {
    return make_file_error("open", path);
  }
  const bool is_device = S_ISBLK(attributes.stx_mode);
  if (!is_device && !S_ISREG(attributes.stx_mode)) {
    return make_error(EINVAL, path.string() + " is neither a regular file nor a block device");
  }
  const bool is_direct = is_device || access == FileAccess::kDirect;
  // O_EXCL refuses a device that the kernel has mounted.
  FileDescriptor descriptor(open(path.c_str(), O_CLOEXEC | (is_read_only ? O_RDONLY : O_RDWR) |
                                                   (is_device && !is_read_only ? O_EXCL : 0) |
                                                   (is_direct ? O_DIRECT : 0)));
  if (!descriptor) {
    return make_file_error("open", path);
  }
  if (flock(descriptor.get(), (is_read_only ? LOCK_SH : LOCK_EX) | LOCK_NB) != 0) {
    if (errno == EWOULDBLOCK) {
      return make_error(EBUSY, path.string() + " is in use by a block server, mkfs or fsck");
    }
    return make_file_error("lock", path);
  }
  // Readahead would fill megabytes of page cache on the event loop that calls read_if_cached.
  if (access == FileAccess::kReadWrite) {
    posix_fadvise(descriptor.get(), 0, 0, POSIX_FADV_RANDOM);
  }
  const off_t size = lseek(descriptor.get(), 0, SEEK_END);
  if (size < 0) {
    return make_file_error("seek in", path);
  }
  void* mapping =
      size == 0 ? nullptr : mmap(nullptr, size, PROT_NONE, MAP_SHARED, descriptor.get(), 0);
  if (mapping == MAP_FAILED) {
    return make_file_error("map", path);
  }
  const uint64_t birth_time_ns =
      attributes.stx_btime.tv_sec * 1'000'000'000 + attributes.stx_btime.tv_nsec;
  const FileId id = is_device ? FileId() : FileId{attributes.stx_ino, birth_time_ns};
  const FileKind kind = is_device ? FileKind::kRawDevice : get_regular_file_kind(descriptor.get());
  int alignment = is_direct ? kBlockBytes : 1;
  if (is_device && ioctl(descriptor.get(), BLKSSZGET, &alignment) != 0) {
    return make_file_error("get the sector size of", path);
  }
  return std::make_unique<SystemFile>(path, std::move(descriptor), kind, id,
                                      makedev(attributes.stx_rdev_major, attributes.stx_rdev_minor),
                                      alignment, std::span(static_cast<uint8_t*>(mapping), size));
}

Status create_file(const std::filesystem::path& path, uint64_t size, Allocation allocation) {
  const FileDescriptor descriptor(
      open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!descriptor) {
    return make_file_error("create", path);
  }
  const auto length = static_cast<off_t>(size);
  const int result = allocation == Allocation::kSparse ? ftruncate(descriptor.get(), length)
                                                       : fallocate(descriptor.get(), 0, 0, length);
  if (result != 0 || fsync(descriptor.get()) != 0) {
    const int code = errno;
    unlink(path.c_str());
    return make_system_error(code,
                             fmt::format("cannot create {} with {} bytes", path.string(), size));
  }
  return sync_parent_directory(path);
}

Status remove_file(const std::filesystem::path& path) {
  if (unlink(path.c_str()) == 0) {
    return sync_parent_directory(path);
  }
  if (errno != ENOENT) {
    return make_file_error("remove", path);
  }
  return {};
}

}  // namespace tandemfs
