#pragma once

// OPENDIR, READDIR and RELEASEDIR.

#include <boost/unordered/unordered_flat_map.hpp>

#include "fuse/handlers/context.h"
#include "fuse/handlers/directory_handle.h"
#include "fuse/names/listing_barrier.h"

namespace tandemfs {

class DirectoryHandlers {
 public:
  DirectoryHandlers(MountContext& context, ListingBarrier& barrier)
      : context_(context), barrier_(barrier) {}

  Task<Status> open_directory(Request& request);
  Task<Status> read_directory(Request& request);
  Status release_directory(Request& request);
  // For a directory that the node's previous process has opened.
  void restore_handle(const HandleRecord& handle);

 private:
  MountContext& context_;
  ListingBarrier& barrier_;
  boost::unordered_flat_map<uint64_t, std::unique_ptr<DirectoryHandle>> directory_handles_;
  uint64_t next_directory_handle_ = 1;
};

}  // namespace tandemfs
