#pragma once

// The messages that carry applications' file locks (flock and fcntl) between a node and the lock
// server of a shard. Unlike the filesystem's own locks they are never revoked or cached.
// docs/lock-protocol.md describes the exchanges.

#include "lock/lock_protocol.h"

namespace tandemfs {

// Ordered by strength.
enum class FileLockType : uint8_t { kUnlocked, kShared, kExclusive };

// Different kinds never conflict with each other.
enum class FileLockKind : uint32_t { kByteRange, kFlock };

struct FileLockKey {
  uint64_t inode_number = 0;
  uint32_t generation = 0;
  FileLockKind kind = FileLockKind::kByteRange;

  auto operator<=>(const FileLockKey&) const = default;
  // A process can hold byte ranges of many files, so one server must see them all to find a cycle.
  uint32_t get_shard_index() const {
    return kind == FileLockKind::kByteRange ? 0 : hash_resource(inode_number) % kShardCount;
  }
};

struct ByteRange {
  static constexpr uint64_t kMaxEnd = uint64_t{1} << 63;

  uint64_t start = 0;
  uint64_t end = kMaxEnd;  // Exclusive.

  bool operator==(const ByteRange&) const = default;
  bool overlaps(ByteRange other) const { return start < other.end && other.start < end; }
};

struct FileLock {
  uint64_t owner = 0;  // Unique within a node.
  ByteRange range;
  uint32_t process_id = 0;
  FileLockType type = FileLockType::kUnlocked;
  std::array<uint8_t, 3> padding{};
};

enum class FileLockOperation : uint16_t {
  // From a node, without a reply.
  kReport,  // Part of the shard's next report: a held lock, or with kUnlocked an expired owner.
  kRetain,  // Weakens the owner's range to the type, and drops its requests that overlap the range.
  kConfirmHold,  // Answers kProbe.
  // From a node, with a reply.
  kTest,
  kTry,            // Raises the owner's range to at least the type, unless another owner conflicts.
  kWait,           // As kTry, but waits.
  kAnnounceClose,  // The owner's locks may be released in a moment by a close that has returned.
  kReclaim,  // Restores the owner's expired locks. kConflict if none of them overlaps the range.
  kPropose,  // Records the range as expired, unless another owner conflicts. kReclaim may follow.
  // From a server.
  kSuccess,
  kConflict,  // With the conflicting lock.
  kProbe,  // Asks the node of an owner that has sent kAnnounceClose to finish its returned closes.
  kDeadlock,
};

struct FileLockMessage {
  FileLockKey key;
  FileLock lock;
  uint64_t request_id = 0;
  uint32_t shard_epoch = 0;
  FileLockOperation operation = FileLockOperation::kReport;
  uint16_t padding = 0;
  uint64_t age_ns = 0;  // How long ago the node first sent the request. It orders the waiters.
};

// One range of an owner, as the shard's previous server had recorded it.
struct ExpiredHold {
  FileLockKey key;
  FileLock lock;
  uint64_t slot = 0;
};

// A frame has all ranges of each of its owners. No answer before `shard_epoch` contradicted them.
struct ExpiredHoldsHeader {
  uint64_t boot_id = 0;
  uint32_t shard_index = 0;
  uint32_t shard_epoch = 0;
};

inline bool is_valid_file_lock(const FileLock& lock) {
  return lock.type <= FileLockType::kExclusive && lock.range.start < lock.range.end &&
         lock.range.end <= ByteRange::kMaxEnd;
}

// Limits on the disjoint ranges that one node holds, and on its outstanding requests.
inline constexpr size_t kMaxFileLockCount = size_t{1} << 18;
inline constexpr size_t kMaxFileLockRequestCount = size_t{1} << 16;
// What a server accepts of both: each outstanding request can add ranges to a node at its limit.
inline constexpr size_t kMaxFileLockItemCount = kMaxFileLockCount + 4 * kMaxFileLockRequestCount;

inline Result<FileLockMessage> decode_file_lock_frame(const Frame& frame) {
  ByteReader reader(frame.payload);
  const auto message = reader.read_struct<FileLockMessage>();
  if (!message || !reader.empty() || message->operation > FileLockOperation::kDeadlock ||
      !is_valid_file_lock(message->lock) || message->age_ns > INT64_MAX / 2) {
    return make_error(EPROTO,
                      "file lock frame has an invalid length, operation, type, range or age");
  }
  return *message;
}

}  // namespace tandemfs
