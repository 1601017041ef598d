#include "block/storage/file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <sys/vfs.h>

#include <array>
#include <thread>

#include "base/counter.h"
#include "base/file_descriptor.h"
#include "block/storage/write_ring.h"

namespace tandemfs {
namespace {

Counter allocation_counter("block.storage.allocations");

tl::unexpected<Error> make_file_error(std::string_view call, const std::filesystem::path& path) {
  const int code = errno;
  return make_system_error(code, fmt::format("cannot {} {}", call, path.string()));
}

class SystemFile final : public File {
 public:
  SystemFile(std::filesystem::path path, FileDescriptor descriptor, FileKind kind, FileId id,
             uint64_t device_number, uint64_t alignment, uint64_t size)
      : path_(std::move(path)),
        descriptor_(std::move(descriptor)),
        kind_(kind),
        id_(id),
        device_number_(device_number),
        alignment_(alignment),
        size_(size) {}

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
    const AlignedBuffer buffer(round_up(offset + output.size(), alignment_) - begin);
    TRY(transfer("read", preadv2, begin, buffer.get_bytes(), 0));
    std::memcpy(output.data(), &buffer.get_bytes()[offset - begin], output.size());
    return {};
  }

  Result<bool> discard(uint64_t offset, uint64_t length) override {
    const Status status = change_range(offset, length, [&] {
      if (kind_ == FileKind::kRawDevice) {
        // On a device, FALLOC_FL_PUNCH_HOLE writes zeros, which dm-thin does not support.
        const std::array range = {offset, length};
        return check_result(ioctl(descriptor_.get(), BLKDISCARD, range.data()), "deallocate in");
      }
      return check_result(fallocate(descriptor_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                    static_cast<off_t>(offset), static_cast<off_t>(length)),
                          "deallocate in");
    });
    if (!status && status.error().code != EOPNOTSUPP) {
      return tl::unexpected(status.error());
    }
    return status.has_value();
  }

  std::vector<DiskRange> list_data_ranges(DiskRange range) override {
    std::vector<DiskRange> ranges;
    const auto end = static_cast<off_t>(range.address + range.length);
    for (auto offset = static_cast<off_t>(range.address); offset < end;) {
      const off_t data = lseek(descriptor_.get(), offset, SEEK_DATA);
      if (data >= end || (data < 0 && errno == ENXIO)) {
        break;
      }
      offset = data < 0 ? data : std::min(end, lseek(descriptor_.get(), data, SEEK_HOLE));
      if (offset < 0) {  // As for a raw device.
        return {range};
      }
      ranges.push_back({static_cast<uint64_t>(data), static_cast<uint64_t>(offset - data)});
    }
    return ranges;
  }

  Status allocate_range(uint64_t offset, uint64_t length) override {
    if (kind_ == FileKind::kRawDevice) {
      return make_error(EOPNOTSUPP);
    }
    struct stat attributes{};
    TRY(check_result(fstat(descriptor_.get(), &attributes), "stat"));
    // A full XFS fails fallocate even for a range without holes.
    if (attributes.st_blocks * S_BLKSIZE >= attributes.st_size) {
      return {};
    }
    if (length == 0) {
      return check_free_space();
    }
    // Unlike this test, fallocate waits for all direct I/O of the file, and holds back the next.
    if (is_range_allocated(offset, length)) {
      return {};
    }
    const std::lock_guard lock(allocation_mutex_);
    if (is_range_allocated(offset, length)) {
      return {};
    }
    allocation_counter.add();
    Status status = run_gated_write([&] {
      return check_result(fallocate(descriptor_.get(), FALLOC_FL_KEEP_SIZE,
                                    static_cast<off_t>(offset), static_cast<off_t>(length)),
                          "allocate in");
    });
    if (status || (status.error().code != ENOSPC && status.error().code != EDQUOT)) {
      return status;
    }
    return is_range_allocated(offset, length) ? Status() : make_error(ENOSPC);
  }

  Status allocate_size(uint64_t size) override {
    const std::lock_guard lock(size_mutex_);
    const uint64_t present_size = lseek(descriptor_.get(), 0, SEEK_END);
    if (size > present_size && (kind_ == FileKind::kRawDevice ||
                                ftruncate(descriptor_.get(), static_cast<off_t>(size)) != 0)) {
      return make_error(ENOSPC, fmt::format("{} has {} bytes and cannot be extended to {}",
                                            path_.string(), present_size, size));
    }
    return {};
  }

  Status update_size() override {
    const std::lock_guard lock(size_mutex_);
    size_ = lseek(descriptor_.get(), 0, SEEK_END);
    return {};
  }

