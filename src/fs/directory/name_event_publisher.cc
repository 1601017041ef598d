#include "fs/directory/name_event_publisher.h"

#include "base/counter.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// A busy writer sends 25 batches a second, and an event waits for at most this long.
constexpr Duration kBatchInterval = 40ms;
// An empty batch finds out that an idle directory has no watcher any more. Every node sends
// those for every watch of the cluster, so the interval grows with the watch's age.
constexpr Duration kMinProbeInterval = 10s;
// Leaves a margin for clocks of different rates.
constexpr Duration kMaxDeliveryDelay = kEventOrderWindow * 3 / 4;
constexpr size_t kMaxQueuedBatchCount = 64;

Counter batch_count("fs.watch_batches");
Counter loss_count("fs.watch_losses");

}  // namespace

Task<> NameEventPublisher::receive_announcements() {
  const LockGuard guard = co_await session_.locks->acquire(kAllWritersResource, LockMode::kShared);
  const WatchMessageHeader greeting;
  co_await session_.locks->broadcast_message(kAllWatchersResource, get_struct_bytes(greeting));
  co_await sleep_until(Instant::max());
}

Task<> NameEventPublisher::handle_announcement(InodeId directory) {
  const auto [entry, is_new] = directories_.try_emplace(directory);
  if (is_new) {
    entry->second = std::make_shared<WatchedDirectory>();
    session_.scope.spawn(publish_changes(directory, entry->second));
  }
  const std::shared_ptr<WatchedDirectory> watched = entry->second;
  ++watched->announcement_count;
  const uint64_t recorded_count = watched->taken_batch_count + watched->batches.size();
  while (watched->delivered_batch_count < recorded_count) {
    co_await watched->state_changed.wait();
  }
}

void NameEventPublisher::record_removal(InodeId directory) {
  if (const auto entry = directories_.find(directory); entry != directories_.end()) {
    entry->second->has_loss = true;
    entry->second->state_changed.notify_all();
  }
}

void NameEventPublisher::record_watched_change(InodeId directory, std::string_view name,
                                               bool is_addition) {
  const auto entry = directories_.find(directory);
  if (entry == directories_.end()) {
    return;
  }
  WatchedDirectory& watched = *entry->second;
  if (watched.batches.empty() ||
      watched.batches.back().message.size() + sizeof(EncodedNameEvent) + name.size() >
          kMaxBroadcastMessageBytes) {
    if (watched.batches.size() == kMaxQueuedBatchCount) {
      watched.has_loss = true;
      return;
    }
    watched.batches.emplace_back();
    watched.state_changed.notify_all();
  }
  Batch& batch = watched.batches.back();
  append_struct(batch.message, EncodedNameEvent{session_.highest_version, is_addition ? 1U : 0U,
                                                static_cast<uint32_t>(name.size())});
  append_bytes(batch.message, as_byte_span(name));
  batch.last_sequence = session_.journal->get_appended_sequence();
}

Task<> NameEventPublisher::publish_changes(InodeId id,
                                           std::shared_ptr<WatchedDirectory> directory) {
  const auto has_news = [&] { return !directory->batches.empty() || directory->has_loss; };
  const auto has_full_batch = [&] { return directory->batches.size() > 1; };
  for (const Instant announcement_time = get_time();;) {
    const Duration probe_interval = std::max(kMinProbeInterval, get_time() - announcement_time);
    co_await directory->state_changed.wait_for_condition(has_news, get_time() + probe_interval);
    const Instant start_time = get_time();
    const uint64_t announcement_count = directory->announcement_count;
    const bool has_subscriber = co_await publish_batch(id, *directory);
    if (!has_subscriber && directory->announcement_count == announcement_count) {
      break;
    }
    co_await directory->state_changed.wait_for_condition(has_full_batch,
                                                         start_time + kBatchInterval);
  }
  directory->delivered_batch_count = UINT64_MAX;
  directory->state_changed.notify_all();
  directories_.erase(id);
}

Task<bool> NameEventPublisher::publish_batch(InodeId id, WatchedDirectory& directory) {
  Batch batch;
  if (!directory.batches.empty()) {
    batch = std::move(directory.batches.front());
    directory.batches.pop_front();
    ++directory.taken_batch_count;
    co_await session_.journal->wait_until_durable(batch.last_sequence);
  }
  const WatchMessageHeader header{id.number, id.generation,
                                  static_cast<uint16_t>(session_.node.options.node_id),
                                  std::exchange(directory.has_loss, false), generate_random()};
  std::ranges::copy(get_struct_bytes(header), batch.message.begin());
  batch_count.add();
  loss_count.add(header.has_loss);
  const bool is_local_subscriber = deliver_locally_(batch.message);
  const bool has_remote_subscriber =
      co_await session_.locks->broadcast_message(get_watch_resource(id), batch.message);
  directory.has_loss |=
      batch.last_sequence != 0 && get_time() > batch.start_time + kMaxDeliveryDelay;
  directory.delivered_batch_count = directory.taken_batch_count;
  directory.state_changed.notify_all();
  co_return is_local_subscriber || has_remote_subscriber;
}

}  // namespace tandemfs
