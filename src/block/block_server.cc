#include "block/block_server.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "block/nbd_handshake.h"
#include "block/server_session.h"

namespace tandemfs {
namespace {

Counter refused_connection_counter("block.server.refused_connections");

// About a second, so that the wall clock soon passes a boot id that it has only just missed.
constexpr uint64_t kMaxBootIdStep = uint64_t{1} << 30;

Task<Result<std::optional<nbd::ClientFeatures>>> negotiate_within_timeout(Stream& stream,
                                                                          nbd::Export served_export,
                                                                          Duration timeout) {
  co_return (co_await run_with_timeout(nbd::negotiate_as_server(stream, served_export), timeout))
      .value_or(make_error(ETIMEDOUT));
}

}  // namespace

Result<std::unique_ptr<BlockServer>> BlockServer::create(BlockDevice& device,
                                                         FenceStore& fence_store,
                                                         BlockServerSettings settings) {
  // The wall clock keeps boot ids rising if the store is lost, and the store if the clock steps.
  const uint64_t previous_boot_id = TRY(fence_store.load_boot_id());
  const uint64_t wall_time_ns = std::max<int64_t>(get_wall_time_ns(), 0);
  // With a fixed step, a restored copy would repeat the id of the boot that followed the copy.
  const uint64_t boot_id = wall_time_ns > previous_boot_id
                               ? wall_time_ns
                               : previous_boot_id + 1 + generate_random() % kMaxBootIdStep;
  TRY(fence_store.save_boot_id(boot_id));
  return std::unique_ptr<BlockServer>(
      new BlockServer(device, fence_store, boot_id, std::move(settings)));
}

Task<> BlockServer::serve_listener(Listener& listener) {
  TaskScope connections;
  while (true) {
    auto stream = co_await listener.accept();
    connections.spawn(serve_connection(std::move(stream)));
  }
}

Task<> BlockServer::serve_connection(std::unique_ptr<Stream> stream, BlockDevice& device,
                                     HandshakeLimiter& limiter, OwnershipConfirmer* confirmer) {
  const nbd::Export served_export{.size = device.get_size(), .boot_id = get_boot_id()};
  const Result<std::optional<nbd::ClientFeatures>> features = co_await limiter.run_handshake(
      *stream, negotiate_within_timeout(*stream, served_export, settings_.handshake_timeout));
  if (!features || !*features) {
    co_return;
  }

  struct CountGuard {
    std::atomic<uint32_t>& count;
    ~CountGuard() { --count; }
  } const guard{connection_count_};
  if (++connection_count_ > settings_.max_connection_count) {
    refused_connection_counter.add();
    spdlog::warn("refused {}: the limit of {} connections is reached", stream->get_peer_name(),
                 settings_.max_connection_count);
    co_return;
  }

  ServerSession session(*stream, device, registry_, fence_store_, confirmer, settings_.write_hold,
                        settings_.flush_latency, **features, buffer_budget_);
  co_await session.serve_requests();
}

}  // namespace tandemfs
