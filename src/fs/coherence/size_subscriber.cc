#include "fs/coherence/size_subscriber.h"

#include <algorithm>
#include <boost/scope_exit.hpp>

#include "base/counter.h"
#include "fs/coherence/data_change_state.h"
#include "fs/coherence/session_provider.h"
#include "fs/inode/inode.h"

namespace tandemfs {
namespace {

Counter announcement_count("fs.size_announcements");

constexpr size_t kMaxConcurrentVerificationCount = 256;

// It is below all other locks, because its exclusive holder needs those to finish a call.
ResourceId get_append_resource(InodeId inode) {
  return make_resource(ResourceClass::kPageCache, get_inode_address(inode));
}

std::span<SizeSubscriber* const> list_subscribers(const CoherenceContext& session,
                                                  ResourceId resource) {
  const auto found = session.node.size_subscribers.find(resource);
  if (found == session.node.size_subscribers.end()) {
    return {};
  }
  return {found->second.data(), found->second.size()};
}

}  // namespace

SizeSubscriber::SizeSubscriber(SessionProvider& sessions, InodeId inode, KernelFile& kernel,
                               uint64_t kernel_inode_id)
    : sessions_(sessions), inode_(inode), kernel_(kernel), kernel_inode_id_(kernel_inode_id) {
  sessions_.get_node().size_subscribers[get_inode_resource(inode_)].push_back(this);
}

SizeSubscriber::~SizeSubscriber() {
  auto& size_subscribers = sessions_.get_node().size_subscribers;
  const auto found = size_subscribers.find(get_inode_resource(inode_));
  found->second.erase(std::ranges::find(found->second, this));
  if (found->second.empty()) {
    size_subscribers.erase(found);
  }
}

SizeSubscriber* SizeSubscriber::find_subscriber(const CoherenceContext& session,
                                                ResourceId resource, uint64_t kernel_inode_id) {
  const auto subscribers = list_subscribers(session, resource);
  const auto found =
      std::ranges::find(subscribers, kernel_inode_id, &SizeSubscriber::kernel_inode_id_);
  return found == subscribers.end() ? nullptr : *found;
}

Status SizeSubscriber::prepare_change(Transaction& transaction, Inode& inode, uint64_t new_size,
                                      bool is_append) {
  const auto& session = transaction.get_session<CoherenceContext>();
  DataChange& change = *transaction.data_change;
  const ResourceId resource = inode.get_resource();
  SizeSubscriber* const writer = find_subscriber(session, resource, change.file.kernel_inode_id);
  if (writer != nullptr) {
    writer->kernel_.record_announcing_change();
  }
  // Whoever opens the file from now on reads the size after this transaction. An earlier open
  // would have ended the buffering.
  const bool may_be_open_elsewhere =
      (inode.flags & kInodeFlagBuffered) == 0 &&
      (transaction.get_guard(resource).may_have_subscribers() ||
       list_subscribers(session, resource).size() > (writer == nullptr ? 0 : 1));
  change.must_announce_size = may_be_open_elsewhere && new_size != inode.size;
  if (writer != nullptr && is_append && !writer->has_append_lock_) {
    if (may_be_open_elsewhere) {
      return writer->lock_append(transaction, inode, new_size - inode.size);
    }
    writer->has_appended_without_lock_ = true;
    inode.set_flag(kInodeFlagLockedAppends, false);
  }
  return {};
}

Task<> SizeSubscriber::announce_size(CoherenceContext& session, InodeId inode,
                                     uint64_t kernel_inode_id) {
  announcement_count.add();
  return notify_cluster(session, inode, Notice::kSizeChanged, kernel_inode_id);
}

Task<> SizeSubscriber::query_subscribers(CoherenceContext& session, InodeId inode) {
  co_await session.locks->broadcast(get_inode_resource(inode),
                                    static_cast<uint64_t>(Notice::kSizeChanged));
}

Task<> SizeSubscriber::notify_cluster(CoherenceContext& session, InodeId inode, Notice notice,
                                      uint64_t skipped_id) {
  const ResourceId resource = get_inode_resource(inode);
  co_await session.locks->broadcast(resource, static_cast<uint64_t>(notice));
  co_await notify_local_subscribers(session, resource, notice, skipped_id);
}

// An open file references its inode until load_inode finds that freed.
bool SizeSubscriber::has_live_subscriber(const CoherenceContext& session, ResourceId resource) {
  const std::vector<InodeId> inodes = session.node.references.list_referenced_inodes(resource);
  return std::ranges::any_of(list_subscribers(session, resource), [&](const auto* subscriber) {
    return std::ranges::count(inodes, subscriber->inode_) != 0;
  });
}

Task<bool> SizeSubscriber::handle_broadcast(CoherenceContext& session, ResourceId resource,
                                            uint64_t argument) {
  co_await notify_local_subscribers(session, resource, static_cast<Notice>(argument),
                                    /*skipped_id=*/0);
  co_return !list_subscribers(session, resource).empty();
}

Task<> SizeSubscriber::notify_local_subscribers(CoherenceContext& session, ResourceId resource,
                                                Notice notice, uint64_t skipped_id) {
  std::vector<uint64_t> ids;
  for (const SizeSubscriber* subscriber : list_subscribers(session, resource)) {
    ids.push_back(subscriber->kernel_inode_id_);
  }
  std::erase(ids, skipped_id);
  for (const uint64_t id : ids) {
    if (SizeSubscriber* subscriber = find_subscriber(session, resource, id)) {
      co_await subscriber->tasks_.run(subscriber->handle_notice(notice));
    }
  }
}

Task<> SizeSubscriber::handle_notice(Notice notice) {
  // Two nodes that are rejoining must not wait for each other. follow_views refreshes the size.
  if (sessions_.find_session() == nullptr) {
    co_return;
  }
  if (notice == Notice::kSizeChanged) {
    co_await kernel_.update_size();
  } else if (has_appended_without_lock_) {
    co_await wait_for_write_call();
    has_appended_without_lock_ = false;
  }
}

Task<> SizeSubscriber::follow_views(CoherenceContext& session) {
  ViewTracker& views = session.node.membership->get_view_tracker();
  while (true) {
    const uint32_t epoch = views.get_view().epoch;
    std::vector<std::pair<ResourceId, uint64_t>> pending;  // With the kernel inode id.
    for (const auto& [resource, subscribers] : session.node.size_subscribers) {
      for (const SizeSubscriber* subscriber : subscribers) {
        ++subscriber->kernel_.view_change_count;
        pending.emplace_back(resource, subscriber->kernel_inode_id_);
      }
    }
    const auto verify_sizes = [&]() -> Task<> {
      while (!pending.empty()) {
        SizeSubscriber* const subscriber =
            find_subscriber(session, pending.back().first, pending.back().second);
        pending.pop_back();
        if (subscriber != nullptr) {
          co_await subscriber->tasks_.run(subscriber->kernel_.verify_size());
        }
        co_await sleep_for(Duration::zero());  // Cached inodes must not delay the heartbeats.
      }
    };
    TaskScope scope;
    while (scope.get_task_count() < std::min(pending.size(), kMaxConcurrentVerificationCount)) {
      scope.spawn(verify_sizes());
    }
    co_await scope.join();
    if (views.get_view().epoch == epoch) {
      co_await views.wait_for_change();
    }
  }
}

Task<> SizeSubscriber::wait_for_write_call() {
  ++write_call_waiter_count_;
  kernel_.is_write_call_awaited.set();
  BOOST_SCOPE_EXIT_ALL(&) {
    if (--write_call_waiter_count_ == 0) {
      kernel_.is_write_call_awaited.reset();
    }
  };
  co_await kernel_.wait_for_write_call();
}

// The write keeps its file open, so this object outlives the waits.
Status SizeSubscriber::lock_append(Transaction& transaction, Inode& inode, uint64_t byte_count) {
  DataChange& change = *transaction.data_change;
  if (!change.call_byte_count) {
    return transaction.restart_after([this, &change] { return read_call_byte_count(change); });
  }
  if (byte_count != *change.call_byte_count || byte_count > kMaxAtomicWriteBytes) {
    return transaction.restart_after([this] { return wait_for_append_lock(); });
  }
  if ((inode.flags & kInodeFlagLockedAppends) == 0 && !has_announced_first_append_) {
    return transaction.restart_after([this] { return wait_for_first_announcement(); });
  }
  inode.set_flag(kInodeFlagLockedAppends, true);
  return transaction.acquire_lock(get_append_resource(inode_), LockMode::kShared);
}

Task<Status> SizeSubscriber::read_call_byte_count(DataChange& change) {
  change.call_byte_count = (co_await kernel_.read_call_byte_count(change.thread_id)).value_or(0);
  co_return {};
}

Task<Status> SizeSubscriber::wait_for_first_announcement() {
  if (!std::exchange(uses_append_lock_, true)) {
    tasks_.spawn(run_append_lock());
  }
  while (!has_announced_first_append_) {
    co_await append_state_changed_.wait();
  }
  co_return {};
}

Task<Status> SizeSubscriber::wait_for_append_lock() {
  CO_TRY(co_await wait_for_first_announcement());
  while (!has_append_lock_) {
    is_append_lock_needed_.set();
    co_await append_state_changed_.wait();
  }
  co_return {};
}

// It ends only on a node that fails every operation.
Task<> SizeSubscriber::run_append_lock() {
  std::ignore =
      co_await sessions_.run_in_session(std::bind_front(&SizeSubscriber::hold_append_lock, this));
}

Task<Status> SizeSubscriber::hold_append_lock(CoherenceContext& session) {
  co_await notify_cluster(session, inode_, Notice::kFirstAppend, kernel_inode_id_);
  has_announced_first_append_ = true;
  BOOST_SCOPE_EXIT_ALL(&) { has_announced_first_append_ = false; };
  append_state_changed_.notify_all();
  while (true) {
    co_await is_append_lock_needed_.wait();
    const LockGuard guard =
        co_await session.locks->acquire(get_append_resource(inode_), LockMode::kExclusive);
    is_append_lock_needed_.reset();
    has_append_lock_ = true;
    BOOST_SCOPE_EXIT_ALL(&) { has_append_lock_ = false; };
    has_appended_without_lock_ = false;
    append_state_changed_.notify_all();
    co_await guard.wait_until_contended();
    co_await wait_for_write_call();
  }
}

}  // namespace tandemfs
