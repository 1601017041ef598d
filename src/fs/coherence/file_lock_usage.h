#pragma once

// The durable record of the files that a slot's nodes have locked or found free while
// View::has_expired_file_locks was set. It answers for a process that has ended; see
// file_lock_history.h.
//
// The record is a bitmap over hashes of files, in the last sectors of the slot's first block. A
// collision, an erasure or damage can only make an unused file count as used.

#include "fs/buffer/context.h"
#include "lock/file_lock_protocol.h"

namespace tandemfs {

// Orders views.
struct ViewVersion {
  uint64_t boot_id = 0;
  uint64_t epoch = 0;

  auto operator<=>(const ViewVersion&) const = default;
};

inline ViewVersion get_view_version(const View& view) { return {view.boot_id, view.epoch}; }

// The journal header and the copy of the superblock precede them.
inline constexpr uint64_t kFileLockUsageSectorCount = kBlockBytes / kSectorBytes - 2;

// Zeros, as mkfs writes them, are an empty sector.
struct FileLockUsageSector {
  uint64_t checksum = 0;       // Of the other fields, seeded with the volume id.
  ViewVersion erased_version;  // Of the latest use that `bitmap` omits.
  ViewVersion last_version;    // Of the latest use in `bitmap`.
  // Two bits for each hash: whether a use conflicts with a shared lock, and with an exclusive one.
  std::array<uint8_t, kSectorBytes - 40> bitmap{};
};

// The record of one slot, as it was during one read.
class FileLockUsage {
 public:
  static Task<FileLockUsage> read_record(BufferContext& session, uint32_t slot);

  // Whether the slot may have had a success for `key` that conflicts with a lock of `type`, under a
  // view after `version`.
  bool has_conflict(FileLockKey key, FileLockType type, ViewVersion version) const;

 private:
  // Nullopt for an unreadable or damaged sector.
  std::array<std::optional<FileLockUsageSector>, kFileLockUsageSectorCount> sectors_;
};

// Writes the record of the node's own slot during one session.
class FileLockUsageWriter {
 public:
  // Whether a success for `key` and `type` may be returned under `view`.
  bool is_recorded(const View& view, FileLockKey key, FileLockType type) const;
  // Makes is_recorded true for the state that `view` has at the call, with at most one durable
  // write. Uses before `obsolete_version` may be erased. Never returns if the device has failed.
  Task<> record_use(BufferContext& session, const View& view, FileLockKey key, FileLockType type,
                    ViewVersion obsolete_version);

 private:
  struct Sector {
    std::optional<FileLockUsageSector> durable;  // Nullopt before it has been read.
    bool is_busy = false;
  };

  std::array<Sector, kFileLockUsageSectorCount> sectors_;
  WaitQueue sector_released_;
};

}  // namespace tandemfs
