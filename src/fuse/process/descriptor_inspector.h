#pragma once

// Finds which of this node's open file descriptions a process has; see
// fs/coherence/lost_file_locks.h.
//
// procfs shows the inode of each descriptor, but not its FUSE handle. A thread therefore duplicates
// each descriptor of a requested inode and sends F_OFD_GETLK through it, which the node answers
// with the handle.

#include <filesystem>

#include "fs/coherence/lost_file_locks.h"
#include "fuse/process/procfs_process.h"

namespace tandemfs {

struct FileSet {
  std::set<dev_t> devices;
  std::set<uint64_t> inode_numbers;
};

// Whether the thread has a descriptor of one of `files`, on a mount whose daemon has exited, or
// has not answered by `deadline`.
Task<bool> has_disconnected_file(uint32_t thread_id, FileSet files,
                                 Instant deadline = Instant::max());

class DescriptorInspector final : public ProcessInspector {
 public:
  void add_mount(dev_t device) { devices_.insert(device); }
  const std::set<dev_t>& get_devices() const { return devices_; }
  // For ProcessSnapshot::has_disconnected_file.
  void set_disconnected_files(FileSet files) { disconnected_files_ = std::move(files); }

  std::set<uint32_t> list_process_ids() const override { return tandemfs::list_process_ids(); }
  std::shared_ptr<CallerProcess> open_process(uint32_t thread_id) override {
    return tandemfs::open_process(thread_id);
  }
  Task<std::optional<ProcessSnapshot>> inspect_process(uint32_t thread_id,
                                                       std::set<uint64_t> inode_numbers) override;
  Task<std::optional<bool>> has_mapping(uint32_t thread_id,
                                        std::set<uint64_t> inode_numbers) override;

  // Whether a GETLK of `thread_id` must be answered with a lock that starts at the file's handle.
  // Its FLUSH has no effect.
  static bool is_inspecting_thread(pid_t thread_id);

 private:
  std::set<dev_t> devices_;
  FileSet disconnected_files_;
};

}  // namespace tandemfs
