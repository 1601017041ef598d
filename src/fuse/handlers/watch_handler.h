#pragma once

// Serves the ioctl of watch_ioctl_protocol.h. The kernel sends it only for a directory that is open
// for reading, so a watch shows no more than its descriptor can list.
//
// A restart of the node forgets all watches. The next ioctl starts a new one, whose first event
// tells the reader to list.

#include <map>

#include "fs/coherence/directory_watch.h"
#include "fuse/handlers/context.h"

namespace tandemfs {

class WatchHandler : boost::noncopyable {
 public:
  explicit WatchHandler(MountContext& context) : context_(context) {}
  ~WatchHandler();

  Task<Status> read_events(Request& request);
  // Follows RELEASEDIR, which follows the last ioctl of `handle`.
  void end_watch(uint64_t handle);

 private:
  struct OwnedWatch {
    uint32_t uid = 0;
    std::unique_ptr<DirectoryWatch> watch;
  };

  MountContext& context_;
  std::map<uint64_t, OwnedWatch> watches_;  // By handle.
};

}  // namespace tandemfs
