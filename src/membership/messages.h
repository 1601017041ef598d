#pragma once

// The wire format of Service::kMembership. Every node and every lock server keeps a connection to
// every lock server. A heartbeat carries the sender's whole state, so it is idempotent and a new
// coordinator needs no history.

#include "membership/fitness.h"
#include "membership/member_report.h"
#include "membership/view.h"
#include "net/frame.h"

namespace tandemfs {

enum class MembershipMessage : uint16_t {
  kHeartbeat = 1,
  kHeartbeatReply,
  kView,
  kReplayTicket,
  kReplayResult,
  kFinalHeartbeat,  // The last Heartbeat of a node, to a lock server that has connected.
  kStandbyQuery,
  kStandbyReport,
  kExitConnection,
};

// The settings that must be equal in all processes of a cluster. Addresses are not among them,
// because one endpoint may have a different address on each machine.
struct SharedSettings {
  int64_t lease_ns = 0;
  uint64_t lock_server_count = 0;

  bool operator==(const SharedSettings&) const = default;
};

inline SharedSettings get_shared_settings(const ClusterConfig& config) {
  return {config.lease.count(), config.lock_servers.size()};
}

// Orders the writes of the view record.
struct RecordVersion {
  uint64_t boot_id = 0;
  uint64_t write_count = 0;

  auto operator<=>(const RecordVersion&) const = default;
};

// The latest state of a volume that a process knows as durable. Zeros if it knows none.
struct HighWaterMark {
  uint64_t incarnation = 0;
  RecordVersion version;

  auto operator<=>(const HighWaterMark&) const = default;
};

struct MarkReport {
  // Of the block server that the lock server has reached. `mark` is of that server's volume, and
  // rises only within this boot.
  uint64_t attached_boot_id = 0;
  HighWaterMark mark;
  uint64_t saved_boot_id = 0;  // Of the mark in its state directory.
};

// Of removed inodes that are kept only for an overdue node. A shortage frees them.
struct RetainedSpace {
  uint64_t block_count = 0;
  uint64_t inode_count = 0;
};

// A set of node ids.
struct NodeMask {
  std::array<uint8_t, kMaxNodeCount / 8> bytes{};

  void insert(uint32_t node_id) { bytes[node_id / 8] |= 1U << (node_id % 8); }
  bool contains(uint32_t node_id) const { return (bytes[node_id / 8] >> (node_id % 8) & 1) != 0; }
};

// The fields of a Heartbeat by which the lock servers recognize a node's process and its joins.
struct NodeIdentity {
  uint64_t instance = 0;
  uint32_t join_count = 0;
  Registration last_admission;
  // False from an abandonment until the next join.
  bool may_have_lease = false;
  // The process has verified each file lock that it has not recorded as lost, and has since asked
  // for no admission but one that keeps them.
  bool has_verified_file_locks = false;
};

enum class PeerState : uint32_t { kLockServer, kIdleNode, kJoining, kMember, kLeaving };

struct Heartbeat {
  // Set by ServerLink.
  uint64_t sequence = 0;
  int64_t send_time_ns = 0;
  int64_t previous_round_trip_ns = 0;  // Of this connection's previous heartbeat, or 0.
  SharedSettings settings;
  uint64_t view_boot_id = 0;
  uint32_t view_epoch = 0;

  PeerState state = PeerState::kIdleNode;
  uint64_t instance = 0;  // Random for each process, unless it inherits a NodeIdentity.
  uint32_t id = 0;        // The node id or the lock-server id.
  uint32_t join_count = 0;
  Fitness fitness;
  uint32_t is_exiting = 0;               // Of a lock server.
  uint8_t keeps_file_locks = 0;          // Of a node that accepts no admission once it is absent.
  uint8_t has_reclaimed_file_locks = 0;  // Of a node, under the admission of its latest join.
  uint8_t replaces_process = 0;      // Of a node with an inherited identity, until it is admitted.
  uint8_t reaches_standby_host = 0;  // Of a node: see BlockHostProber.
  // Of a node: a bit for each lock server that has been silent or very slow, unlike another.
  ServerMask silent_server_mask = 0;
  ServerMask slow_server_mask = 0;  // Of a node: those that answer much later than another.
  KnownGeometry geometry;           // Of a node.
  RecordVersion durable_record;     // Of a node: the latest that a coordinator has reported to it.
  uint64_t incarnation = 0;         // Of a node: that of the volume when it first read it.
  MarkReport mark_report;           // Of a lock server.
  NodeMask connected_nodes;         // Of a lock server: those with a membership connection to it.
  RetainedSpace retained_space;     // Of a node: in the slot allocators that it holds.
  ClockReport clock;                // Of a node.
  MachineIdentity machine;          // Of a node.
  Registration last_admission;      // Of a node: zeros before the first of this process.
  uint32_t expects_successor = 0;   // Of a node that will reconnect, as after a reload.
  uint32_t is_rejoining = 0;        // Of a node, from an abandonment until its next admission.
  int64_t owner_silence_ns = 0;     // Of a node: see BlockHostProber.
  // Of a lock server: the time since the start of its latest successful write of the view record,
  // and since it last tried to be the coordinator. At most the age of the process.
  int64_t record_write_age_ns = 0;
  int64_t term_age_ns = 0;
  FixedText<160> abandonment_reason;
  ProgramVersion program_version = get_program_version();

