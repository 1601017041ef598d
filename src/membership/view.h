#pragma once

#include <array>
#include <bit>
#include <chrono>
#include <cstdint>
#include <tuple>
#include <vector>

#include "base/checksum.h"
#include "block/block_client.h"
#include "membership/clock_mode.h"
#include "membership/machine_identity.h"
#include "membership/power_fence.h"

namespace tandemfs {

inline constexpr uint32_t kMaxNodeCount = 256;
inline constexpr uint32_t kMaxLockServerCount = 16;
inline constexpr uint32_t kShardCount = 64;

// A set of lock servers, with a bit for each id.
using ServerMask = uint16_t;
static_assert(kMaxLockServerCount <= 8 * sizeof(ServerMask));
constexpr ServerMask get_server_bit(uint32_t server_id) { return 1U << server_id; }

constexpr bool has_majority(ServerMask voters, ServerMask servers) {
  return 2 * std::popcount<ServerMask>(voters & servers) > std::popcount(voters);
}

inline std::vector<uint32_t> list_server_ids(ServerMask mask) {
  std::vector<uint32_t> server_ids;
  for (; mask != 0; mask &= mask - 1) {
    server_ids.push_back(std::countr_zero(mask));
  }
  return server_ids;
}

// The 4 KiB block of the volume that holds the published view.
inline constexpr uint64_t kViewRecordOffset = kBlockBytes;

// What every process of a cluster is configured with.
struct ClusterConfig {
  Endpoint block_server;
  std::vector<Endpoint> lock_servers;  // The index is the lock server's id.
  Duration lease = std::chrono::seconds(2);
  PowerFence power_fence;              // Of a lock server.
  ServerMask retired_server_mask = 0;  // Of a lock server: those that are no longer voters.
  ClockMode clock_mode = ClockMode::kStoppable;  // Of a node.
  MachineIdentity machine;                       // Of a node.
  // Of the second host that sees the device. Either host may be the owner, and the other its
  // standby.
  std::optional<Endpoint> second_block_server;

  std::vector<Endpoint> list_block_servers() const {
    return second_block_server ? std::vector{block_server, *second_block_server}
                               : std::vector{block_server};
  }
  std::string format_block_servers() const {
    return block_server.to_string() +
           (second_block_server ? " or " + second_block_server->to_string() : "");
  }
};

enum class NodeState : uint16_t {
  kAbsent,      // Holds no cluster lock, and its journal needs no replay.
  kActive,      // Admitted with `generation`.
  kRecovering,  // Expelled. Its locks stay held until its journal has been replayed.
  kRejoining,   // Its admission has ended, and it is expected back. Only its file locks stay held.
};

// Set in the generation of a slot that has not been fenced since the block server's start. The
// other bits are a hash of its last registration.
inline constexpr uint32_t kEarlierBootFlag = 1U << 31;

struct NodeEntry {
  NodeEntry() = default;
  NodeEntry(NodeState initial_state, uint32_t initial_generation)
      : state(initial_state), generation(initial_generation) {}

  NodeState state = NodeState::kAbsent;
  // Nonzero for an absent node whose holders may still run. A lock server that has its file locks
  // goes on enforcing them. Safety does not depend on that, since the node must reclaim each one.
  uint16_t retains_file_locks = 0;
  uint32_t generation = 0;

  bool operator==(const NodeEntry&) const = default;
};

struct ShardEntry {
  uint32_t lock_server = 0;
  // The view epoch in which this process of `lock_server` became the owner. 0: no owner.
  uint32_t epoch = 0;

  bool operator==(const ShardEntry&) const = default;
};

// Values of View::is_reclaim_paused.
// A node has failed recently. No orphan is freed, and a call that needs their space waits.
inline constexpr uint8_t kGracePeriod = 1;
// A node is still away after that period, and may be dead. Orphans are freed when needed.
inline constexpr uint8_t kOverdueNode = 2;
// The process of such a node is still connected. No orphan that it may have open is freed, and a
// call that needs their space fails with ENOSPC.
inline constexpr uint8_t kConnectedNode = 4;

// The cluster's membership. The coordinator publishes each view by compare-and-write before it
// tells anyone, so any process may forward a view and any process may adopt a newer one.
struct View {
  uint64_t boot_id = 0;  // Of the block server. A change voids all admissions and cluster locks.
  uint32_t epoch = 0;
  uint16_t coordinator = 0;
  uint16_t record_id = 0;  // Random. It changes when the view record has been lost.
  // Nonzero from a block-server restart until all journals have been replayed.
  uint8_t needs_full_replay = 0;
  // Nonzero while a node may come back for file locks that others can take; see file_lock_usage.h.
  uint8_t has_expired_file_locks = 0;
  ServerMask voter_mask = 0;  // See mark_quorum.h.
  // Nonzero after a node's failure, so that it can rejoin and still find its open, unlinked files.
  // Among several nodes, kGracePeriod takes precedence, and then kConnectedNode.
  uint16_t is_reclaim_paused = 0;
  ServerMask marked_server_mask = 0;  // Those that have saved a high-water mark of `boot_id`.
  // A random value for each live lock-server process; 0 for a dead one.
  std::array<uint64_t, kMaxLockServerCount> lock_server_instances{};
  std::array<ShardEntry, kShardCount> shards{};
  std::array<NodeEntry, kMaxNodeCount> nodes{};

  bool is_newer_than(const View& other) const {
    return std::tie(boot_id, epoch) > std::tie(other.boot_id, other.epoch);
  }
  // Changes with each admission to `slot`, and not with a restart of the block server.
  uint32_t hash_last_registration(uint32_t slot) const {
    const uint32_t generation = nodes[slot].generation;
    return generation == 0 || generation >= kEarlierBootFlag
               ? generation
               : static_cast<uint32_t>(compute_checksum(get_struct_bytes(generation), boot_id)) |
                     kEarlierBootFlag;
  }
  bool is_member(const Registration& admission) const {
    return boot_id == admission.boot_id && admission.slot < kMaxNodeCount &&
           nodes[admission.slot] == NodeEntry{NodeState::kActive, admission.generation};
  }
};

}  // namespace tandemfs