 protected:
  Status write_data(uint64_t offset, ByteSpan data, Durability durability) override {
    if (is_aligned(offset, data)) {
      return write_aligned(offset, data, durability);
    }
    const uint64_t begin = round_down(offset, alignment_);
    const AlignedBuffer buffer(round_up(offset + data.size(), alignment_) - begin);
    std::unique_lock lock(partial_write_mutex_, std::defer_lock);
    if (buffer.get_bytes().size() != data.size()) {
      lock.lock();
      TRY(read(begin, buffer.get_bytes()));
    }
    std::ranges::copy(data, &buffer.get_bytes()[offset - begin]);
    return write_aligned(begin, buffer.get_bytes(), durability);
  }

  void try_write_concurrently(std::span<RangeWrite> writes) override {
    if (writes.size() < 2 || alignment_ == 1) {
      return;
    }
    std::ignore = run_gated_write([&] {
      write_concurrently(descriptor_.get(), writes);
      for (const RangeWrite& write : writes) {
        get_change_tracker().record_change(write.offset, write.data.size());
      }
      return Status();
    });
  }

  Status sync_data() override { return check_result(fdatasync(descriptor_.get()), "sync"); }

 private:
  // The change is recorded inside the gate, so that none is missing once the writes are held.
  template <typename Function>
  Status change_range(uint64_t offset, uint64_t length, const Function& change) {
    return run_gated_write([&] {
      Status status = change();
      get_change_tracker().record_change(offset, length);
      return status;
    });
  }

  Status write_aligned(uint64_t offset, ByteSpan data, Durability durability) {
    return change_range(offset, data.size(), [&] {
      return transfer("write", pwritev2, offset, data,
                      durability != Durability::kVolatile ? RWF_DSYNC : 0);
    });
  }

  // Whether the range has no hole and no shared extent. SEEK_HOLE counts unwritten extents as
  // holes.
  bool is_range_allocated(uint64_t offset, uint64_t length) const {
    alignas(fiemap) std::array<uint8_t, sizeof(fiemap) + sizeof(fiemap_extent)> buffer{};
    auto* const request = reinterpret_cast<fiemap*>(buffer.data());
    const fiemap_extent* const extent = request->fm_extents;
    for (const uint64_t end = offset + length; offset < end;
         offset = extent->fe_logical + extent->fe_length) {
      request->fm_start = offset;
      request->fm_length = end - offset;
      request->fm_extent_count = 1;
      if (ioctl(descriptor_.get(), FS_IOC_FIEMAP, request) != 0 ||
          request->fm_mapped_extents == 0 || extent->fe_logical > offset ||
          (extent->fe_flags & FIEMAP_EXTENT_SHARED) != 0) {
        return false;
      }
    }
    return true;
  }

  Status check_free_space() const {
    struct statfs file_system{};
    TRY(check_result(fstatfs(descriptor_.get(), &file_system), "stat the filesystem of"));
    // A filesystem without a size limit reports 0 blocks.
    const bool is_full =
        file_system.f_blocks != 0 && file_system.f_bavail * file_system.f_bsize < kMebibyte;
    return is_full ? make_error(ENOSPC) : Status();
  }

