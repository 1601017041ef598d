#include "cli/reload_check.h"

#include <fmt/format.h>

#include "block/block_client.h"
#include "format/incarnation.h"
#include "journal/replay.h"
#include "lock/status.h"
#include "net/event_loop.h"

namespace tandemfs {
namespace {

constexpr Duration kQueryTimeout = std::chrono::seconds(3);

// Returns the boot id of the block server.
Task<Result<uint64_t>> check_block_server(Network& network, const ClusterConfig& config,
                                          const DurableView& view) {
  const std::unique_ptr<BlockClient> device = CO_TRY(
      co_await BlockClient::connect_to_owner(network, config.list_block_servers(), kQueryTimeout));
  const Superblock superblock = CO_TRY(co_await read_superblock(*device));
  if (superblock.volume_id != view.volume_id) {
    co_return make_error(ENXIO, fmt::format("the block server at {} serves another volume",
                                            device->get_endpoint().to_string()));
  }
  const Bytes sector = CO_TRY(co_await device->read(kIncarnationOffset, kSectorBytes));
  if (decode_incarnation(superblock, sector) != view.incarnation) {
    co_return make_error(
        ENXIO, fmt::format("the block server at {} serves another incarnation of the volume, such "
                           "as a restored copy",
                           device->get_endpoint().to_string()));
  }
  co_return device->get_boot_id();
}

Task<Status> check_servers(Network& network, const ClusterConfig& previous,
                           const ClusterConfig& next, const DurableView& view) {
  const uint64_t boot_id = CO_TRY(co_await check_block_server(network, next, view));
  const auto replies = co_await query_all_lock_servers(network, next, kQueryTimeout);
  std::optional<ServerMask> voter_mask;
  for (const Result<LockServerStatus>& reply : replies) {
    if (reply && reply->view.boot_id == boot_id) {
      voter_mask = voter_mask.value_or(0) | reply->view.voter_mask;
    }
  }
  if (!voter_mask) {
    co_return make_error(ENXIO, "no entry of lock_servers answers for this volume");
  }
  for (size_t index = 0; index < replies.size(); ++index) {
    const Endpoint& endpoint = next.lock_servers[index];
    if (index < previous.lock_servers.size() && endpoint == previous.lock_servers[index]) {
      continue;
    }
    if (replies[index]) {
      CO_TRY(check_server_id(next, index, *replies[index]));
    }
    // Only a new address of a spare entry needs no server.
    if (replies[index] ? replies[index]->view.boot_id != boot_id
                       : (*voter_mask & get_server_bit(index)) != 0 ||
                             std::ranges::count(previous.lock_servers, endpoint) != 0) {
      co_return make_error(
          ENXIO, fmt::format("entry {} of lock_servers has changed to {}, where no lock server of "
                             "this volume answers",
                             index, endpoint.to_string()));
    }
  }
  co_return {};
}

}  // namespace

Status check_reloaded_cluster(const ClusterAccess& previous, const ClusterAccess& next,
                              const DurableView& view) {
  if (next.key.secret == previous.key.secret &&
      next.config.list_block_servers() == previous.config.list_block_servers() &&
      next.config.lock_servers == previous.config.lock_servers) {
    return {};
  }
  EventLoop loop(next.key);
  return loop.run(check_servers(loop, previous.config, next.config, view));
}

}  // namespace tandemfs
