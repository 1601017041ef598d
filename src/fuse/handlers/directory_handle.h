#pragma once

#include <fuse_lowlevel.h>

#include "fs/node/file_system.h"

namespace tandemfs {

// An open directory.
class DirectoryHandle {
 public:
  explicit DirectoryHandle(std::unique_ptr<DirectoryListing> listing)
      : listing_(std::move(listing)) {}

  // Replies with at most `max_bytes` of the entries that follow `cookie`.
  Task<Status> reply_with_entries(fuse_req_t request, uint64_t cookie, size_t max_bytes);

 private:
  std::unique_ptr<DirectoryListing> listing_;
};

}  // namespace tandemfs
