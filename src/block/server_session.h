#pragma once

// The transmission phase of one connection at the block server.
//
// Writes are admitted in order of arrival. Requests then run concurrently and are answered in any
// order. Registrations are answered as they are read, and so are pings that need no
// OwnershipConfirmer. A request is never cancelled when its connection closes, so the WriteRegistry
// holds each write for as long as it can still change the device.

#include <map>

#include "base/shared_budget.h"
#include "block/fence_store.h"
#include "block/nbd_protocol.h"
#include "block/ownership_confirmer.h"
#include "block/storage/change_tracker.h"
#include "block/write_registry.h"
#include "runtime/task_scope.h"

namespace tandemfs {

class WriteHold;

class ServerSession {
 public:
  ServerSession(Stream& stream, BlockDevice& device, WriteRegistry& registry,
                const FenceStore& fence_store, OwnershipConfirmer* confirmer, WriteHold* write_hold,
                Duration flush_latency, nbd::ClientFeatures features, SharedBudget& buffer_budget)
      : stream_(stream),
        device_(device),
        registry_(registry),
        fence_store_(fence_store),
        confirmer_(confirmer),
        write_hold_(write_hold),
        flush_latency_(flush_latency),
        features_(features),
        buffer_share_(buffer_budget) {}

  // Returns when the connection has closed and its requests have completed.
  Task<> serve_requests();

 private:
  struct Operation {
    nbd::Request request;
    Bytes payload;
    // As of arrival: a later registration must not revive a write of a fenced one.
    std::optional<Registration> registration;
    Instant arrival_time;
    bool only_releases_blocks = false;  // Such a batch need not reach the device.
  };

  Task<Status> receive_requests();
  Task<> wait_for_buffer(uint32_t byte_count);
  void start_operation(Operation operation);
  Task<> run_operation(Operation operation);
  Task<> release_sent_replies();
  // These return the payload of the reply.
  Task<Result<Bytes>> execute(const Operation& operation);
  Task<Result<Bytes>> read(const Operation& operation);
  Task<Result<Bytes>> get_block_status(const nbd::Request& request);
  Task<Result<Bytes>> fence(uint64_t slot);
  Task<Result<Bytes>> allocate_range(const Operation& operation);
  Task<Result<Bytes>> extend(const Operation& operation);
  Task<Result<Bytes>> hold_writes(uint64_t timeout_ns);
  Result<Bytes> take_changes(uint64_t file_index);
  Task<Status> modify(const Operation& operation);
  Task<Result<Bytes>> write_batch(Operation& operation);

  Status register_writer(ByteSpan payload);
  // Counts the connection in WriteRegistry::connection_counts until it is cancelled or the host of
  // the fenced node stops acknowledging.
  Task<> monitor_node(uint32_t slot);
  Status check_not_fenced(const std::optional<Registration>& registration) const;
  Status check_range(uint64_t offset, uint64_t length, int beyond_end_error) const;
  void send_reply(const nbd::Request& request, int error_code, ByteSpan payload = {});
  void send_structured_reply(const nbd::Request& request, int error_code, ByteSpan payload);

  Stream& stream_;
  BlockDevice& device_;
  WriteRegistry& registry_;
  const FenceStore& fence_store_;
  OwnershipConfirmer* const confirmer_;  // Null if no other host can take the volume over.
  WriteHold* const write_hold_;          // Null if the server cannot hold writes.
  const Duration flush_latency_;
  const nbd::ClientFeatures features_;
  uint64_t hold_id_ = 0;
  std::map<uint64_t, ChangeTracker::Subscription> subscriptions_;  // By ServedFile.
  std::optional<Registration> registration_;
  bool is_closed_ = false;
  uint32_t requests_in_flight_ = 0;
  uint32_t durable_requests_in_flight_ = 0;
  uint64_t bytes_in_flight_ = 0;
  SharedBudget::Share buffer_share_;  // Holds bytes_in_flight_ + unsent_reply_bytes_.
  int64_t unsent_reply_bytes_ = 0;
  bool is_keepalive_in_flight_ = false;
  WaitQueue lazy_reply_waiters_;  // For the next reply to a durable request.
  WaitQueue capacity_waiters_;
  TaskScope operations_;
  std::optional<TaskScope> monitor_scope_;
};

}  // namespace tandemfs
