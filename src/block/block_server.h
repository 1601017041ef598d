#pragma once

// The block server's protocol logic: NBD with registration, fencing and compare-and-write, over
// any Stream and BlockDevice. See docs/block-protocol.md.

#include "base/shared_budget.h"
#include "block/fence_store.h"
#include "block/ownership_confirmer.h"
#include "block/write_registry.h"
#include "net/handshake_limiter.h"

namespace tandemfs {

class WriteHold;

struct BlockServerSettings {
  // The least time from the arrival of a durable write or a flush to its reply.
  Duration flush_latency{};
  Duration handshake_timeout = std::chrono::seconds(10);
  // Of authenticated connections. Room for two connections from each registration slot, and as many
  // again that linger.
  uint32_t max_connection_count = 4 * kRegistrationSlotCount;
  // Optional. Called once, on any thread, before the first node can write.
  std::function<void()> on_first_node_fence;
  WriteHold* write_hold = nullptr;  // Optional. The gate of the files below the device.
};

// One boot of the block server. It must outlive the tasks that it returns.
class BlockServer {
 public:
  // Selects and saves the boot id. Needs a current scheduler, for the wall clock and a random
  // number. `fence_store` must outlive the server.
  static Result<std::unique_ptr<BlockServer>> create(BlockDevice& device, FenceStore& fence_store,
                                                     BlockServerSettings settings = {});

  uint64_t get_boot_id() const { return registry_.get_boot_id(); }

  // Begins a clean stop: later writes are neither executed nor answered. Returns whether all
  // earlier ones have completed. Thread-safe.
  bool stop_writes() { return registry_.stop_admission(); }

  // Serves every connection that `listener` accepts, until the task is cancelled.
  Task<> serve_listener(Listener& listener);

  // Returns when the connection has closed and its requests have completed. Cancel it only to
  // stop the whole server, because a fence does not wait for a cancelled write.
  Task<> serve_connection(std::unique_ptr<Stream> stream) {
    return serve_connection(std::move(stream), device_, handshake_limiter_, /*confirmer=*/nullptr);
  }

  // May be called on any thread. The arguments belong to that thread. `confirmer` is null if no
  // other host can take the volume over.
  Task<> serve_connection(std::unique_ptr<Stream> stream, BlockDevice& device,
                          HandshakeLimiter& limiter, OwnershipConfirmer* confirmer);

 private:
  // For the payloads of requests in progress, and of replies in send buffers.
  static constexpr int64_t kSharedBufferBytes = 256 * kMebibyte;
  static constexpr int64_t kGuaranteedBufferBytes = 512 * kKibibyte;  // For each connection.

  BlockServer(BlockDevice& device, const FenceStore& fence_store, uint64_t boot_id,
              BlockServerSettings settings)
      : device_(device),
        fence_store_(fence_store),
        settings_(std::move(settings)),
        registry_(boot_id, settings_.on_first_node_fence) {}

  BlockDevice& device_;
  const FenceStore& fence_store_;
  const BlockServerSettings settings_;
  WriteRegistry registry_;
  SharedBudget buffer_budget_{kSharedBufferBytes, kGuaranteedBufferBytes};
  HandshakeLimiter handshake_limiter_{kMaxPendingHandshakeCount};
  std::atomic<uint32_t> connection_count_ = 0;
};

}  // namespace tandemfs
