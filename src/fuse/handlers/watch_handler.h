#pragma once

// Serves the ioctl of watch_ioctl_protocol.h. The kernel sends it only for a directory that is open
// for reading, so a watch shows no more than its descriptor can list.
//
// A restart of the node keeps only the admission of each watch. The next ioctl starts it again, and
// its first event tells the reader to list.

#include <map>

#include "fs/coherence/directory_watch.h"
#include "fuse/handlers/context.h"

namespace tandemfs {

class WatchHandler : boost::noncopyable {
 public:
  explicit WatchHandler(MountContext& context);
  ~WatchHandler();

  Task<Status> read_events(Request& request);
  // Follows RELEASEDIR, which follows the last ioctl of `handle`.
  void end_watch(uint64_t handle);

 private:
  void add_watch(uint64_t handle, uint32_t uid);

  struct OwnedWatch {
    uint32_t uid = 0;
    std::unique_ptr<DirectoryWatch> watch;  // Null until the first ioctl in this process.
  };

  MountContext& context_;
  std::map<uint64_t, OwnedWatch> watches_;  // By handle.
};

}  // namespace tandemfs