  bool is_from_node() const { return state != PeerState::kLockServer; }
  // Whether a lock server leaves its shards to the others.
  bool is_handing_over() const { return is_exiting != 0 || fitness.is_slow != 0; }

  // Identifies the sender's latest call of join. The view record stores it with the admission.
  uint32_t get_join_token() const { return static_cast<uint32_t>(instance) + join_count; }
  // Whether `token` is from an earlier call of join by the sender.
  bool has_abandoned(uint32_t token) const {
    return token - static_cast<uint32_t>(instance) < join_count;
  }
};

enum class HeartbeatOutcome : uint32_t {
  kNone,
  kLeaseGranted,
  kLeft,
  kDuplicateId,
  kSettingsMismatch,
  kNodeIdOutOfRange,
  kOtherIncarnation,
  kOverdue,  // The heartbeat has renewed nothing. The node sends another at once.
};

inline constexpr int64_t kNoSendTime = INT64_MIN;

// Answers the latest heartbeat of a connection, and is repeated if the outcome changes.
struct HeartbeatReply {
  // Copied from the heartbeat.
  uint64_t sequence = 0;
  int64_t send_time_ns = 0;
  uint32_t join_count = 0;

  HeartbeatOutcome outcome = HeartbeatOutcome::kNone;
  Registration admission;  // For kLeaseGranted.
  int64_t lease_ns = 0;    // For kLeaseGranted: the usable time, from send_time_ns.
  // For kLeaseGranted, if the node may trust its lease: see HeartbeatConfirmation.
  int64_t confirmed_send_time_ns = kNoSendTime;
  RecordVersion
      durable_record;  // For kLeaseGranted or a lock server: a durable view record, or zeros.
  RetainedSpace retained_space;  // For kLeaseGranted: of all members. Zeros in a repeated reply.
  // For kLeaseGranted: the heartbeat was late, unlike those of at least half of the other members.
  uint64_t is_later_than_others = 0;
  SharedSettings settings;  // For kSettingsMismatch: the coordinator's.
  uint64_t slot_count = 0;  // For kNodeIdOutOfRange.
};

inline constexpr uint64_t kAllJournals = UINT64_MAX;

struct ReplayTicket {
  Registration registration;
  uint64_t journal_slot = 0;  // Or kAllJournals.
  uint64_t is_restoration =
      0;  // Nonzero to verify and trim the node's own journal instead of replaying it.
};

struct ReplayResult {
  Registration registration;
  int64_t error_code = 0;
  uint64_t journal_slot = 0;
};

// The only message of a node's second connection to a lock server, its *exit connection*. The node
// closes it only after it has opened another. It never has unread input, so the end of the node's
// process closes it with a FIN, which tells that end from a firewall's reset.
struct ExitConnectionHello {
  uint64_t node_id = 0;
  uint64_t instance = 0;
};

// The only message of Service::kAdmissionReport, which the server echoes. With it, a node whose
// protocol version a lock server refuses shows that its machine needs no power fence. The layout
// and the meaning of these fields of its Heartbeat must be the same in every version.
struct AdmissionReport {
  uint64_t instance = 0;
  uint32_t join_count = 0;
  uint16_t node_id = 0;
  uint16_t is_leaving = 0;
};

// Fails with EPROTO for a node id that is out of range.
Task<Result<AdmissionReport>> receive_admission_report(Stream& stream);

// What a standby block server tells the lock servers. Empty in a query of `tandemfs status`.
struct StandbyQuery {
  FixedText<128> address;
  FixedText<384> obstacle;  // Why it cannot take over. Empty if it can.
};

// Why callers wait for an owner that may still answer the lock servers.
enum class OwnerFault : uint64_t {
  kNone,
  kUnreachableForMostNodes,  // They reach the standby's host.
  kUnreachableForSomeNodes,  // All nodes reach the standby's host.
  kUnwritable,               // No write of the view record becomes durable.
  kSlow,                     // It answers every ping late.
};

// A lock server's answer.
struct StandbyReport {
  // The time for which it has run since the block server last answered it. -1 if its configuration
  // has only one address of a block server.
  int64_t owner_silence_ns = 0;
  OwnerFault owner_fault = OwnerFault::kNone;
  uint64_t volume_id = 0;  // 0 until it has read the volume.
  HighWaterMark mark;
  StandbyQuery standby;  // Empty unless a standby has recently sent it.
};

template <PackedStruct T>
void send_membership_message(Stream& stream, MembershipMessage type, const T& message) {
  send_frame(stream, static_cast<uint16_t>(type), get_struct_bytes(message));
}

// Returns nullopt unless `frame` has type `type` and exactly the length of T.
template <PackedStruct T>
std::optional<T> decode_membership_message(const Frame& frame, MembershipMessage type) {
  if (frame.type != static_cast<uint16_t>(type) || frame.payload.size() != sizeof(T)) {
    return std::nullopt;
  }
  return ByteReader(frame.payload).read_struct<T>();
}

// Fails with EINVAL if a process cannot run with `config`.
Status validate_cluster_config(const ClusterConfig& config);

Error make_settings_error(const SharedSettings& local, const SharedSettings& coordinator);
Error make_duplicate_id_error(bool is_node, uint32_t id);
Error make_incarnation_error();

// Returns the permanent error that `reply` reports to the sender of `heartbeat`, if any.
std::optional<Error> get_refusal(const Heartbeat& heartbeat, const HeartbeatReply& reply);

}  // namespace tandemfs
