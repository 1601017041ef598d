#pragma once

// The locks that one node holds, has requested or waits for. node_lock_table.cc has the local
// state machine, and node_lock_messages.cc what the lock servers' frames do to it.
//
// Invariants:
// - Every guard's mode is satisfied by the node's mode, and the guards are compatible.
// - The node leaves kExclusive only while LockOwner::is_dirty is false. During write_back there
//   is no guard and no request.
// - The node keeps kShared until it has sent all changes of LockGuard::record_change.
// - A value block is used or sent only if LockOwner::validate_value accepts it and the node has
//   seen no later version.
// - At most one request is outstanding for a resource. While it is, the node releases only in
//   answer to a revocation, so a release never crosses a grant.
// - The state changes whether or not a shard is attached to a connection. What could not be sent,
//   or was lost, is superseded by the report that starts the next attachment.

#include <boost/unordered/unordered_flat_set.hpp>

#include "lock/lock_entry_index.h"
#include "lock/value_versions.h"
#include "runtime/task_scope.h"

namespace tandemfs {

class NodeLockTable {
 public:
  NodeLockTable(LockOwner& owner, LockClient::Options options);

  // As in LockClient.
  // An entry with the current use epoch has no pending step and is near the end of the LRU list.
  LockGuard try_acquire(ResourceId resource, LockMode mode) {
    LockEntry* entry = find_entry(resource);
    if (entry == nullptr || !entry->permits_guard(mode)) {
      return {};
    }
    return entry->use_epoch == use_epoch_ ? entry->create_guard(mode)
                                          : try_acquire_in_new_epoch(*entry, mode);
  }
  void prefetch(ResourceId resource, LockMode mode, bool accepts_exclusive = false);
  LockMode get_cached_mode(ResourceId resource) const;
  Task<SharedBytes> read_snapshot(ResourceId resource);
  Task<std::vector<uint16_t>> read_value_lengths(std::span<const ResourceId> resources);
  Task<CollectedChanges> collect_changes(ResourceId resource, int64_t period_id);
  void notify_dereferenced(ResourceId resource);
  Task<> wait_until_sole_holder(ResourceId resource);
  Task<bool> broadcast(ResourceId resource, uint64_t argument);
  Task<bool> broadcast_message(ResourceId resource, ByteSpan message);
  Task<> broadcast_to_all_holders(ResourceId resource, uint64_t argument);
  LockDemand sample_demand();
  void close();
  // Returns each lock in kExclusive when it is idle, unless it is used again first.
  void evict_exclusive_locks();

  // Reports the shard on `stream` and repeats its requests, unless it is already attached to that
  // stream in the epoch of `owner`. The shard's messages use the stream until detach_shard.
  void attach_shard(uint32_t shard_index, Stream& stream, ShardEntry owner);
  void detach_shard(uint32_t shard_index) { shards_[shard_index].stream = nullptr; }
  const Stream* get_shard_stream(uint32_t shard_index) const { return shards_[shard_index].stream; }

  // Ignores a frame of another stream or epoch. Fails with EPROTO, and changes nothing, if the
  // frame contradicts the node's state.
  Status handle_frame(const Stream& stream, const ResourceFrame& frame);

  LockEntry& find_or_create_entry(ResourceId resource);
  // Takes every step that the entry's state permits. May destroy the entry.
  void advance_entry(LockEntry& entry);
  void defer_return(LockEntry& entry);
  void start_period(LockEntry& entry, int64_t period_id);

 private:
  // A pending call of run_query.
  struct Query {
    LockFrameType type = LockFrameType::kSoleHolderQuery;
    Bytes tail;  // The query id, and what follows it.
    WaitQueue answered;
    SharedBytes value;
  };
  struct Shard {
    Stream* stream = nullptr;
    uint32_t epoch = 0;
    uint32_t server_id = 0;
    LockEntryList<&LockEntry::shard_hook> entries;
    // Idle locks in kReference, which have no entry.
    boost::unordered_flat_set<ResourceId> references;
    std::map<std::pair<ResourceId, uint64_t>, Query*> queries;  // By resource and query id.
  };

  Shard& get_shard(ResourceId resource) { return shards_[get_shard_index(resource)]; }
  LockEntry* find_entry(ResourceId resource) const { return entries_.find_entry(resource); }
  void erase_entry_if_idle(LockEntry& entry);

  LockGuard try_acquire_in_new_epoch(LockEntry& entry, LockMode mode);
  void start_use_epoch() { use_epoch_ += 2; }
  // Sets the mode that another node waits for, or kNone.
  void set_revoking_mode(LockEntry& entry, LockMode mode);
  void admit_waiters(LockEntry& entry);
  static LockMode choose_request_mode(const LockEntry& entry);
  std::optional<LockMode> choose_demotion(const LockEntry& entry);
  void demote_entry(LockEntry& entry, LockMode retained_mode);
  void request_mode(LockEntry& entry, LockMode mode);
  void return_deferred_locks(uint32_t server_id);
  Task<> write_back(LockEntry& entry);
  Task<> request_dereference(ResourceId resource);

  void start_change_report(LockEntry& entry);
  Task<> report_changes(LockEntry& entry);
  void handle_probe(ResourceId resource, uint64_t probe_id);

  // Logs an invalid or stale `value`, and tells the server to drop its copy.
  bool check_value(ResourceId resource, ByteSpan value);

  void mark_recently_used(LockEntry& entry);
  Task<> evict_excess_locks();
  void evict_entry(LockEntry& entry);

  Status handle_grant(const ResourceFrame& frame);
  Status handle_coalescing(ResourceId resource);
  void handle_revocation(const LockMessage& message);
  void handle_notice(ResourceId resource);
  Task<> answer_broadcast(ResourceId resource, uint64_t id, Bytes argument);
  void handle_query_reply(LockFrameType query_type, const ResourceFrame& reply);
  Task<SharedBytes> run_query(LockFrameType type, ResourceId resource, ByteSpan arguments = {});
  // Sets lengths[index] for each of `indexes`, whose resources have one shard.
  Task<> query_lengths(std::span<const ResourceId> resources, std::span<const uint32_t> indexes,
                       std::span<uint16_t> lengths);
  void send_report(uint32_t shard_index);
  void send_message(LockFrameType type, LockMessage message, ByteSpan tail = {});
  void send_request(LockEntry& entry);

  LockOwner& owner_;
  LockClient::Options options_;
  bool is_closed_ = false;
  uint32_t use_epoch_ = 1;            // Odd, and so never kNoUseEpoch.
  size_t epoch_insertion_count_ = 0;  // Into the LRU list.
  uint64_t last_query_id_ = 0;
  // Of the revoked entries. A new one joins revocation_generation_, which sample_demand changes
  // once the other generation is empty.
  std::array<size_t, 2> revocation_counts_{};
  uint8_t revocation_generation_ = 0;
  bool has_demand_ = false;  // Since the last sample.
  std::array<Shard, kShardCount> shards_;
  // By lock server.
  std::array<LockEntryList<&LockEntry::deferred_return_hook>, kMaxLockServerCount>
      deferred_returns_;
  LockEntryIndex entries_;
  // The entries above kReference that are not evicted, least recently used first.
  boost::intrusive::list<LockEntry> lru_list_;
  ValueVersions value_versions_;
  WaitQueue eviction_wakeup_;
  TaskScope tasks_;
};

}  // namespace tandemfs
