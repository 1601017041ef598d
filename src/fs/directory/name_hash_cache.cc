#include "fs/directory/name_hash_cache.h"

#include "base/checksum.h"

namespace tandemfs {
namespace {

constexpr size_t kMaxHostCount = 1024;
// The two names of one file can share a last part that only looks like a host name.
constexpr uint64_t kMinGroupNameCount = 3;

}  // namespace

const NameHashCache::Host& NameHashCache::record_host(const Superblock& superblock,
                                                      std::string_view text) {
  if (hosts_.size() >= kMaxHostCount) {
    hosts_.clear();
  }
  Host& host = hosts_[compute_checksum(as_byte_span(text), superblock.volume_id)];
  if (host.text != text) {
    host = {std::string(text), hash_name(superblock, text)};
  }
  ++host.name_count;
  return host;
}

HashedName NameHashCache::make_hashed_name(const Superblock& superblock, std::string_view name,
                                           NameHashVersion version) {
  Name& cached = names_[compute_checksum(as_byte_span(name), 0) % names_.size()];
  if (cached.version != version || cached.text != name) {
    cached.text = name;
    cached.version = version;
    cached.hash = hash_name(superblock, name);
    cached.has_host_group = false;
    if (const std::string_view text = find_group_host(name, version); !text.empty()) {
      const Host& host = record_host(superblock, text);
      cached.hash = combine_name_hashes(host.hash, cached.hash);
      cached.has_host_group = host.name_count >= kMinGroupNameCount;
    }
  }
  return {name, cached.hash, cached.has_host_group};
}

}  // namespace tandemfs
