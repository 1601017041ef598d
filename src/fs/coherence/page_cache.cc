#include "fs/coherence/page_cache.h"

#include <unistd.h>

#include <algorithm>
#include <boost/scope_exit.hpp>

#include "base/counter.h"
#include "fs/coherence/restart_state.h"
#include "fs/coherence/session_provider.h"
#include "fs/inode/inode.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// Lets a faulting thread use its page before a competing node takes it.
constexpr Duration kMinPageHoldTime = 1ms;
// An invalidation that takes this long may be waiting for a page that a waiting fill has locked.
constexpr Duration kBlockedDropTimeout = 1ms;
constexpr Duration kRetryInterval = 1ms;
// Beyond this many, the gaps between filled ranges are dropped with them.
constexpr size_t kMaxFilledRangeCount = 64;

Counter page_release_count("fs.page_lock_releases");
Counter unblocking_fill_count("fs.fills_admitted_during_invalidation");

// The high bit orders it above every append lock.
ResourceId get_page_resource(InodeId inode) {
  return make_resource(ResourceClass::kPageCache, get_inode_address(inode)) |
         uint64_t{1} << (kResourceClassShift - 1);
}

Task<> renew_page_expiry(MembershipClient& membership, KernelInode& kernel) {
  while (true) {
    const Instant now = get_time();
    co_await sleep_for(kRetryInterval + (std::max(membership.get_lease_end(), now) - now) / 2);
    co_await membership.wait_for_lease();
    co_await kernel.set_page_expiry(membership.get_lease_end());
  }
}

void record_has_page_caches(const LocalNode& node) {
  if (RestartRecorder* const recorder = node.options.restart_recorder) {
    recorder->record_has_page_caches(!node.page_caches.empty());
  }
}

}  // namespace

ByteRange round_to_pages(ByteRange range) {
  const auto page_bytes = static_cast<uint64_t>(getpagesize());
  return {round_down(range.start, page_bytes),
          std::min(round_up(range.end, page_bytes), ByteRange::kMaxEnd)};
}

void FillBarrier::add_to_cache(PageCache& cache, ByteRange range) {
  unlink();
  cache_ = &cache;
  range_ = round_to_pages(range);
  cache.barriers_.push_back(*this);
  cache.state_changed_.notify_all();
}

void FillBarrier::remove_from_cache() {
  if (is_linked()) {
    unlink();
    cache_->admit_fills();
  }
}

PageCache::PageCache(SessionProvider& sessions, InodeId inode, KernelInode& kernel,
                     uint64_t kernel_inode_id)
    : sessions_(sessions), inode_(inode), kernel_(kernel), kernel_inode_id_(kernel_inode_id) {
  sessions_.get_node().page_caches[inode].push_back(this);
  record_has_page_caches(sessions_.get_node());
  tasks_.spawn(run_page_lock());
}

PageCache::~PageCache() {
  tasks_.close();
  auto& caches = sessions_.get_node().page_caches;
  if (std::erase(caches[inode_], this); caches[inode_].empty()) {
    caches.erase(inode_);
  }
  record_has_page_caches(sessions_.get_node());
}

std::span<PageCache* const> PageCache::find_caches(const LocalNode& node, InodeId inode) {
  const auto found = node.page_caches.find(inode);
  return found == node.page_caches.end() ? std::span<PageCache* const>() : found->second;
}

PageCache* PageCache::find_cache(const LocalNode& node, InodeId inode, OpenFile file) {
  const auto caches = find_caches(node, inode);
  const auto found = std::ranges::find(caches, file.kernel_inode_id, &PageCache::kernel_inode_id_);
  return found == caches.end() ? nullptr : *found;
}

Task<> PageCache::run_page_lock() {
  status_ = co_await sessions_.run_in_session(std::bind_front(&PageCache::hold_page_lock, this));
  admit_fills();
  state_changed_.notify_all();
}

