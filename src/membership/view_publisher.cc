#include "membership/view_publisher.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/counter.h"

namespace tandemfs {
namespace {

Counter view_counter("membership.views");
Counter takeover_counter("membership.takeovers");
Counter drop_counter("membership.lock_server_drops");

void log_lock_server_changes(const View& view, const View& previous, PeerTable& peers) {
  for (uint32_t server_id = 0; server_id < kMaxLockServerCount; ++server_id) {
    const uint64_t instance = view.lock_server_instances[server_id];
    if (instance == previous.lock_server_instances[server_id]) {
      continue;
    }
    if (instance == 0 && peers.is_handing_over(previous.lock_server_instances[server_id])) {
      spdlog::info("lock server {} left in view {}", server_id, view.epoch);
    } else if (instance == 0) {
      drop_counter.add();
      spdlog::warn("view {} drops lock server {}: disconnected, silent or cut off from most nodes",
                   view.epoch, server_id);
    } else {
      spdlog::info("view {} adds lock server {} with instance {:016x}", view.epoch, server_id,
                   instance);
    }
  }
}

}  // namespace

ViewPublisher::ViewPublisher(ServerContext& context, const Predecessor& predecessor,
                             const ViewRecord& draft)
    : context_(context),
      written_block_(predecessor.block),
      written_(predecessor.record.value_or(ViewRecord{})),
      draft_(draft) {}

bool ViewPublisher::prepare_draft() {
  ++draft_.write_count;
  draft_.coordinator_fitness = context_.get_fitness();
  const auto failures = std::views::transform(
      draft_.node_flags, [](NodeFlags flags) -> uint8_t { return flags.recent_failure; });
  const bool has_grace_period = std::ranges::any_of(
      failures, [](uint8_t value) { return value == kGracePeriod || value == kUnknownFailure; });
  draft_.view.is_reclaim_paused = has_grace_period ? kGracePeriod : std::ranges::max(failures);
  draft_.view.has_expired_file_locks = static_cast<uint8_t>(std::ranges::any_of(
      draft_.node_flags, [](NodeFlags flags) { return flags.has_expired_file_locks != 0; }));
  const bool is_first_write = lease_end_ == Instant::min();
  if (!is_first_write &&
      std::ranges::equal(get_struct_bytes(draft_.view), get_struct_bytes(written_.view))) {
    return false;
  }
  ++draft_.view.epoch;
  assign_shards(draft_.view, written_.view);
  return true;
}

Task<Status> ViewPublisher::write_records() {
  while (true) {
    is_write_requested_.reset();
    const bool has_new_view = prepare_draft();
    const ViewRecord record = draft_;
    Bytes block = encode_view_record(record, context_.volume_id);
    const Instant start_time = get_time();
    const bool is_written = CO_TRY(co_await context_.array.compare_and_write(
        kViewRecordOffset, written_block_, block, Durability::kVolatile));
    const bool is_first_write = lease_end_ == Instant::min();
    if (!is_written) {
      spdlog::info("lock server {} {}", context_.server_id,
                   is_first_write ? "lost the election" : "is no longer the coordinator");
      co_return Status();
    }
    if (is_first_write) {
      takeover_counter.add();
      spdlog::info("lock server {} is the coordinator from view {}", context_.server_id,
                   record.view.epoch);
    }
    log_lock_server_changes(record.view, written_.view, context_.peers);
    const bool has_just_resigned = record.has_resigned > written_.has_resigned;
    written_block_ = std::move(block);
    written_ = record;
    write_start_time_ = start_time;
    lease_end_ = start_time + apply_drift_margin(context_.timing.coordinator_lease);
    if (has_new_view) {
      view_counter.add();
      context_.views.offer_view(record.view);
    }
    if (has_new_view || has_just_resigned || start_time >= next_flush_time_) {
      next_flush_time_ = start_time + context_.timing.flush_interval;
      is_flush_needed_.set();
    }
    write_completions_.notify_all();

    co_await sleep_until(start_time + context_.timing.min_view_interval);
    co_await is_write_requested_.wait(
        std::min(start_time + context_.timing.record_interval, next_flush_time_));
  }
}

Task<Status> ViewPublisher::flush_next_view() {
  co_await is_flush_needed_.wait();
  is_flush_needed_.reset();
  const ViewRecord record = written_;
  CO_TRY(co_await context_.array.flush());
  if (!durable_ || durable_->write_count < record.write_count) {
    durable_ = record;
  }
  co_return Status();
}

Task<> ViewPublisher::commit_draft() {
  const uint64_t next_write_count = draft_.write_count + 1;
  request_write();
  while (written_.write_count < next_write_count) {
    co_await write_completions_.wait();
  }
}

}  // namespace tandemfs
