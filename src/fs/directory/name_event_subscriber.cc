#include "fs/directory/name_event_subscriber.h"

#include <boost/scope_exit.hpp>
#include <climits>

#include "base/checksum.h"
#include "base/counter.h"
#include "base/planted_bug.h"
#include "fs/inode/inode_loader.h"
#include "fs/transaction/executor.h"

namespace tandemfs {
namespace {

Counter announcement_count("fs.watch_announcements");
Counter late_event_count("fs.overtaken_watch_events");

Task<Status> require_linked_directory(TransactionContext& session, InodeId id) {
  const Result<Inode> directory = co_await run_transaction(session, [id](Transaction& transaction) {
    return load_inode(transaction, id, LockMode::kShared);
  });
  if (directory ? directory->link_count == 0 : directory.error().code == ESTALE) {
    // The removal may be this node's own.
    co_await session.journal->wait_until_durable(session.journal->get_appended_sequence());
    co_return make_error(ENOENT);
  }
  CO_TRY(directory);
  co_return {};
}

}  // namespace

Task<Status> NameEventSubscriber::run_watch(InodeId directory, NameEventQueue& queue) {
  LockClient& locks = *session_.locks;
  const LockGuard greeting_guard = co_await locks.acquire(kAllWatchersResource, LockMode::kShared);
  const LockGuard batch_guard =
      co_await locks.acquire(get_watch_resource(directory), LockMode::kShared);
  Watch watch{queue};
  std::vector<Watch*>& watches = subscriptions_[directory].watches;
  watches.push_back(&watch);
  BOOST_SCOPE_EXIT_ALL(&) {
    std::erase(watches, &watch);
    if (watches.empty()) {
      subscriptions_.erase(directory);
    }
  };
  TaskScope scope;
  scope.spawn(follow_admissions(watch));
  const WatchMessageHeader announcement{directory.number, directory.generation};
  while (true) {
    co_await watch.needs_announcement.wait();
    watch.needs_announcement.reset();
    announcement_count.add();
    co_await locks.broadcast_message(kAllWritersResource, get_struct_bytes(announcement));
    co_await publisher_.handle_announcement(directory);
    // A later removal is reported as a loss.
    CO_TRY(co_await require_linked_directory(session_, directory));
    queue.add_rescan();
  }
}

Task<> NameEventSubscriber::follow_admissions(Watch& watch) const {
  ViewTracker& views = session_.node.membership->get_view_tracker();
  while (true) {
    watch.needs_announcement.set();
    for (const uint64_t hash = views.get_admission_hash(); hash == views.get_admission_hash();) {
      co_await views.wait_for_change();
    }
  }
}

Task<bool> NameEventSubscriber::handle_message(ResourceId resource, Bytes message) {
  const auto header = ByteReader(message).read_struct<WatchMessageHeader>();
  if (!header) {
    co_return false;
  }
  if (resource == kAllWritersResource) {
    co_await publisher_.handle_announcement(header->get_directory());
    co_return true;
  }
  if (resource != kAllWatchersResource) {
    co_return handle_batch(message);
  }
  for (auto& [directory, subscription] : subscriptions_) {
    subscription.request_announcements();
  }
  co_return !subscriptions_.empty();
}

bool NameEventSubscriber::handle_batch(ByteSpan message) {
  ByteReader reader(message);
  const auto header = *reader.read_struct<WatchMessageHeader>();
  const auto entry = subscriptions_.find(header.get_directory());
  if (entry == subscriptions_.end()) {
    return false;
  }
  Subscription& subscription = entry->second;
  if (std::exchange(subscription.last_batch_ids[header.sender_slot], header.batch_id) ==
      header.batch_id) {
    return true;
  }
  if (get_time() >= subscription.rotation_time + kEventOrderWindow) {
    subscription.older_changes = std::exchange(subscription.recent_changes, {});
    subscription.rotation_time = get_time();
  }
  while (const auto event = reader.read_struct<EncodedNameEvent>()) {
    const std::optional<ByteSpan> name = reader.read_bytes(event->name_bytes);
    if (!name || name->size() > NAME_MAX) {
      break;
    }
    subscription.deliver_change(
        as_string_view(*name),
        {event->version,
         event->is_addition != 0 ? NameEvent::Kind::kAdded : NameEvent::Kind::kRemoved});
  }
  if (header.has_loss != 0 || !reader.empty()) {
    subscription.request_announcements();
  }
  return true;
}

// A change that a later one has overtaken is followed by a repetition of that one.
void NameEventSubscriber::Subscription::deliver_change(std::string_view name, LatestChange change) {
  const uint64_t hash = compute_checksum(as_byte_span(name), hash_seed);
  const auto older = older_changes.find(hash);
  LatestChange& latest =
      recent_changes.try_emplace(hash, older != older_changes.end() ? older->second : change)
          .first->second;
  const bool is_overtaken =
      change.version < latest.version && !is_bug_planted(PlantedBug::kIgnoreEventOrder);
  latest = is_overtaken ? latest : change;
  late_event_count.add(is_overtaken ? 1 : 0);
  for (Watch* const watch : watches) {
    watch->queue.add_event(change.kind, name);
    if (latest.kind != change.kind) {
      watch->queue.add_event(latest.kind, name);
    }
  }
}

void NameEventSubscriber::Subscription::request_announcements() {
  for (Watch* const watch : watches) {
    watch->needs_announcement.set();
  }
}

}  // namespace tandemfs