Task<Result<Bytes>> PageCache::run_fill(ByteRange range, Task<Result<Bytes>> read) {
  CO_TRY(status_);
  WaitingFill fill{.range = range};
  waiting_fills_.push_back(fill);
  ++fill_count_;
  BOOST_SCOPE_EXIT_ALL(&) {
    --fill_count_;
    has_finished_fill_.set();
  };
  admit_fills();
  state_changed_.notify_all();
  co_await fill.is_admitted.wait();
  CO_TRY(status_);
  co_return co_await read;
}

void PageCache::admit_fills() {
  if (!status_ || (has_page_lock_ && !is_dropping_)) {
    admit_fills_if([&](ByteRange range) {
      return std::ranges::none_of(barriers_, [&](const FillBarrier& barrier) {
        return barrier.get_range().overlaps(range);
      });
    });
    limit_filled_ranges();
  }
}

void PageCache::admit_fills_if(const std::function<bool(ByteRange)>& predicate) {
  waiting_fills_.remove_and_dispose_if(
      [&](const WaitingFill& fill) { return predicate(fill.range); },
      [&](WaitingFill* fill) {
        filled_ranges_.set_type(fill->range, FileLockType::kShared);
        unblocking_fill_count.add(is_dropping_ ? 1 : 0);
        fill->is_admitted.set();
      });
}

bool PageCache::may_have_filled(ByteRange range) const {
  return filled_ranges_.find_segment(range, FileLockType::kShared).has_value();
}

// It runs again when the last barrier is removed.
void PageCache::limit_filled_ranges() {
  if (barriers_.empty() && filled_ranges_.size() > kMaxFilledRangeCount) {
    filled_ranges_.set_type({}, FileLockType::kShared);
  }
}

Task<Status> PageCache::hold_page_lock(CoherenceContext& session) {
  BOOST_SCOPE_EXIT_ALL(&) {
    if (std::exchange(has_page_lock_, false)) {
      is_dropping_ = true;
      tasks_.spawn(drop_pages_of_ended_session());
    }
    state_changed_.notify_all();
  };
  while (true) {
    while (waiting_fills_.empty() || is_dropping_) {
      co_await state_changed_.wait();
    }
    const LockGuard guard =
        co_await session.locks->acquire(get_page_resource(inode_), LockMode::kShared);
    co_await session.node.membership->wait_for_lease();
    co_await kernel_.set_page_expiry(session.node.membership->get_lease_end());
    TaskScope renewal;
    renewal.spawn(renew_page_expiry(*session.node.membership, kernel_));
    has_page_lock_ = true;
    admit_fills();
    state_changed_.notify_all();
    if (!filled_ranges_.empty()) {
      has_finished_fill_.reset();
      co_await has_finished_fill_.wait();
      co_await sleep_for(kMinPageHoldTime);
    }
    co_await serve_barriers(guard);
    page_release_count.add();
    co_await drop_filled_pages({});
    has_page_lock_ = false;
    is_dropping_ = false;
    state_changed_.notify_all();
  }
}

// Drops the pages under barriers, until another node or kernel inode needs the lock.
Task<> PageCache::serve_barriers(const LockGuard& guard) {
  bool is_contended = false;
  const auto watch_guard = [&]() -> Task<> {
    co_await guard.wait_until_contended();
    is_contended = true;
    state_changed_.notify_all();
  };
  TaskScope watcher;
  watcher.spawn(watch_guard());
  while (!is_contended) {
    const auto barrier = std::ranges::find_if(
        barriers_, std::bind_front(&PageCache::may_have_filled, this), &FillBarrier::get_range);
    if (barrier == barriers_.end()) {
      co_await state_changed_.wait();
      continue;
    }
    co_await drop_filled_pages(barrier->get_range());
    is_dropping_ = false;
    admit_fills();
    state_changed_.notify_all();
  }
}

