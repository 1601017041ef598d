#pragma once

#include <sys/stat.h>

#include "format/extent.h"
#include "format/name_hash.h"

namespace tandemfs {

inline constexpr uint64_t kMaxFileBytes = uint64_t{1} << 62;
inline constexpr uint64_t kMaxFileBlockCount = kMaxFileBytes / kBlockBytes;
inline constexpr uint32_t kMaxLinkCount = 65000;
inline constexpr uint16_t kMaxExtentDepth = 8;

// Blocks beyond `size` are still mapped, and must be freed before the file grows.
inline constexpr uint16_t kInodeFlagTruncating = 1;
// The extended attributes include an ACL, so a permission check must read them.
inline constexpr uint16_t kInodeFlagHasAcl = 2;
// A directory whose names have NameHashVersion::kHostGroups.
inline constexpr uint16_t kInodeFlagHostGroups = 4;
// The node that has created this file may have returned from writes that it has not stored.
inline constexpr uint16_t kInodeFlagBuffered = 8;
// That node has failed to store them, or a repair had no space to mark lost blocks, so the content
// may be incomplete.
inline constexpr uint16_t kInodeFlagDataLost = 16;
// No write call that has appended without the append lock is in progress.
inline constexpr uint16_t kInodeFlagLockedAppends = 32;
// A directory whose inode holds a SliceSchedule.
inline constexpr uint16_t kInodeFlagTimeSlices = 64;
inline constexpr uint16_t kKnownInodeFlags =
    kInodeFlagTimeSlices | kInodeFlagTruncating | kInodeFlagHasAcl | kInodeFlagHostGroups |
    kInodeFlagBuffered | kInodeFlagDataLost | kInodeFlagLockedAppends;
// The change time of an orphan of which some blocks have been freed. No call may use it any more.
inline constexpr int64_t kFreeingChangeTimeNs = 0;

// The inode number is the address divided by kSectorBytes. Times are nanoseconds since the Unix
// epoch. A symbolic link's target is its file data. A directory keeps its modification time and
// subdirectory count in its root page, and has link_count 1, or 0 once removed.
struct InodeFields {
  uint32_t generation = 0;  // Random; distinguishes the inodes that have had this address.
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint32_t link_count = 0;
  uint16_t flags = 0;
  uint16_t extent_depth = 0;
  uint64_t size = 0;
  uint64_t block_count = 0;  // Data blocks, extent nodes and xattr pages.
  uint64_t device_number = 0;
  int64_t access_time_ns = 0;
  int64_t modification_time_ns = 0;
  int64_t change_time_ns = 0;
  int64_t birth_time_ns = 0;
  // Replay applies journaled file data only if it carries this random value. 0: there is none.
  uint64_t data_epoch = 0;
  uint64_t data_journal_id = 0;    // The journal that holds the data of data_epoch.
  uint64_t data_change_count = 0;  // Incremented by each change of the content or its extents.
  uint64_t directory_root_address = 0;
  uint64_t parent_address = 0;  // Of a directory. The root directory is its own parent.
  uint64_t xattr_address = 0;   // The first XattrPage, or 0.
  uint32_t unused_flag = 0;     // Ignored. It can be 1 in an inode of format 1 or 2.
  // The extent nodes that stat omits from block_count: all but those of formats 1 and 2. Programs
  // such as cp look for holes only in a file that has fewer blocks than its size implies.
  uint32_t unreported_node_count = 0;
  // Only in an inode of format 1 or 2: the XOR of hash_block over the written blocks that have no
  // checksum of their own.
  uint64_t legacy_checksum = 0;
  // data_change_count + 1 while legacy_checksum is valid. The first releases do not advance it.
  uint64_t legacy_checksum_version = 0;
  // ViewTracker::get_admission_hash at the creation, or 0. While it is current, no absent node can
  // have the inode open. A linked orphan has its link here instead.
  uint64_t creation_admission_hash = 0;

  // Of a linked orphan: the inode of the next older one, or 0.
  uint64_t get_orphan_link() const { return creation_admission_hash; }
  void set_orphan_link(uint64_t address) { creation_admission_hash = address; }
  NameHashVersion get_name_hash_version() const {
    return (flags & kInodeFlagHostGroups) != 0 ? NameHashVersion::kHostGroups
                                               : NameHashVersion::kPlain;
  }
  bool has_slice_schedule() const { return (flags & kInodeFlagTimeSlices) != 0 && S_ISDIR(mode); }
  std::optional<uint64_t> get_legacy_checksum() const {
    return legacy_checksum_version == data_change_count + 1 ? std::optional(legacy_checksum)
                                                            : std::nullopt;
  }
  void invalidate_legacy_checksum() { legacy_checksum_version = 0; }
};

// The items are the root of the extent tree.
using InodePage = ExtentPage<PageType::kInode, InodeFields, SliceSchedule>;

struct ExtentNodeFields {
  uint64_t inode_address = 0;
  uint64_t depth = 0;
};

// Never empty.
using ExtentNodePage = ExtentPage<PageType::kExtentNode, ExtentNodeFields>;

}  // namespace tandemfs
