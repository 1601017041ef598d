#include "fuse/handlers/directory_handle.h"

#include <dirent.h>

namespace tandemfs {
namespace {

constexpr size_t kMinEntryBytes = 32;  // A fuse_dirent with a name of up to 8 bytes.

}  // namespace

Task<Status> DirectoryHandle::reply_with_entries(fuse_req_t request, uint64_t cookie,
                                                 size_t max_bytes) {
  const std::vector<ListedEntry> entries =
      CO_TRY(co_await listing_->read_entries(cookie, max_bytes / kMinEntryBytes));
  const auto buffer = std::make_unique_for_overwrite<char[]>(max_bytes);
  size_t used_bytes = 0;
  for (const ListedEntry& entry : entries) {
    struct stat attributes{};
    attributes.st_ino = entry.inode_number;
    attributes.st_mode = DTTOIF(entry.type);
    const size_t entry_bytes =
        fuse_add_direntry(request, buffer.get() + used_bytes, max_bytes - used_bytes,
                          entry.name.c_str(), &attributes, static_cast<off_t>(entry.cookie));
    if (entry_bytes > max_bytes - used_bytes) {
      break;
    }
    used_bytes += entry_bytes;
  }
  fuse_reply_buf(request, buffer.get(), used_bytes);
  co_return {};
}

}  // namespace tandemfs