// Leaves is_dropping_ set.
Task<> PageCache::drop_filled_pages(ByteRange range) {
  is_dropping_ = true;
  while (true) {
    // The kernel has no valid copy of a page that it is waiting to fill.
    for (const WaitingFill& fill : waiting_fills_) {
      filled_ranges_.set_type(fill.range, FileLockType::kUnlocked);
    }
    const auto segment = filled_ranges_.find_segment(range, FileLockType::kShared);
    if (!segment) {
      break;
    }
    co_await drop_range(
        {std::max(range.start, segment->range.start), std::min(range.end, segment->range.end)});
  }
}

// A fill that starts meanwhile may block the invalidation. It is admitted after a timeout, which
// records its range again, because the invalidation may also have passed it already.
Task<> PageCache::drop_range(ByteRange range) {
  filled_ranges_.set_type(range, FileLockType::kUnlocked);
  const auto unblock_invalidation = [&]() -> Task<> {
    while (true) {
      while (waiting_fills_.empty()) {
        co_await state_changed_.wait();
      }
      co_await sleep_for(kBlockedDropTimeout);
      admit_fills_if([&](ByteRange fill) { return fill.overlaps(range); });
    }
  };
  TaskScope unblocker;
  unblocker.spawn(unblock_invalidation());
  co_await kernel_.drop_pages(range);
  unblocker.close();
  if (filled_ranges_.find_segment(range, FileLockType::kShared)) {
    // The thread is about to fault again. Unless that is seen first, it blocks the next round too.
    co_await sleep_for(kBlockedDropTimeout);
  }
}

Task<> PageCache::drop_pages_of_ended_session() {
  // The range of an invalidation that was cancelled is no longer recorded.
  filled_ranges_.set_type({}, FileLockType::kShared);
  // This also reaches the pages after one whose fill waits for the next session.
  co_await kernel_.set_page_expiry(get_time());
  co_await drop_filled_pages({});
  is_dropping_ = false;
  state_changed_.notify_all();
}

Status PageCache::prepare_change(Transaction& transaction, const Inode& inode, ByteRange range) {
  const LocalNode& node = transaction.get_session<CoherenceContext>().node;
  const DataChange& change = *transaction.data_change;
  const size_t own_cache_count = find_cache(node, inode.id, change.file) == nullptr ? 0 : 1;
  if (!transaction.get_guard(inode.get_resource()).is_sole_holder() ||
      find_caches(node, inode.id).size() > own_cache_count) {
    TRY(transaction.acquire_lock(get_page_resource(inode.id), LockMode::kSharedWrite));
  }
  PageCache* const cache = find_cache(node, inode.id, change.file);
  return cache == nullptr ? Status() : cache->prepare_own_change(transaction, range);
}

Status PageCache::prepare_own_change(Transaction& transaction, ByteRange range) {
  DataChange& change = *transaction.data_change;
  if (change.file.drops_own_pages || range.start >= range.end) {
    return {};
  }
  change.barrier.add_to_cache(*this, range);
  const ByteRange pages = change.barrier.get_range();
  if (is_dropping_ || may_have_filled(pages)) {
    return transaction.restart_after([this, pages] { return wait_until_dropped(pages); });
  }
  transaction.run_after_commit([&change] { change.barrier.remove_from_cache(); });
  return {};
}

Task<Status> PageCache::wait_until_dropped(ByteRange range) {
  while (is_dropping_ || may_have_filled(range)) {
    co_await state_changed_.wait();
  }
  co_return {};
}

Task<> PageCache::wait_for_dropped_pages(const LocalNode& node) {
  const Instant start_time = get_time();
  const Duration lease = node.options.cluster.lease;
  const auto is_awaited = [&](const PageCache* cache) {
    const bool may_be_blocked = cache->fill_count_ > 0;
    return cache->is_dropping_ && get_time() < start_time + (may_be_blocked ? lease / 16 : lease);
  };
  while (std::ranges::any_of(node.page_caches, [&](const auto& entry) {
    return std::ranges::any_of(entry.second, is_awaited);
  })) {
    co_await sleep_for(kRetryInterval);
  }
}

}  // namespace tandemfs
