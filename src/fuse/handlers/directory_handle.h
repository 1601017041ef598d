#pragma once

#include "fs/node/file_system.h"
#include "fuse/handlers/request.h"

namespace tandemfs {

// An open directory.
class DirectoryHandle {
 public:
  explicit DirectoryHandle(std::unique_ptr<DirectoryListing> listing)
      : listing_(std::move(listing)) {}

  // Replies with at most `max_bytes` of the entries that follow `cookie`.
  Task<Status> reply_with_entries(Request& request, uint64_t cookie, size_t max_bytes);

 private:
  std::unique_ptr<DirectoryListing> listing_;
};

}  // namespace tandemfs
