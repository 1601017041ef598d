#pragma once

#include "membership/messages.h"

namespace tandemfs {

static_assert(kMaxNodeCount == kNodeSlotCount);

// Registration slots above those of the nodes.
inline constexpr uint32_t kFirstLockServerSlot = kMaxNodeCount;
inline constexpr uint32_t kFullReplaySlot = kFirstLockServerSlot + kMaxLockServerCount;
inline constexpr uint32_t kGrowthSlot = kFullReplaySlot + 1;

// In NodeFlags::recent_failure: kGracePeriod for a slot that may have had no node, after a lost
// record.
inline constexpr uint8_t kUnknownFailure = 3;

struct NodeFlags {
  uint8_t recent_failure : 6 = 0;  // The value of View::is_reclaim_paused that the node requires.
  // The node has lost its file locks, and no later admission has reported that it has reclaimed
  // them.
  uint8_t has_expired_file_locks : 1 = 0;
  // The latest admission may trust its lease only because its coordinator had a power fence.
  uint8_t relies_on_power_fence : 1 = 0;
};

// An active node whose lease ends sooner than one lease after the write that contains this entry.
struct SilentNode {
  static constexpr int kAgeUnitsPerLease = 128;

  uint8_t node_id = 0;
  uint8_t lease_age = 0;  // How much sooner. 0 in an unused entry.
};
static_assert(kMaxNodeCount <= UINT8_MAX + 1);

// The content of the block at kViewRecordOffset: the view, and what a successor needs to continue
// the coordinator's work. The block is a checksum, this structure and zeros. A newly formatted
// volume has only zeros.
struct ViewRecord {
  uint64_t write_count = 0;  // Each write renews the coordinator's lease.
  SharedSettings settings;
  Fitness coordinator_fitness;
  // Nonzero while nodes that are not in `view` may hold a lease from before a block-server restart.
  uint16_t has_stale_leases = 0;
  // Nonzero from the loss of the previous record until all node slots have been fenced.
  uint8_t has_unfenced_nodes = 0;
  // Nonzero if the coordinator is about to exit, so that a successor does not wait for a timeout.
  uint8_t has_resigned = 0;
  View view;
  // Heartbeat::get_join_token of each node's latest admission. It is durably 0 before the file
  // locks of an expelled node are reassigned.
  std::array<uint32_t, kMaxNodeCount> join_tokens{};
  std::array<NodeFlags, kMaxNodeCount> node_flags{};
  // The last version of this record in each earlier boot of the block server, newest first. Unused
  // elements are zero.
  std::array<RecordVersion, 3> earlier_versions{};
  // Valid only within view.boot_id, because the write that removes an entry is not flushed.
  std::array<SilentNode, 8> silent_nodes{};

  RecordVersion get_version() const { return {view.boot_id, write_count}; }
  // Whether the volume went on from an earlier state than `version`, as a restored copy does.
  bool has_diverged_before(RecordVersion version) const;
  // Whether `mark` is not in the history of this record, which has been read from a volume of
  // `incarnation` in the block server's boot `boot_id`.
  bool lacks_mark(const HighWaterMark& mark, uint64_t incarnation, uint64_t boot_id) const;
  bool is_active(uint32_t node_id) const { return view.nodes[node_id].state == NodeState::kActive; }
  uint32_t count_active_nodes() const;
  // Whether the sender of `heartbeat` is active with the admission of its latest call of join.
  bool admits(const Heartbeat& heartbeat) const {
    return is_active(heartbeat.id) && join_tokens[heartbeat.id] == heartbeat.get_join_token();
  }
};

Bytes encode_view_record(const ViewRecord& record, uint64_t volume_id);

// Returns an empty record for a block of zeros, and nullopt for a torn or corrupt block.
std::optional<ViewRecord> decode_view_record(ByteSpan block, uint64_t volume_id);

// Makes the next coordinator wait a lease before its first admission. A restored volume needs that,
// because its record omits the nodes that were admitted after the backup.
Task<Status> record_stale_leases(BlockDevice& device, uint64_t volume_id);

// Ignores the checksum: each sector of a torn block is at least as new as the last flush.
std::array<uint32_t, kMaxNodeCount> read_join_tokens(ByteSpan block);

// Returns the version and the masks of a torn or corrupt block, which its first sector holds. If
// that sector lacks `settings`, returns a record of `boot_id` that has no voters.
ViewRecord salvage_view_record(ByteSpan block, const SharedSettings& settings, uint64_t boot_id);

// Whether every state in `view` is known and every lock-server id is below `lock_server_count`.
bool is_valid_view(const View& view, uint64_t lock_server_count);

// Assigns each shard of `view` to a live lock server, so that their counts differ by at most 1.
// The loss of a server moves only its shards, and a new one takes only its own. A shard whose owner
// is not the same process as in `previous` gets view.epoch as its epoch. Requires one live lock
// server.
void assign_shards(View& view, const View& previous);

}  // namespace tandemfs
