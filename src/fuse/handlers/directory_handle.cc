#include "fuse/handlers/directory_handle.h"

#include "base/counter.h"

namespace tandemfs {
namespace {

constexpr size_t kMinEntryBytes = 32;  // A fuse_dirent with a name of up to 8 bytes.

Counter prefetched_pass_count("fuse.prefetched_listings");

}  // namespace

Task<> DirectoryHandle::prefetch_pass(const Attributes& attributes) {
  if (!prefetched_pass_ || prefetched_pass_->change_time_ns != attributes.change_time_ns) {
    prefetched_pass_.reset();
    // After an error, READDIR scans and reports it.
    std::ignore = co_await prefetch_scope_.run(run_prefetch(attributes.change_time_ns));
  }
}

Task<Status> DirectoryHandle::run_prefetch(int64_t change_time_ns) {
  std::vector<ListedEntry> entries = CO_TRY(co_await listing_->read_entries(0, 1));
  const Attributes attributes = CO_TRY(co_await file_system_.get_attributes(directory_));
  prefetched_pass_ = {std::move(entries), change_time_ns};
  if (attributes.change_time_ns != change_time_ns) {
    prefetched_pass_->expiry = get_time() + kMaxReaderDelay;
  }
  co_return {};
}

Task<std::vector<ListedEntry>> DirectoryHandle::take_prefetched_entries() {
  PrefetchedPass pass = *std::exchange(prefetched_pass_, std::nullopt);
  if (get_time() >= pass.expiry) {
    const Result<Attributes> attributes = co_await file_system_.get_attributes(directory_);
    if (!attributes || attributes->change_time_ns != pass.change_time_ns) {
      co_return {};
    }
  }
  prefetched_pass_count.add();
  co_return std::move(pass.first_entries);
}

Task<Status> DirectoryHandle::reply_with_entries(Request& request, uint64_t cookie,
                                                 size_t max_bytes) {
  prefetch_scope_.close();
  std::vector<ListedEntry> first_entries;
  if (prefetched_pass_ && cookie == 0) {
    first_entries = co_await take_prefetched_entries();
  }
  prefetched_pass_.reset();
  std::vector<ListedEntry> entries = CO_TRY(co_await listing_->read_entries(
      first_entries.empty() ? cookie : first_entries.back().cookie, max_bytes / kMinEntryBytes));
  entries.insert(entries.begin(), first_entries.begin(), first_entries.end());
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
