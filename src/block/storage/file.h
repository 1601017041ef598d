#pragma once

// The blocking file operations that the block server's storage relies on. Tests substitute a
// file that loses unsynchronized writes.

#include <array>
#include <atomic>
#include <filesystem>
#include <functional>
#include <mutex>

#include "block/block_device.h"
#include "block/storage/change_tracker.h"

namespace tandemfs {

// Distinguishes a file from a later one with the same path. Zero for a raw device.
struct FileId {
  uint64_t inode_number = 0;
  uint64_t birth_time_ns = 0;

  bool operator==(const FileId&) const = default;
};

enum class FileKind : uint8_t { kDiskFile, kMemoryFile, kRawDevice, kLogArea };

struct alignas(kBlockBytes) AlignedBlock : std::array<uint8_t, kBlockBytes> {};

// Uninitialized memory that direct I/O accepts.
class AlignedBuffer {
 public:
  explicit AlignedBuffer(size_t size)
      : blocks_(
            std::make_unique_for_overwrite<AlignedBlock[]>(divide_rounding_up(size, kBlockBytes))),
        size_(size) {}

  AlignedBlock& get_block(size_t index) { return blocks_[index]; }
  std::span<uint8_t> get_bytes() const {
    return {reinterpret_cast<uint8_t*>(blocks_.get()), size_};
  }

 private:
  std::unique_ptr<AlignedBlock[]> blocks_;
  size_t size_;
};

struct RangeWrite {
  uint64_t offset = 0;
  ByteSpan data;
  bool is_written = false;
};

// Decides whether and when a file may be changed. Thread-safe.
class WriteGate {
 public:
  virtual ~WriteGate() = default;
  virtual Status run_write(const std::function<Status()>& write) = 0;
};

// Thread-safe. A concurrent read may see any part of a write. Concurrent writes must not share a
// block, because a disk with larger sectors than 512 bytes needs a read-modify-write.
class File {
 public:
  virtual ~File() = default;

  virtual const std::filesystem::path& get_path() const = 0;
  virtual FileKind get_kind() const = 0;
  virtual FileId get_id() const = 0;
  // Returns 0 for a regular file.
  virtual uint64_t get_device_number() const = 0;
  virtual uint64_t get_size() const = 0;

  // Every later change of the file passes through `gate`, unless it is null. Not thread-safe.
  void set_write_gate(WriteGate* gate) { write_gate_ = gate; }
  // Has the changes of a file that open_file has returned.
  ChangeTracker& get_change_tracker() { return change_tracker_; }

  virtual Status read(uint64_t offset, std::span<uint8_t> output) = 0;
  // See BlockDevice::list_data_ranges.
  virtual std::vector<DiskRange> list_data_ranges(DiskRange range) { return {range}; }
  Status write(uint64_t offset, ByteSpan data, Durability durability);
  // Attempts every one of these kVolatile writes, and sets is_written on those that succeed.
  Status write_ranges(std::span<RangeWrite> writes);
  // Makes all of these writes durable with one flush. A crash may leave any of their sectors.
  // After ENOSPC or EDQUOT it may be repeated. Any other error counts as a failed sync.
  Status write_ranges_durably(std::span<RangeWrite> writes);
  // Returns false, and does nothing, if the file cannot deallocate.
  virtual Result<bool> discard(uint64_t offset, uint64_t length) = 0;
  // See BlockDevice::allocate_range.
  virtual Status allocate_range(uint64_t /*offset*/, uint64_t /*length*/) {
    return make_error(EOPNOTSUPP);
  }
  // Enlarges a regular file, sparsely. Fails with ENOSPC if the file stays smaller than `size`.
  virtual Status allocate_size(uint64_t /*size*/) { return make_error(ENOSPC); }
  // Makes get_size return the file's present size.
  virtual Status update_size() { return {}; }

  // Makes the completed writes durable.
  Status sync();
  // Fails with EIO once a sync or a durable write has failed. So do all later ones.
  Status get_sync_status() const {
    return has_sync_failed_ ? Status(tl::unexpect, sync_error_) : Status();
  }

 protected:
  virtual Status write_data(uint64_t offset, ByteSpan data, Durability durability) = 0;
  // May leave any of them unwritten, for write_data.
  virtual void try_write_concurrently(std::span<RangeWrite> /*writes*/) {}
  virtual Status sync_data() = 0;

  Status run_gated_write(const std::function<Status()>& write) {
    return write_gate_ != nullptr ? write_gate_->run_write(write) : write();
  }

 private:
  Status run_sync(const std::function<Status()>& sync);

  WriteGate* write_gate_ = nullptr;
  ChangeTracker change_tracker_;
  std::mutex sync_mutex_;
  Error sync_error_;  // Constant once has_sync_failed_ is set.
  std::atomic<bool> has_sync_failed_ = false;
};

enum class FileAccess : uint8_t {
  kReadOnly,   // Takes a shared flock.
  kReadWrite,  // Takes an exclusive flock.
  kDirect,     // As kReadWrite, with O_DIRECT unless the filesystem refuses it.
};

// Opens a regular file or a block device. Fails with EBUSY if its flock is held. A device is
// always opened with O_DIRECT, because other hosts may write it.
Result<std::unique_ptr<File>> open_file(const std::filesystem::path& path, FileAccess access);

Status sync_parent_directory(const std::filesystem::path& path);

enum class Allocation : uint8_t { kSparse, kReserved };

// Durably creates a file of zeros with mode 0600. Fails with EEXIST if `path` exists.
Status create_file(const std::filesystem::path& path, uint64_t size, Allocation allocation);

// Durably removes a file. Succeeds if there is none.
Status remove_file(const std::filesystem::path& path);

}  // namespace tandemfs
