#include "fuse/handlers/directory_handle.h"

#include "fs/directory/narrow_cookie_listing.h"
#include "fs/directory/packed_entries.h"
#include "fuse/process/thread_files.h"

namespace tandemfs {
namespace {

// READDIR does not show the caller's ABI. Narrow cookies suit every caller, so a thread to which a
// security module denies access gets them too.
Task<bool> may_be_32_bit_caller(pid_t thread_id) {
  const std::string text = co_await wait_for_system_call_text(thread_id);
  const std::optional<SystemCallRegisters> registers = parse_system_call_registers(text);
  co_return registers ? registers->is_32_bit : text.empty();
}

}  // namespace

// `table` records the cookies that the kernel gets, so the next process continues with those.
DirectoryHandle::DirectoryHandle(ListingTable& table, uint64_t handle,
                                 std::unique_ptr<DirectoryListing> listing, bool is_inherited)
    : listing_(table.wrap_listing(
          handle,
          std::make_unique<NarrowCookieListing>(
              std::move(listing), [this] { return may_be_32_bit_caller(reader_thread_id_); }),
          is_inherited)) {}

Task<Status> DirectoryHandle::reply_with_entries(Request& request, uint64_t cookie,
                                                 size_t max_bytes) {
  reader_thread_id_ = request.get_thread_id();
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
