#pragma once

#include "fs/node/file_system.h"
#include "fuse/handlers/request.h"

namespace tandemfs {

// An open directory.
class DirectoryHandle : boost::noncopyable {
 public:
  // The arguments are those of ListingTable::wrap_listing.
  DirectoryHandle(ListingTable& table, uint64_t handle, std::unique_ptr<DirectoryListing> listing,
                  bool is_inherited);

  // Replies with at most `max_bytes` of the entries that follow `cookie`.
  Task<Status> reply_with_entries(Request& request, uint64_t cookie, size_t max_bytes);

 private:
  pid_t reader_thread_id_ = 0;  // Of the current READDIR.
  std::unique_ptr<DirectoryListing> listing_;
};

}  // namespace tandemfs
