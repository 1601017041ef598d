#include "fuse/handlers/directory_handle.h"

#include "fs/directory/packed_entries.h"

namespace tandemfs {

Task<Status> DirectoryHandle::reply_with_entries(Request& request, uint64_t cookie,
                                                 size_t max_bytes) {
  Bytes reply;
  while (true) {
    const Bytes entries = CO_TRY(co_await listing_->read_packed_entries(cookie));
    if (entries.empty()) {
      co_return request.reply(reply);
    }
    reply.reserve(max_bytes);
    for (ByteSpan rest = entries; !rest.empty();) {
      const PackedEntry entry = pop_packed_entry(rest);
      const fuse_dirent header{entry.inode_number, entry.cookie,
                               static_cast<uint32_t>(entry.name_bytes),
                               static_cast<uint32_t>(entry.type)};
      const size_t offset = reply.size();
      if (FUSE_DIRENT_SIZE(&header) > max_bytes - offset) {
        co_return request.reply(reply);
      }
      reply.resize(offset + FUSE_DIRENT_SIZE(&header));
      std::memcpy(&reply[offset], &header, FUSE_NAME_OFFSET);
      std::memcpy(&reply[offset + FUSE_NAME_OFFSET], entry.get_name().data(), entry.name_bytes);
      cookie = entry.cookie;
    }
  }
}

}  // namespace tandemfs
