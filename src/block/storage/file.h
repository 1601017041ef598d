#pragma once

// The blocking file operations that the block server's storage relies on. Tests substitute a
// file that loses unsynchronized writes.

#include <filesystem>
#include <functional>

#include "block/block_device.h"

namespace tandemfs {

// Distinguishes a file from a later one with the same path. Zero for a raw device.
struct FileId {
  uint64_t inode_number = 0;
  uint64_t birth_time_ns = 0;

  bool operator==(const FileId&) const = default;
};

enum class FileKind : uint8_t { kDiskFile, kMemoryFile, kRawDevice };

// Decides whether and when a file may be changed. Thread-safe.
class WriteGate {
 public:
  virtual ~WriteGate() = default;
  virtual Status run_write(const std::function<Status()>& write) = 0;
};

// Thread-safe. A concurrent read may see any part of a write.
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

  virtual Status read(uint64_t offset, std::span<uint8_t> output) = 0;
  // Returns false if the read would wait for the disk or fails.
  virtual bool read_if_cached(uint64_t offset, std::span<uint8_t> output) = 0;
  virtual Status write(uint64_t offset, ByteSpan data, Durability durability) = 0;
  // Does nothing if the file cannot deallocate.
  virtual Status discard(uint64_t offset, uint64_t length) = 0;
  // Enlarges a regular file, sparsely. Fails with ENOSPC if the file stays smaller than `size`.
  virtual Status allocate_size(uint64_t /*size*/) { return make_error(ENOSPC); }
  // Makes get_size return the file's present size.
  virtual Status update_size() { return {}; }

  // Makes the completed writes durable: all of them, or those to a range.
  virtual Status sync() = 0;
  virtual Status sync_range(uint64_t offset, uint64_t length) = 0;
  // Writes a range's dirty pages, which shortens a later sync but promises no durability.
  virtual Status write_back(uint64_t offset, uint64_t length) = 0;
  // A hint, which affects only clean pages.
  virtual void drop_cached_pages(uint64_t /*offset*/, uint64_t /*length*/) {}

 protected:
  Status run_gated_write(const std::function<Status()>& write) {
    return write_gate_ != nullptr ? write_gate_->run_write(write) : write();
  }

 private:
  WriteGate* write_gate_ = nullptr;
};

enum class FileAccess : uint8_t {
  kReadOnly,   // Takes a shared flock.
  kReadWrite,  // Takes an exclusive flock and disables readahead.
  kDirect,     // As kReadWrite, with O_DIRECT.
};

// Opens a regular file or a block device. Fails with EBUSY if its flock is held. A device is
// always opened with O_DIRECT, because other hosts may write it.
Result<std::unique_ptr<File>> open_file(const std::filesystem::path& path, FileAccess access);

enum class Allocation : uint8_t { kSparse, kReserved };

// Durably creates a file of zeros with mode 0600. Fails with EEXIST if `path` exists.
Status create_file(const std::filesystem::path& path, uint64_t size, Allocation allocation);

// Durably removes a file. Succeeds if there is none.
Status remove_file(const std::filesystem::path& path);

}  // namespace tandemfs
