#include "format/directory_page.h"

#include <sodium/crypto_shorthash_siphash24.h>

namespace tandemfs {
namespace {

// Returns false at the first malformed entry.
template <typename Visitor>
bool visit_entries(const DirectoryPage& page, Visitor visit_entry) {
  uint64_t previous_hash = page.first_hash;
  for (ByteReader reader(page.items); !reader.empty();) {
    const auto hash = reader.read_struct<uint64_t>();
    const auto inode_address = reader.read_struct<uint64_t>();
    const auto type = reader.read_struct<uint8_t>();
    const auto name_bytes = reader.read_struct<uint8_t>();
    const auto name = reader.read_bytes(name_bytes.value_or(0));
    if (!hash || !inode_address || !type || !name || name->empty() || *hash < previous_hash ||
        *hash > page.last_hash) {
      return false;
    }
    previous_hash = *hash;
    visit_entry(DirectoryEntry{*hash, *inode_address, *type, as_string_view(*name)});
  }
  return true;
}

}  // namespace

uint64_t hash_name(const Superblock& superblock, std::string_view name) {
  uint64_t hash = 0;
  crypto_shorthash_siphash24(reinterpret_cast<uint8_t*>(&hash), as_byte_span(name).data(),
                             name.size(), superblock.name_hash_key.data());
  return hash & kMaxNameHash;
}

std::optional<EntryPosition> locate_entry(const DirectoryPage& page, HashedName name) {
  EntryPosition position;
  const bool is_valid = visit_entries(page, [&](const DirectoryEntry& entry) {
    if (position.entry || entry.hash > name.hash) {
      return;
    }
    if (entry.hash == name.hash && entry.name == name.text) {
      position.entry = entry;
    } else {
      position.offset += entry.get_encoded_bytes();
    }
  });
  return is_valid ? std::optional(position) : std::nullopt;
}

std::optional<std::vector<DirectoryEntry>> decode_entries(const DirectoryPage& page) {
  std::vector<DirectoryEntry> entries;
  entries.reserve(page.items.size() / 24 + 1);
  if (!visit_entries(page, [&](const DirectoryEntry& entry) { entries.push_back(entry); })) {
    return std::nullopt;
  }
  return entries;
}

std::optional<std::vector<DirectoryChild>> decode_children(const DirectoryPage& page) {
  if (page.items.empty() || page.items.size() % sizeof(DirectoryChild) != 0) {
    return std::nullopt;
  }
  std::vector<DirectoryChild> children(page.items.size() / sizeof(DirectoryChild));
  std::memcpy(children.data(), page.items.data(), page.items.size());
  const auto is_misordered = [](const DirectoryChild& left, const DirectoryChild& right) {
    return left.first_hash >= right.first_hash;
  };
  if (children.front().first_hash != page.first_hash ||
      children.back().first_hash > page.last_hash ||
      std::ranges::adjacent_find(children, is_misordered) != children.end()) {
    return std::nullopt;
  }
  return children;
}

Bytes encode_entries(std::span<const DirectoryEntry> entries) {
  size_t total_bytes = 0;
  for (const DirectoryEntry& entry : entries) {
    total_bytes += entry.get_encoded_bytes();
  }
  Bytes items(total_bytes);
  uint8_t* output = items.data();
  for (const DirectoryEntry& entry : entries) {
    std::memcpy(output, &entry.hash, 8);
    std::memcpy(output + 8, &entry.inode_address, 8);
    output[16] = entry.type;
    output[17] = static_cast<uint8_t>(entry.name.size());
    output = std::ranges::copy(entry.name, output + 18).out;
  }
  return items;
}

Bytes encode_children(std::span<const DirectoryChild> children) {
  const auto* first = reinterpret_cast<const uint8_t*>(children.data());
  return {first, first + children.size_bytes()};
}

}  // namespace tandemfs
