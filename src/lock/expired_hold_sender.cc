#include "lock/expired_hold_sender.h"

#include <spdlog/spdlog.h>

#include "membership/timing.h"

namespace tandemfs {

void ExpiredHoldSender::send_holds(const View& view, uint32_t shard_index,
                                   const std::vector<std::vector<ExpiredHold>>& holds_by_owner) {
  const ShardEntry shard = view.shards[shard_index];
  const ExpiredHoldsHeader header{view.boot_id, shard_index, shard.epoch};
  std::vector<Bytes> payloads;
  for (const std::vector<ExpiredHold>& holds : holds_by_owner) {
    const size_t byte_count = holds.size() * sizeof(ExpiredHold);
    if (sizeof(header) + byte_count > kMaxFramePayloadBytes) {
      continue;
    }
    if (payloads.empty() || payloads.back().size() + byte_count > kMaxFramePayloadBytes) {
      append_struct(payloads.emplace_back(), header);
    }
    for (const ExpiredHold& hold : holds) {
      append_struct(payloads.back(), hold);
    }
  }
  if (!payloads.empty()) {
    tasks_.spawn(run_transfer(view, shard.lock_server, std::move(payloads)));
  }
}

Task<> ExpiredHoldSender::run_transfer(View view, uint32_t server_id, std::vector<Bytes> payloads) {
  const Duration timeout = MembershipTiming{config_.lease}.handover_timeout;
  const Status status = (co_await run_with_timeout(send_frames(view, server_id, payloads), timeout))
                            .value_or(make_error(ETIMEDOUT));
  if (!status) {
    spdlog::warn("cannot pass expired file locks to lock server {}: {}", server_id,
                 status.error().to_string());
  }
}

Task<Status> ExpiredHoldSender::send_frames(const View& view, uint32_t server_id,
                                            std::span<const Bytes> payloads) {
  const auto stream = CO_TRY(
      co_await connect_to_service(network_, config_.lock_servers[server_id], Service::kLock));
  send_lock_frame(*stream, LockFrameType::kView, get_struct_bytes(view));
  for (const Bytes& payload : payloads) {
    send_lock_frame(*stream, LockFrameType::kExpiredHolds, payload);
  }
  send_lock_frame(*stream, LockFrameType::kPing);
  CO_TRY(co_await receive_frame(*stream));
  co_return {};
}

}  // namespace tandemfs
