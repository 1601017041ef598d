#pragma once

#include <fuse_lowlevel.h>

#include "fs/file_system.h"

namespace tandemfs {

// An open directory. It keeps the listing's last batch, because a reply holds only part of it and
// the kernel asks again for whatever did not fit in the caller's buffer.
class DirectoryHandle {
 public:
  explicit DirectoryHandle(std::unique_ptr<DirectoryListing> listing)
      : listing_(std::move(listing)) {}

  // Replies with at most `max_bytes` of the entries that follow `cookie`.
  Task<Status> reply_with_entries(fuse_req_t request, uint64_t cookie, size_t max_bytes);

 private:
  std::unique_ptr<DirectoryListing> listing_;
  std::vector<ListedEntry> batch_;
};

}  // namespace tandemfs