  bool is_aligned(uint64_t offset, ByteSpan buffer) const {
    return (offset | buffer.size() | reinterpret_cast<uintptr_t>(buffer.data())) % alignment_ == 0;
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
  uint64_t alignment_;              // That O_DIRECT requires, or 1.
  std::mutex partial_write_mutex_;  // Two threads may write parts of one 4 KiB sector.
  std::mutex allocation_mutex_;     // The concurrent writers of a node request overlapping ranges.
  std::mutex size_mutex_;
  std::atomic<uint64_t> size_;
};

FileKind get_regular_file_kind(int fd) {
  struct statfs file_system{};
  fstatfs(fd, &file_system);
  return file_system.f_type == TMPFS_MAGIC ? FileKind::kMemoryFile : FileKind::kDiskFile;
}

Result<FileDescriptor> open_and_lock(const std::filesystem::path& path, bool is_read_only,
                                     bool is_device) {
  // O_EXCL refuses a device that the kernel has mounted.
  FileDescriptor descriptor(open(path.c_str(), O_CLOEXEC | (is_read_only ? O_RDONLY : O_RDWR) |
                                                   (is_device && !is_read_only ? O_EXCL : 0)));
  if (!descriptor) {
    return make_file_error("open", path);
  }
  if (flock(descriptor.get(), (is_read_only ? LOCK_SH : LOCK_EX) | LOCK_NB) != 0) {
    if (errno == EWOULDBLOCK) {
      return make_error(EBUSY, path.string() + " is in use by a block server, mkfs or fsck");
    }
    return make_file_error("lock", path);
  }
  return descriptor;
}

// Returns the alignment that the descriptor then requires, or 1 if it stays buffered.
Result<uint64_t> enable_direct_io(int fd, FileKind kind, const struct statx& attributes,
                                  const std::filesystem::path& path) {
  if (kind == FileKind::kRawDevice) {
    int sector_bytes = 0;
    if (fcntl(fd, F_SETFL, O_DIRECT) != 0 || ioctl(fd, BLKSSZGET, &sector_bytes) != 0) {
      return make_file_error("use direct I/O on", path);
    }
    if (std::cmp_greater(sector_bytes, kBlockBytes)) {
      return make_error(EINVAL, fmt::format("{} has sectors of {} bytes, and the limit is {}",
                                            path.string(), sector_bytes, kBlockBytes));
    }
    return sector_bytes;
  }
  const uint64_t alignment =
      (attributes.stx_mask & STATX_DIOALIGN) != 0
          ? std::max(attributes.stx_dio_offset_align, attributes.stx_dio_mem_align)
          : kBlockBytes;
  const bool is_usable = kind == FileKind::kDiskFile && alignment != 0 &&
                         alignment <= kBlockBytes && attributes.stx_size % alignment == 0;
  return is_usable && fcntl(fd, F_SETFL, O_DIRECT) == 0 ? alignment : 1;
}

}  // namespace

Status File::write(uint64_t offset, ByteSpan data, Durability durability) {
  const auto write_range = [&] { return write_data(offset, data, durability); };
  return durability == Durability::kVolatile ? write_range() : run_sync(write_range);
}

Status File::write_ranges(std::span<RangeWrite> writes) {
  try_write_concurrently(writes);
  Status status;
  for (RangeWrite& write : writes) {
    Status result =
        write.is_written ? Status() : write_data(write.offset, write.data, Durability::kVolatile);
    write.is_written = result.has_value();
    if (!result) {
      status = std::move(result);
    }
  }
  return status;
}

Status File::write_ranges_durably(std::span<RangeWrite> writes) {
  Status status = write_ranges(writes);
  // A write that finds no space reports that itself, and has lost no other.
  if (!status && (status.error().code == ENOSPC || status.error().code == EDQUOT)) {
    return status;
  }
  return run_sync([&] { return status.and_then([this] { return sync_data(); }); });
}

Status File::sync() {
  return run_sync([this] { return sync_data(); });
}

// Linux reports a lost write once, to whichever sync of the open file sees it first. A sync that
// returns 0 has therefore succeeded only if no earlier or concurrent one fails.
Status File::run_sync(const std::function<Status()>& sync) {
  const std::lock_guard lock(sync_mutex_);
  TRY(get_sync_status());
  if (const Status status = sync(); !status) {
    sync_error_ = {EIO, status.error().to_string()};
    has_sync_failed_ = true;
  }
  return get_sync_status();
}

Result<std::unique_ptr<File>> open_file(const std::filesystem::path& path, FileAccess access) {
  const bool is_read_only = access == FileAccess::kReadOnly;
  struct statx attributes{};
  if (statx(AT_FDCWD, path.c_str(), 0,
            STATX_TYPE | STATX_INO | STATX_BTIME | STATX_SIZE | STATX_DIOALIGN, &attributes) != 0) {
    return make_file_error("open", path);
  }
  const bool is_device = S_ISBLK(attributes.stx_mode);
  if (!is_device && !S_ISREG(attributes.stx_mode)) {
    return make_error(EINVAL, path.string() + " is neither a regular file nor a block device");
  }
  // A killed process keeps its locks until its last asynchronous writes have completed.
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(1);
  Result<FileDescriptor> result = open_and_lock(path, is_read_only, is_device);
  while (!result && result.error().code == EBUSY && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
    result = open_and_lock(path, is_read_only, is_device);
  }
  FileDescriptor descriptor = TRY(std::move(result));
  const off_t size = lseek(descriptor.get(), 0, SEEK_END);
  if (size < 0) {
    return make_file_error("seek in", path);
  }
  const uint64_t birth_time_ns =
      attributes.stx_btime.tv_sec * 1'000'000'000 + attributes.stx_btime.tv_nsec;
  const FileId id = is_device ? FileId() : FileId{attributes.stx_ino, birth_time_ns};
  const FileKind kind = is_device ? FileKind::kRawDevice : get_regular_file_kind(descriptor.get());
  uint64_t alignment = 1;
  if (is_device || access == FileAccess::kDirect) {
    alignment = TRY(enable_direct_io(descriptor.get(), kind, attributes, path));
    // A failed sync of the previous process leaves clean pages whose content is not on the disk.
    if (alignment == 1) {
      posix_fadvise(descriptor.get(), 0, 0, POSIX_FADV_DONTNEED);
    }
  }
  return std::make_unique<SystemFile>(path, std::move(descriptor), kind, id,
                                      makedev(attributes.stx_rdev_major, attributes.stx_rdev_minor),
                                      alignment, size);
}

Status sync_parent_directory(const std::filesystem::path& path) {
  const auto directory = path.has_parent_path() ? path.parent_path() : ".";
  const FileDescriptor descriptor(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor || fsync(descriptor.get()) != 0) {
    return make_file_error("sync", directory);
  }
  return {};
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
