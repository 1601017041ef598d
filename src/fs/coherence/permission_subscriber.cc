#include "fs/coherence/permission_subscriber.h"

#include <algorithm>

#include "fs/coherence/session_provider.h"
#include "fs/inode/inode.h"

namespace tandemfs {
namespace {

constexpr size_t kMaxConcurrentRefreshCount = 64;

}  // namespace

PermissionSubscriber::PermissionSubscriber(SessionProvider& sessions, KernelPermissionCache& kernel)
    : sessions_(sessions), kernel_(kernel) {
  sessions_.get_node().permission_subscribers.push_back(this);
}

PermissionSubscriber::~PermissionSubscriber() {
  std::erase(sessions_.get_node().permission_subscribers, this);
}

Task<> PermissionSubscriber::announce_change(CoherenceContext& session, InodeId inode,
                                             uint64_t skipped_id) {
  co_await session.broadcast_owner_change(get_inode_resource(inode));
  co_await notify_local_subscribers(session, inode, skipped_id);
}

Task<bool> PermissionSubscriber::handle_broadcast(CoherenceContext& session, ResourceId resource) {
  // Two nodes that are rejoining must not wait for each other. follow_views updates the owner.
  if (const auto& subscribers = session.node.permission_subscribers;
      !subscribers.empty() && subscribers.front()->sessions_.find_session() != nullptr) {
    for (const InodeId inode : session.node.references.list_referenced_inodes(resource)) {
      co_await notify_local_subscribers(session, inode, /*skipped_id=*/0);
    }
  }
  co_return session.node.size_subscribers.contains(resource);
}

Task<> PermissionSubscriber::notify_local_subscribers(CoherenceContext& session, InodeId inode,
                                                      uint64_t skipped_id) {
  const std::vector<PermissionSubscriber*> subscribers = session.node.permission_subscribers;
  for (PermissionSubscriber* const subscriber : subscribers) {
    if (std::ranges::count(session.node.permission_subscribers, subscriber) != 0) {
      co_await subscriber->tasks_.run(subscriber->kernel_.update_owner(inode, skipped_id));
    }
  }
}

Task<> PermissionSubscriber::follow_views(CoherenceContext& session) {
  ViewTracker& views = session.node.membership->get_view_tracker();
  while (true) {
    const uint32_t epoch = views.get_view().epoch;
    std::vector<InodeId> pending;
    for (const PermissionSubscriber* const subscriber : session.node.permission_subscribers) {
      std::ranges::copy(subscriber->kernel_.list_inodes(), std::back_inserter(pending));
    }
    const auto refresh_inodes = [&]() -> Task<> {
      while (!pending.empty()) {
        const InodeId inode = pending.back();
        pending.pop_back();
        co_await notify_local_subscribers(session, inode, /*skipped_id=*/0);
        co_await sleep_for(Duration::zero());  // This loop must not delay the heartbeats.
      }
    };
    TaskScope scope;
    while (scope.get_task_count() < std::min(pending.size(), kMaxConcurrentRefreshCount)) {
      scope.spawn(refresh_inodes());
    }
    co_await scope.join();
    if (views.get_view().epoch == epoch) {
      co_await views.wait_for_change();
    }
  }
}

}  // namespace tandemfs
