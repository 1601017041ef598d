#include "fuse/directory_handle.h"

#include <dirent.h>

#include <algorithm>

namespace tandemfs {
namespace {

constexpr size_t kBatchEntryCount = 2048;

}  // namespace

Task<Status> DirectoryHandle::reply_with_entries(fuse_req_t request, uint64_t cookie,
                                                 size_t max_bytes) {
  auto entry = std::ranges::upper_bound(batch_, cookie, {}, &ListedEntry::cookie);
  if (entry == batch_.begin() || entry == batch_.end()) {
    batch_ = CO_TRY(co_await listing_->read_entries(cookie, kBatchEntryCount));
    entry = batch_.begin();
  }
  const auto buffer = std::make_unique_for_overwrite<char[]>(max_bytes);
  size_t used_bytes = 0;
  for (; entry != batch_.end(); ++entry) {
    struct stat attributes{};
    attributes.st_ino = entry->inode_number;
    attributes.st_mode = DTTOIF(entry->type);
    const size_t entry_bytes =
        fuse_add_direntry(request, buffer.get() + used_bytes, max_bytes - used_bytes,
                          entry->name.c_str(), &attributes, static_cast<off_t>(entry->cookie));
    if (entry_bytes > max_bytes - used_bytes) {
      break;
    }
    used_bytes += entry_bytes;
  }
  fuse_reply_buf(request, buffer.get(), used_bytes);
  co_return {};
}

}  // namespace tandemfs
