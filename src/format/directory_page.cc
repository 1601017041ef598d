#include "format/directory_page.h"

namespace tandemfs {
namespace {

constexpr size_t kHeaderBytes = DirectoryEntry::kHeaderBytes;

size_t read_entry_bytes(const uint8_t* entry) { return kHeaderBytes + entry[kHeaderBytes - 1]; }

}  // namespace

void DirectoryEntry::encode(uint8_t* output) const {
  std::memcpy(output, &hash, 8);
  std::memcpy(output + 8, &inode_address, 8);
  output[16] = type;
  output[17] = static_cast<uint8_t>(name.size());
  std::ranges::copy(as_byte_span(name), output + kHeaderBytes);
}

DirectoryEntry DirectoryEntry::decode(const uint8_t* input) {
  DirectoryEntry entry{.type = input[16],
                       .name = as_string_view({input + kHeaderBytes, input[17]})};
  std::memcpy(&entry.hash, input, 8);
  std::memcpy(&entry.inode_address, input + 8, 8);
  return entry;
}

// Reads only the hash and the length of the other entries.
std::optional<EntryPosition> locate_entry(ByteSpan items, HashedName name) {
  const size_t header_limit = std::max(items.size(), kHeaderBytes) - kHeaderBytes;
  size_t offset = 0;
  for (; offset < header_limit; offset += read_entry_bytes(&items[offset])) {
    if (std::memcmp(&items[offset], &name.hash, sizeof(name.hash)) != 0) [[likely]] {
      continue;
    }
    if (offset + read_entry_bytes(&items[offset]) > items.size()) {
      return std::nullopt;
    }
    if (const auto entry = DirectoryEntry::decode(&items[offset]); entry.name == name.text) {
      return EntryPosition{offset, entry};
    }
  }
  return offset == items.size() ? std::optional(EntryPosition{offset}) : std::nullopt;
}

void store_entry(Bytes& image, size_t items_bytes, const EntryPosition& position,
                 const DirectoryEntry& entry) {
  const size_t offset = image.size() - items_bytes + position.offset;
  image.resize(std::max(image.size(), offset + entry.get_encoded_bytes()));
  entry.encode(image.data() + offset);
}

// Names in one mail directory have few lengths, so the moved entry is usually near the end.
void remove_entry(Bytes& image, size_t items_bytes, const EntryPosition& position) {
  uint8_t* const end = image.data() + image.size();
  uint8_t* const removed = end - items_bytes + position.offset;
  const size_t entry_bytes = read_entry_bytes(removed);
  uint8_t* moved = removed;
  for (size_t offset = 0; offset + entry_bytes <= items_bytes - position.offset;
       offset += read_entry_bytes(removed + offset)) {
    if (read_entry_bytes(removed + offset) == entry_bytes) {
      moved = removed + offset;
    }
  }
  std::memmove(removed, moved, entry_bytes);
  std::memmove(moved, moved + entry_bytes, end - moved - entry_bytes);
  image.resize(image.size() - entry_bytes);
}

std::vector<DirectoryEntry> find_verified_entries(const Superblock& superblock, ByteSpan block) {
  std::vector<DirectoryEntry> entries;
  for (; block.size() > kHeaderBytes; block = block.subspan(1)) {
    if (read_entry_bytes(block.data()) > block.size()) {
      continue;
    }
    const DirectoryEntry entry = DirectoryEntry::decode(block.data());
    if (!entry.name.empty() && entry.inode_address % kSectorBytes == 0 &&
        superblock.is_allocatable_range(entry.inode_address, kSectorBytes) &&
        is_possible_name_hash(superblock, entry.name, entry.hash)) {
      entries.push_back(entry);
    }
  }
  return entries;
}

void sort_entries(std::span<DirectoryEntry> entries) {
  std::ranges::sort(entries, [](const DirectoryEntry& left, const DirectoryEntry& right) {
    return left.hash != right.hash ? left.hash < right.hash : left.name < right.name;
  });
}

std::optional<std::vector<DirectoryEntry>> decode_entries(const DirectoryPage& page) {
  std::vector<DirectoryEntry> entries;
  entries.reserve(page.items.size() / 24 + 1);
  for (ByteSpan rest = page.items; !rest.empty();) {
    if (rest.size() < kHeaderBytes || rest.size() < read_entry_bytes(rest.data())) {
      return std::nullopt;
    }
    const DirectoryEntry& entry = entries.emplace_back(DirectoryEntry::decode(rest.data()));
    if (entry.name.empty() || !page.covers_hash(entry.hash)) {
      return std::nullopt;
    }
    rest = rest.subspan(entry.get_encoded_bytes());
  }
  sort_entries(entries);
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
    entry.encode(output);
    output += entry.get_encoded_bytes();
  }
  return items;
}

Bytes encode_children(std::span<const DirectoryChild> children) {
  const auto* first = reinterpret_cast<const uint8_t*>(children.data());
  return {first, first + children.size_bytes()};
}

}  // namespace tandemfs
