#include "known_bugs/faulty_disk.h"

#define FUSE_USE_VERSION 312
#include <fuse.h>
#include <sys/mount.h>

#include "base/check.h"

namespace tandemfs {
namespace {

int to_fuse_result(int64_t result) { return result < 0 ? -errno : static_cast<int>(result); }

}  // namespace

FaultyDisk::FaultyDisk(const Path& backing_path, Path mount_point)
    : backing_file_(open_file(backing_path, O_RDWR)), mount_point_(std::move(mount_point)) {
  using enum DiskOperation;
  fuse_operations operations{};
  operations.getattr = [](const char* path, struct stat* status, fuse_file_info*) {
    *status = get_status(get_current_disk().backing_file_);
    if (std::string_view(path) == "/") {
      status->st_mode = S_IFDIR | 0700;
    } else if (std::string_view(path) != "/0" && std::string_view(path) != "/1") {
      return -ENOENT;
    }
    return 0;
  };
  operations.open = [](const char*, fuse_file_info* file) {
    file->direct_io = 1;
    return 0;
  };
  operations.read = [](const char* path, char* data, size_t length, off_t offset, fuse_file_info*) {
    FaultyDisk& disk = get_current_disk();
    const int error = disk.apply_faults(path, kRead, offset, length);
    return error != 0 ? error
                      : to_fuse_result(pread(disk.backing_file_.get(), data, length, offset));
  };
  operations.write = [](const char* path, const char* data, size_t length, off_t offset,
                        fuse_file_info*) {
    FaultyDisk& disk = get_current_disk();
    const int error = disk.apply_faults(path, kWrite, offset, length);
    return error != 0 ? error
                      : to_fuse_result(pwrite(disk.backing_file_.get(), data, length, offset));
  };
  operations.fsync = [](const char* path, int, fuse_file_info*) {
    return get_current_disk().apply_faults(path, kFlush, 0, UINT64_MAX);
  };
  operations.fallocate = [](const char* path, int mode, off_t offset, off_t length,
                            fuse_file_info*) {
    FaultyDisk& disk = get_current_disk();
    const int error = disk.apply_faults(
        path, (mode & FALLOC_FL_PUNCH_HOLE) != 0 ? kDiscard : kWrite, offset, length);
    return error != 0 ? error
                      : to_fuse_result(fallocate(disk.backing_file_.get(), mode, offset, length));
  };

  fuse_args arguments{};
  CHECK(fuse_opt_add_arg(&arguments, "faulty-disk") == 0);
  filesystem_ = fuse_new(&arguments, &operations, sizeof(operations), this);
  fuse_opt_free_args(&arguments);
  std::filesystem::create_directory(mount_point_);
  CHECK(filesystem_ != nullptr && fuse_mount(filesystem_, mount_point_.c_str()) == 0);
  loop_thread_ = std::thread([this] {
    // Each stalled operation of host 0 occupies a thread, and the default allows 10 in all.
    fuse_loop_config* const config = fuse_loop_cfg_create();
    fuse_loop_cfg_set_max_threads(config, 1000);
    fuse_loop_mt(filesystem_, config);
    fuse_loop_cfg_destroy(config);
  });
}

FaultyDisk::~FaultyDisk() {
  set_stalled(false);
  // MNT_FORCE aborts the connection, which ends the loop.
  umount2(mount_point_.c_str(), MNT_FORCE | MNT_DETACH);
  loop_thread_.join();
  fuse_unmount(filesystem_);
  fuse_destroy(filesystem_);
}

void FaultyDisk::inject_fault(const DiskFault& fault) {
  const std::lock_guard lock(mutex_);
  fault_ = fault;
}

void FaultyDisk::set_stalled(bool is_stalled) {
  is_stalled_ = is_stalled;
  is_stalled_.notify_all();
}

FaultyDisk& FaultyDisk::get_current_disk() {
  return *static_cast<FaultyDisk*>(fuse_get_context()->private_data);
}

int FaultyDisk::apply_faults(std::string_view path, DiskOperation operation, uint64_t offset,
                             uint64_t length) {
  if (path == "/0") {
    is_stalled_.wait(true);
  }
  const std::lock_guard lock(mutex_);
  if (fault_.count == 0 || operation != fault_.operation || offset >= fault_.end ||
      offset + length <= fault_.begin) {
    return 0;
  }
  --fault_.count;
  has_failed_operation_ = true;
  return -fault_.error;
}

}  // namespace tandemfs
