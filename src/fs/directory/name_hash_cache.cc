#include "fs/directory/name_hash_cache.h"

#include "base/checksum.h"

namespace tandemfs {
namespace {

// All counts are halved at this sum, which also bounds the number of hosts.
constexpr uint64_t kMaxNameCount = 4096;
// The two names of one file can share a last part that only looks like a host name.
constexpr uint64_t kMinGroupNameCount = 3;

uint64_t compute_host_key(const Superblock& superblock, std::string_view host) {
  return compute_checksum(as_byte_span(host), superblock.volume_id);
}

}  // namespace

const NameHashCache::Host& NameHashCache::record_host(const Superblock& superblock,
                                                      std::string_view text) {
  if (name_count_ >= kMaxNameCount) {
    name_count_ = 0;
    for (auto& [key, host] : hosts_) {
      host.name_count /= 2;
      name_count_ += host.name_count;
    }
    erase_if(hosts_, [](const auto& entry) { return entry.second.name_count == 0; });
  }
  Host& host = hosts_[compute_host_key(superblock, text)];
  if (host.text != text) {
    host.text = text;
    host.hash = hash_name(superblock, text);
  }
  ++host.name_count;
  ++name_count_;
  return host;
}

uint64_t NameHashCache::estimate_host_count(const Superblock& superblock, HashedName name) const {
  const auto host = hosts_.find(
      compute_host_key(superblock, find_group_host(name.text, NameHashVersion::kHostGroups)));
  return host == hosts_.end() ? kMaxNameCount : name_count_ / host->second.name_count;
}

HashedName NameHashCache::make_hashed_name(const Superblock& superblock, std::string_view name,
                                           NameHashVersion version) {
  Name& cached = names_[compute_checksum(as_byte_span(name), 0) % names_.size()];
  if (cached.version != version || cached.text != name) {
    cached.text = name;
    cached.version = version;
    cached.hash = hash_name(superblock, name);
    cached.has_host_group = false;
    cached.seconds = parse_name_seconds(name);
    if (const std::string_view text = find_group_host(name, version); !text.empty()) {
      const Host& host = record_host(superblock, text);
      cached.hash = combine_name_hashes(host.hash, cached.hash);
      cached.has_host_group = host.name_count >= kMinGroupNameCount;
    }
  }
  return {name, cached.hash, cached.has_host_group, cached.seconds};
}

}  // namespace tandemfs
