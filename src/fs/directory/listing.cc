#include "fs/directory/listing.h"

#include "fs/directory/packed_entries.h"

namespace tandemfs {

Task<Result<std::vector<ListedEntry>>> DirectoryListing::read_entries(uint64_t cookie,
                                                                      size_t max_count) {
  std::vector<ListedEntry> entries;
  while (entries.size() < max_count) {
    const Bytes batch = CO_TRY(co_await read_packed_entries(cookie));
    if (batch.empty()) {
      break;
    }
    for (ByteSpan rest = batch; !rest.empty() && entries.size() < max_count;) {
      const PackedEntry entry = pop_packed_entry(rest);
      entries.push_back({std::string(entry.get_name()), entry.inode_number,
                         static_cast<uint8_t>(entry.type), entry.cookie});
      cookie = entry.cookie;
    }
  }
  co_return entries;
}

}  // namespace tandemfs
