#include "fuse/handlers/directory_handle.h"

namespace tandemfs {
namespace {

constexpr size_t kMinEntryBytes = 32;  // A fuse_dirent with a name of up to 8 bytes.

}  // namespace

Task<Status> DirectoryHandle::reply_with_entries(Request& request, uint64_t cookie,
                                                 size_t max_bytes) {
  const std::vector<ListedEntry> entries =
      CO_TRY(co_await listing_->read_entries(cookie, max_bytes / kMinEntryBytes));
  Bytes reply;
  reply.reserve(max_bytes);
  for (const ListedEntry& entry : entries) {
    const fuse_dirent header{entry.inode_number, entry.cookie,
                             static_cast<uint32_t>(entry.name.size()), entry.type};
    const size_t offset = reply.size();
    if (FUSE_DIRENT_SIZE(&header) > max_bytes - offset) {
      break;
    }
    reply.resize(offset + FUSE_DIRENT_SIZE(&header));
    std::memcpy(&reply[offset], &header, FUSE_NAME_OFFSET);
    std::memcpy(&reply[offset + FUSE_NAME_OFFSET], entry.name.data(), entry.name.size());
  }
  co_return request.reply(reply);
}

}  // namespace tandemfs
