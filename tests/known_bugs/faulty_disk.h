#pragma once

#include <atomic>
#include <boost/noncopyable.hpp>
#include <mutex>
#include <thread>

#include "cluster/file_helpers.h"

struct fuse;

namespace tandemfs {

enum class DiskOperation { kRead, kWrite, kFlush, kDiscard };

// Fails the next `count` operations of a kind that overlap the bytes [begin, end).
struct DiskFault {
  DiskOperation operation = DiskOperation::kRead;
  uint64_t count = UINT64_MAX;
  uint64_t begin = 0;
  uint64_t end = UINT64_MAX;
  int error = EIO;
};

// A FUSE mount with the files "0" and "1", which stand for two hosts' paths to one disk.
class FaultyDisk : boost::noncopyable {
 public:
  FaultyDisk(const Path& backing_path, Path mount_point);
  ~FaultyDisk();

  Path get_path(size_t host) const { return mount_point_ / std::to_string(host); }

  // Replaces the previous fault.
  void inject_fault(const DiskFault& fault);
  void clear_fault() { inject_fault({.count = 0}); }
  bool has_failed_operation() const { return has_failed_operation_; }
  // Blocks or unblocks every operation of host 0.
  void set_stalled(bool is_stalled);

 private:
  static FaultyDisk& get_current_disk();
  // Returns 0 or the negated errno of the injected fault.
  int apply_faults(std::string_view path, DiskOperation operation, uint64_t offset,
                   uint64_t length);

  FileDescriptor backing_file_;
  Path mount_point_;
  std::mutex mutex_;
  DiskFault fault_{.count = 0};
  std::atomic<bool> has_failed_operation_ = false;
  std::atomic<bool> is_stalled_ = false;
  fuse* filesystem_ = nullptr;
  std::thread loop_thread_;
};

}  // namespace tandemfs
