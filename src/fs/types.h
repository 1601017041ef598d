#pragma once

// The arguments and results of filesystem operations.

#include <sys/stat.h>

#include <array>
#include <compare>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "format/acl.h"

namespace tandemfs {

// Identifies one inode for its lifetime. Operations on a freed inode fail with ESTALE.
struct InodeId {
  uint64_t number = 0;
  uint32_t generation = 0;
  bool is_directory = false;

  auto operator<=>(const InodeId&) const = default;
};

struct RecordId {
  uint64_t journal_id = 0;
  uint64_t sequence = 0;
};

// A caller's change, which takes effect if and only if its journal record does.
struct JournaledChange {
  uint64_t journal_id = 0;
  uint64_t sequence = 0;
  InodeId referenced_inode;  // Of a creation or link.
  uint64_t byte_count = 0;   // Of a write.
};

struct InodeOwner {
  uint32_t uid = 0;
  uint32_t gid = 0;
};

struct Credentials {
  uint32_t uid = 0;
  uint32_t gid = 0;
  // Called only when the answer decides a permission check. Null: no supplementary groups.
  // Returns nullopt if they are unknown.
  std::optional<bool> (*has_supplementary_group)(const Credentials& caller, uint32_t gid) = nullptr;
  uint32_t umask = 0;  // Restricts a new inode's mode, unless its directory has a default ACL.
  // Called only before a denial: whether the kernel has permitted the access to `inode`, possibly
  // by groups or capabilities that the filesystem does not know. Null: never.
  bool (*is_kernel_check_final)(const Credentials& caller, InodeId inode) = nullptr;
  // The inodes that the kernel has checked, if the call may find others.
  std::optional<std::array<InodeId, 4>> checked_inodes;
  uint32_t thread_id = 0;  // 0 if unknown.
  // A file that this call creates is open for writes that need not be synchronous.
  bool permits_write_buffer = false;
  // False for an ioctl that changes or reads files: the kernel has applied no rule to it.
  bool has_kernel_check = true;
  bool is_renaming = false;  // A hint that a rename onto the looked-up name follows.
  // Whether user 0 has a CAP_ value in the node's user namespace, or nullopt if that is unknown.
  // Another user namespace counts if it maps `owner`. Null: it has all.
  std::optional<bool> (*has_capability)(const Credentials& caller, int capability,
                                        std::optional<InodeOwner> owner) = nullptr;
  // Returns the kernel's setting fs.protected_regular. Null: 0.
  int (*read_protected_regular)() = nullptr;
  // For a call that bypasses the kernel's check: whether a mount may cover a name of `inode`. The
  // removal of a name then fails with EBUSY.
  std::function<bool(InodeId inode)> may_be_mount_point;
  // If set, called for each change of this caller before its record is sent.
  std::function<void(const JournaledChange&)> on_change_journaled;
  // Whether the call has returned without a reply, because `connection` was aborted. Null: never.
  bool (*has_connection_ended)(int connection) = nullptr;
  int connection = -1;
};

// The route by which a caller changes a file, which decides which file locks and cached pages
// concern it.
struct OpenFile {
  uint64_t handle = 0;           // The open file description; 0 for none.
  uint64_t lock_owner = 0;       // The calling process; 0 if unknown.
  uint64_t kernel_inode_id = 0;  // See PageCache; 0 for none.
  bool drops_own_pages = false;  // The kernel does so after SETATTR, before the call returns.
  // The change fails with kNotAtEndOfFile unless its offset, or a truncation's size, is the file's
  // size.
  bool requires_end_of_file = false;

  bool operator==(const OpenFile&) const = default;
};

// An Error code that is no errno.
inline constexpr int kNotAtEndOfFile = -3;

struct Attributes {
  InodeId id;
  uint32_t mode = 0;
  uint32_t link_count = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint64_t size = 0;
  uint64_t allocated_bytes = 0;
  uint64_t device_number = 0;
  int64_t access_time_ns = 0;
  int64_t modification_time_ns = 0;
  int64_t change_time_ns = 0;
  Acl access_acl;                   // Empty if `mode` alone decides permission.
  bool is_large_directory = false;  // It has index pages.
  uint64_t parent_number = 0;       // Of a directory.
};

struct CachedAttributes {
  Attributes attributes;
  // They are those of FileSystem::get_attributes, else those of get_inode_fields.
  bool is_complete = false;
};

struct AttributeChanges {
  // As a time value: the current time, which write permission suffices to set.
  static constexpr int64_t kCurrentTime = INT64_MIN;

  std::optional<uint32_t> mode;
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  std::optional<uint64_t> size;
  std::optional<int64_t> access_time_ns;
  std::optional<int64_t> modification_time_ns;
  bool is_open_for_writing = false;  // ftruncate: the size change needs no permission.
  OpenFile file;
};

struct NewInode {
  uint32_t mode = 0;  // With the file type.
  uint64_t device_number = 0;
  std::string symlink_target;
};

// What a put sets before its file has a name.
struct InitialAttributes {
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  int64_t access_time_ns = 0;
  int64_t modification_time_ns = 0;
  std::vector<std::pair<std::string_view, std::string_view>> xattrs;
};

struct PutRequest {
  InodeId directory;
  std::string_view name;
  uint32_t mode = 0;  // As for open, or with `attributes` as for chmod.
  bool may_replace = true;
  const InitialAttributes* attributes = nullptr;
};

enum class RenameMode : uint8_t { kReplace, kNoReplace, kExchange };

// What a rename found under its locks, which may differ from what earlier lookups returned.
struct RenameResult {
  InodeId source;
  std::optional<InodeId> target;  // The replaced or exchanged inode.
  // Another rename replaced `source` at once, and reports the inode that this one replaced.
  bool is_coalesced = false;
};

struct WriteResult {
  uint64_t byte_count = 0;
  uint64_t end_offset = 0;
};

enum class SeekTarget : uint8_t { kData, kHole };

struct ListedEntry {
  std::string name;
  uint64_t inode_number = 0;
  uint8_t type = 0;     // A DT_ value.
  uint64_t cookie = 0;  // The position after this entry; positive and below 2^63.
};

struct VolumeStatistics {
  // The last of the free space, which only root may use.
  uint64_t get_reserve_bytes() const { return std::min(total_bytes / 20, 16 * kGibibyte); }
  uint64_t get_unreserved_bytes() const {
    return free_bytes - std::min(free_bytes, get_reserve_bytes());
  }
  bool is_nearly_full() const { return free_bytes < total_bytes / 10; }

  uint64_t total_bytes = 0;
  uint64_t free_bytes = 0;
  uint64_t used_inode_count = 0;
  uint64_t free_inode_count = 0;
};

}  // namespace tandemfs
