#include "block/block_server.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "block/nbd_handshake.h"
#include "block/server_session.h"

namespace tandemfs {
namespace {

Counter refused_connection_counter("block.server.refused_connections");
Counter failed_handshake_counter("block.server.failed_handshakes");

}  // namespace

Result<std::unique_ptr<BlockServer>> BlockServer::create(BlockDevice& device,
                                                         FenceStore& fence_store,
                                                         BlockServerSettings settings) {
  // The wall clock keeps boot ids rising if the store is lost, and the store if the clock steps.
  const uint64_t previous_boot_id = TRY(fence_store.load_boot_id());
  const uint64_t wall_time_ns = std::max<int64_t>(get_wall_time_ns(), 0);
  const uint64_t boot_id = std::max(wall_time_ns, previous_boot_id + 1);
  TRY(fence_store.save_boot_id(boot_id));
  return std::unique_ptr<BlockServer>(new BlockServer(device, boot_id, settings));
}

Task<> BlockServer::serve_listener(Listener& listener) {
  TaskScope connections;
  while (true) {
    auto stream = co_await listener.accept();
    connections.spawn(serve_connection(std::move(stream)));
  }
}

Task<> BlockServer::serve_connection(std::unique_ptr<Stream> stream, BlockDevice& device) {
  struct CountGuard {
    std::atomic<uint32_t>& count;
    ~CountGuard() { --count; }
  } const guard{connection_count_};
  const std::string peer_name = stream->get_peer_name();
  if (++connection_count_ > settings_.max_connection_count) {
    refused_connection_counter.add();
    spdlog::warn("refused {}: the limit of {} connections is reached", peer_name,
                 settings_.max_connection_count);
    co_return;
  }

  const nbd::Export served_export{.size = device.get_size(), .boot_id = get_boot_id()};
  const auto outcome = co_await run_with_timeout(nbd::negotiate_as_server(*stream, served_export),
                                                 settings_.handshake_timeout);
  const Result<bool> is_transmitting = outcome.value_or(make_error(ETIMEDOUT));
  if (!is_transmitting) {
    failed_handshake_counter.add();
    spdlog::warn("handshake with {} failed: {}", peer_name, is_transmitting.error().to_string());
  } else if (*is_transmitting) {
    ServerSession session(*stream, device, registry_, settings_.flush_latency);
    co_await session.serve_requests();
  }
}

}  // namespace tandemfs
