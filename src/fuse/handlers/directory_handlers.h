#pragma once

// OPENDIR, READDIR and RELEASEDIR.
//
// The kernel holds a directory's lock during READDIR, and a rename that waits for that lock blocks
// all renames of the mount. A large directory is therefore scanned during the fstat with which
// opendir(3) follows its OPENDIR. That stat, and a second one, report the times from before the
// scan, so a listing omits no change that a poller has seen in them. See journal/listing-convoy.md.

#include <boost/unordered/unordered_flat_map.hpp>

#include "fuse/handlers/context.h"
#include "fuse/handlers/directory_handle.h"
#include "fuse/process/thread_map.h"

namespace tandemfs {

class DirectoryHandlers {
 public:
  explicit DirectoryHandlers(MountContext& context) : context_(context) {}

  Task<Status> open_directory(Request& request);
  Task<Status> read_directory(Request& request);
  Status release_directory(Request& request);
  // Precedes the reply to each GETATTR of a directory.
  ReadyOrTask<Status> prefetch_listing(const Request& request, const Attributes& attributes);
  // For a directory that the node's previous process has opened.
  void restore_handle(const HandleRecord& handle);

 private:
  // The last directory that a thread has opened with opendir(3).
  struct NewStream {
    NodeId node = 0;
    uint64_t handle = 0;
    Instant expiry;
    int stat_count = 0;
  };

  void add_handle(const KernelNode& node, uint64_t handle, bool is_inherited);
  Task<Status> run_prefetch(pid_t thread_id, DirectoryHandle& handle, const Attributes& attributes);

  MountContext& context_;
  ThreadMap<NewStream> new_streams_;
  boost::unordered_flat_map<uint64_t, std::unique_ptr<DirectoryHandle>> directory_handles_;
  uint64_t next_directory_handle_ = 1;
};

}  // namespace tandemfs
