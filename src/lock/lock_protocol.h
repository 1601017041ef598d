#pragma once

// The messages between a node and a lock server, and the rules that both ends share.
// docs/lock-protocol.md describes the exchanges.

#include <optional>

#include "lock/lock_types.h"
#include "membership/view.h"
#include "net/frame.h"

namespace tandemfs {

inline constexpr size_t kMaxValueBytes = kBlockBytes;
inline constexpr size_t kMaxOverwriteKeyBytes = 512;
inline constexpr size_t kMaxHoldsPerReportFrame = 4096;

// Whether two nodes, or two guards of one node, may hold the modes at the same time.
constexpr bool are_compatible(LockMode first, LockMode second) {
  return first <= LockMode::kReference || second <= LockMode::kReference ||
         (first == second && first != LockMode::kExclusive);
}

// Whether holding `held` includes every right of `required`.
constexpr bool satisfies_mode(LockMode held, LockMode required) {
  return held == required || held == LockMode::kExclusive ||
         (required <= LockMode::kReference && held > required);
}

// Whether a holder of `mode` may cache the value block.
constexpr bool covers_value(LockMode mode) {
  return mode == LockMode::kShared || mode == LockMode::kExclusive;
}

// Resource ids are aligned addresses, so every bit is mixed in (the SplitMix64 finalizer).
constexpr uint64_t hash_resource(ResourceId resource) {
  resource = (resource ^ (resource >> 30)) * 0xbf58476d1ce4e5b9;
  resource = (resource ^ (resource >> 27)) * 0x94d049bb133111eb;
  return resource ^ (resource >> 31);
}

// Consecutive resources share a shard, so that one packet requests a batch of new inodes' locks.
inline constexpr ResourceId kShardGroupSize = 32;

constexpr uint32_t get_shard_index(ResourceId resource) {
  return static_cast<uint32_t>(hash_resource(resource / kShardGroupSize) % kShardCount);
}

enum class LockFrameType : uint16_t {
  // From a node.
  kView = 1,         // View. A server sends it too.
  kAdmission,        // AdmissionMessage.
  kReport,           // ReportHeader, then ReportedHold entries.
  kPing,             // Empty.
  kRequest,          // LockMessage with the requested mode, then an optional overwrite key.
  kRelease,          // LockMessage with the retained mode, then an optional value block.
  kSoleHolderQuery,  // LockMessage, then a uint64_t query id.
  // From a server.
  kPong,              // Empty.
  kGrant,             // LockMessage with the granted mode, then an optional value block.
  kRevoke,            // LockMessage with the mode that another node requested.
  kSoleHolderNotice,  // LockMessage.
  kSoleHolderReply,   // LockMessage, then the node's latest query id.
  kSnapshotQuery,     // From a node: LockMessage, then a uint64_t query id.
  kSnapshotReply,     // LockMessage, the node's latest query id, then an optional value block.
  // From either.
  kFileLock,     // FileLockMessage.
  kLengthQuery,  // From a node: LockMessage, a query id, then resources of the same shard.
  kLengthReply,  // LockMessage, that query id, then a uint16_t for each resource.
  kOverwrite,   // From a kExclusive holder, before its release: LockMessage, then an overwrite key.
  kCoalescing,  // LockMessage. It answers a request that had that key, instead of a grant.
  kInvalidValue,  // From a node: LockMessage. The server drops the value block that it has sent.
  kPeriodStart,   // From a kExclusive holder: LockMessage, then an int64_t period id.
  kSummaryQuery,  // From a holder: LockMessage, a query id, then the period id.
  kSummaryProbe,  // To a holder: LockMessage, then a uint64_t probe id.
  kChanges,       // From a holder: LockMessage, the probe id or 0, then ChangeSummary.
  kSummaryReply,  // LockMessage, the node's latest answered query id, then CollectedChanges.
  // Each of these is a LockMessage and a BroadcastTail. In the first two, a longer message can
  // replace the argument.
  kBroadcastQuery,   // From a node: its query id and the argument.
  kBroadcastNotice,  // To a holder: the broadcast's id and that argument.
  kBroadcastAnswer,  // From the holder: the broadcast's id, and 1 for a subscriber.
  kBroadcastReply,   // To the node: its query id, and 1 if there was a subscriber.
  kExpiredHolds,  // From a shard's previous server: ExpiredHoldsHeader, then ExpiredHold entries.
};

struct BroadcastTail {
  uint64_t id = 0;
  uint64_t value = 0;
};

struct AdmissionMessage {
  Registration admission;
  // Rises with each connection of the admission, so that a delayed older one is refused.
  uint64_t connection_sequence = 0;
};

struct ReportHeader {
  uint32_t shard_index = 0;
  uint32_t shard_epoch = 0;
  uint32_t is_last_frame = 0;
};

struct ReportedHold {
  ResourceId resource = 0;
  LockMode mode = LockMode::kNone;
  std::array<uint8_t, 7> padding{};
};

inline constexpr uint8_t kMaxWaitingWriterCount = 127;

struct LockMessage {
  ResourceId resource = 0;
  uint32_t shard_epoch = 0;
  LockMode mode = LockMode::kNone;
  uint8_t was_contended : 1 = 0;         // kGrant: waited for another node's kShared or kExclusive.
  uint8_t accepts_exclusive : 7 = 0;     // kRequest for kShared: see prefetch_for_update.
  uint8_t is_sole_holder : 1 = 0;        // kGrant: no other node holds the resource in any mode.
  uint8_t waiting_writer_count : 7 = 0;  // kGrant: see LockGuard::get_waiting_writer_count.
  uint8_t server_has_value = 0;          // kRevoke: the release need not carry the value block.
};

// A validated frame that is about one resource. `value` points into the frame.
struct ResourceFrame {
  LockFrameType type = LockFrameType::kRequest;
  LockMessage message;
  ByteSpan value;
  uint64_t query_id = 0;  // Or the probe id.
};

inline void send_lock_frame(Stream& stream, LockFrameType type, ByteSpan body = {},
                            ByteSpan tail = {}) {
  send_frame(stream, static_cast<uint16_t>(type), body, tail);
}

inline LockFrameType get_lock_frame_type(const Frame& frame) {
  return static_cast<LockFrameType>(frame.type);
}

// Fails with EPROTO unless the type starts with a LockMessage, and the mode and the length are
// valid for it.
Result<ResourceFrame> decode_resource_frame(const Frame& frame);

// Fails with EPROTO if the view is truncated, or a server id or node state is out of range.
Result<View> read_view(ByteReader& reader);

}  // namespace tandemfs
