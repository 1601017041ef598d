#pragma once

// A directory is a tree of pages, ordered by the keyed hash of the names. A bucket holds entries;
// an index holds children whose hash ranges partition its own. Subtrees may differ in depth. The
// root page is either, and never moves.

#include <string_view>

#include "format/name_hash.h"
#include "format/page.h"

namespace tandemfs {

inline constexpr size_t kMaxNameBytes = 255;
inline constexpr size_t kMaxDirectoryDepth = 16;

// A subdirectory_count that is no longer maintained. The directory then reports one link.
inline constexpr uint64_t kUnknownSubdirectoryCount = UINT64_MAX;

// The sharing_state of a root with children while changes leave their times in the buckets.
inline constexpr int64_t kInSharedPeriod = -1;

enum class DirectoryRole : uint8_t { kRoot, kIndex, kBucket };

struct DirectoryFields {
  uint64_t inode_address = 0;
  uint32_t inode_generation = 0;
  DirectoryRole role = DirectoryRole::kRoot;
  uint8_t has_children = 0;       // 1 for kIndex, 0 for kBucket, either for kRoot.
  uint16_t contention_count = 0;  // Recent lock waits, the last at contention_time_ns.
  uint64_t first_hash = 0;
  uint64_t last_hash = kMaxNameHash;  // Inclusive.
  int64_t contention_time_ns = 0;
  // In a bucket: the number of its changes in the shared period that began at change_time_ns, and
  // the latest time of one. In the root: 0, and the directory's times, or those at the start of
  // the current shared period.
  uint64_t change_count = 0;
  int64_t modification_time_ns = 0;
  int64_t change_time_ns = 0;
  // The next two fields are used in the root only.
  // 0 or kInSharedPeriod. Earlier versions stored a positive time, up to which the directory may
  // have changed without an update of its times.
  int64_t sharing_state = 0;
  uint64_t subdirectory_count = 0;
  // The remaining fields are hints.
  // One more than the id of the node that last changed the root's times, or a bucket's entries.
  uint32_t last_writer = 0;
  // Set when the writer differs from the last, and counted down by each further change.
  uint8_t migration_count = 0;
  uint8_t has_several_inserters = 0;  // Whether different nodes added the last two names.
  uint16_t last_inserter = 0;         // One more than the id of the second.

  bool covers_hash(uint64_t hash) const { return first_hash <= hash && hash <= last_hash; }
  // Of the root: whether the directory is in a shared period.
  bool is_shared() const { return sharing_state == kInSharedPeriod && has_children != 0; }
};

using DirectoryPage = Page<PageType::kDirectory, DirectoryFields, uint8_t>;

// Encoded as hash (8 bytes), inode_address (8), type (1), name length (1) and the name. The
// entries of a bucket are in any order, so that a change moves few bytes.
struct DirectoryEntry {
  static constexpr size_t kHeaderBytes = 18;

  uint64_t hash = 0;
  uint64_t inode_address = 0;
  uint8_t type = 0;  // The DT_ value: the file type bits of the mode, shifted right by 12.
  std::string_view name;

  size_t get_encoded_bytes() const { return kHeaderBytes + name.size(); }
  void encode(uint8_t* output) const;
  // Requires that the whole entry is readable.
  static DirectoryEntry decode(const uint8_t* input);
};

// Covers the hashes from first_hash up to the next child's. Children are sorted by first_hash.
struct DirectoryChild {
  uint64_t first_hash = 0;
  uint64_t address : 63 = 0;
  uint64_t is_index : 1 = 0;
};

inline constexpr size_t kMaxDirectoryChildCount = DirectoryPage::kCapacity / sizeof(DirectoryChild);

// A name with its hash, so that an operation computes that once.
struct HashedName {
  std::string_view text;
  uint64_t hash = 0;
  bool has_host_group = false;      // A hint: whether the node has seen other names of its host.
  std::optional<uint64_t> seconds;  // From parse_name_seconds.
};

// The offset of an entry in the `items` of a bucket, or their end if it is absent.
struct EntryPosition {
  size_t offset = 0;
  std::optional<DirectoryEntry> entry;
};

// Returns nullopt if an entry that the search passes exceeds `items`.
std::optional<EntryPosition> locate_entry(ByteSpan items, HashedName name);

// These change an image that ends with the `items_bytes` in which `position` was located. The first
// appends or overwrites. The second fills the gap with the last entry of the same length.
void store_entry(Bytes& image, size_t items_bytes, const EntryPosition& position,
                 const DirectoryEntry& entry);
void remove_entry(Bytes& image, size_t items_bytes, const EntryPosition& position);

// Returns each entry at any offset of a damaged `block` whose name has its hash, in any version.
std::vector<DirectoryEntry> find_verified_entries(const Superblock& superblock, ByteSpan block);

// By hash, and then by name.
void sort_entries(std::span<DirectoryEntry> entries);

// Return nullopt for a malformed page. The names point into `page`, and the entries are sorted.
std::optional<std::vector<DirectoryEntry>> decode_entries(const DirectoryPage& page);
std::optional<std::vector<DirectoryChild>> decode_children(const DirectoryPage& page);

// Return the `items` of a page, which may exceed its capacity.
Bytes encode_entries(std::span<const DirectoryEntry> entries);
Bytes encode_children(std::span<const DirectoryChild> children);

}  // namespace tandemfs
