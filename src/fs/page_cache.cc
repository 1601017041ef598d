#include "fs/page_cache.h"

#include <algorithm>
#include <boost/scope_exit.hpp>

#include "base/counter.h"
#include "fs/inode.h"
#include "fs/session_supervisor.h"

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
// An idle holder of the size lock takes it again at once this many times, and then only after a
// delay, because each time costs the appending node a journal flush.
constexpr uint32_t kSizeCreditCount = 8;
constexpr Duration kIdleSizeInterval = 100ms;
// Appends that overlap in time get a stale offset anyway, so for this long they count as idle.
constexpr Duration kConcurrentAppendsPeriod = 1s;

Counter page_release_count("fs.page_lock_releases");
Counter unblocking_fill_count("fs.fills_admitted_during_invalidation");
Counter conflicting_page_count("fs.dirty_pages_refused");
Counter growth_announcement_count("fs.growth_announcements");

ResourceId get_page_resource(InodeId inode) {
  return make_resource(ResourceClass::kPageCache, get_inode_address(inode));
}

// No inode has an address that large.
ResourceId get_size_resource(InodeId inode) {
  return get_page_resource(inode) | uint64_t{1} << (kResourceClassShift - 1);
}

Task<Result<Inode>> read_current_inode(Session& session, InodeId id) {
  return run_transaction(session, [id](Transaction& transaction) {
    return load_inode(transaction, id, LockMode::kShared);
  });
}

Task<Status> wait_before_retry() {
  co_await sleep_for(kRetryInterval);
  co_return {};
}

Task<> renew_page_expiry(MembershipClient& membership, KernelInode& kernel) {
  while (true) {
    const Instant now = get_time();
    co_await sleep_for(kRetryInterval + (std::max(membership.get_lease_end(), now) - now) / 2);
    co_await membership.wait_for_lease();
    co_await kernel.set_page_expiry(membership.get_lease_end());
  }
}

}  // namespace

PageCache::PageCache(SessionSupervisor& supervisor, InodeId inode, KernelInode& kernel,
                     uint64_t kernel_inode_id)
    : supervisor_(supervisor), inode_(inode), kernel_(kernel), kernel_inode_id_(kernel_inode_id) {
  supervisor_.get_node().page_caches[inode].push_back(this);
  tasks_.spawn(run_until_refused(&PageCache::hold_page_lock));
}

PageCache::~PageCache() {
  tasks_.close();
  auto& caches = supervisor_.get_node().page_caches;
  if (std::erase(caches[inode_], this); caches[inode_].empty()) {
    caches.erase(inode_);
  }
}

std::vector<PageCache*> PageCache::find_caches(const Session& session, InodeId inode) {
  const auto found = session.node.page_caches.find(inode);
  return found == session.node.page_caches.end() ? std::vector<PageCache*>() : found->second;
}

Task<> PageCache::run_until_refused(Task<Status> (PageCache::*work)(Session&)) {
  status_ = co_await supervisor_.run_in_session(std::bind_front(work, this));
  admit_fills({});
  state_changed_.notify_all();
}

Task<Result<Bytes>> PageCache::run_fill(ByteRange range, bool may_be_dirtied,
                                        Task<Result<Bytes>> read) {
  CO_TRY(status_);
  may_be_dirtied_ = may_be_dirtied;
  WaitingFill fill{.range = range};
  waiting_fills_.push_back(fill);
  BOOST_SCOPE_EXIT_ALL(&) { has_finished_fill_.set(); };
  if (page_mode_ != LockMode::kNone && !is_dropping_) {
    admit_fills({});
  }
  state_changed_.notify_all();
  co_await fill.is_admitted.wait();
  CO_TRY(co_await watch_size());
  co_return co_await read;
}

Task<> PageCache::prepare_for_dirty_pages() {
  may_be_dirtied_ = true;
  state_changed_.notify_all();
  while (page_mode_ == LockMode::kShared || is_acquiring_) {
    co_await state_changed_.wait();
  }
}

void PageCache::admit_fills(ByteRange range) {
  waiting_fills_.remove_and_dispose_if(
      [&](const WaitingFill& fill) { return fill.range.overlaps(range); },
      [&](WaitingFill* fill) {
        filled_ranges_.set_type(fill->range, FileLockType::kShared);
        unblocking_fill_count.add(is_dropping_ ? 1 : 0);
        fill->is_admitted.set();
      });
  if (!is_dropping_ && filled_ranges_.size() > kMaxFilledRangeCount) {
    filled_ranges_.set_type({}, FileLockType::kShared);
  }
}

Task<Status> PageCache::hold_page_lock(Session& session) {
  BOOST_SCOPE_EXIT_ALL(&) {
    is_acquiring_ = false;
    if (std::exchange(page_mode_, LockMode::kNone) != LockMode::kNone) {
      is_dropping_ = true;
      tasks_.spawn(drop_pages_of_ended_session());
    }
    state_changed_.notify_all();
  };
  while (true) {
    while (waiting_fills_.empty() || is_dropping_) {
      co_await state_changed_.wait();
    }
    const LockMode mode = may_be_dirtied_ ? LockMode::kExclusive : LockMode::kShared;
    is_acquiring_ = true;
    const LockGuard guard = co_await session.locks->acquire(get_page_resource(inode_), mode);
    // A failure to read the inode also fails each fill.
    if (const Result<Inode> inode = co_await read_current_inode(session, inode_)) {
      expected_change_count_ = inode->data_change_count;
    }
    co_await session.node.membership->wait_for_lease();
    co_await kernel_.set_page_expiry(session.node.membership->get_lease_end());
    TaskScope renewal;
    renewal.spawn(renew_page_expiry(*session.node.membership, kernel_));
    is_acquiring_ = false;
    page_mode_ = mode;
    admit_fills({});
    state_changed_.notify_all();
    if (!filled_ranges_.empty()) {
      has_finished_fill_.reset();
      co_await has_finished_fill_.wait();
      co_await sleep_for(kMinPageHoldTime);
    }
    co_await wait_until_page_lock_is_needed(guard);
    page_release_count.add();
    co_await drop_all_pages();
    page_mode_ = LockMode::kNone;
    is_dropping_ = false;
    state_changed_.notify_all();
  }
}

// Returns when another node or kernel inode needs the lock, or it is too weak.
Task<> PageCache::wait_until_page_lock_is_needed(const LockGuard& guard) {
  bool is_contended = false;
  const auto watch_guard = [&]() -> Task<> {
    co_await guard.wait_until_contended();
    is_contended = true;
    state_changed_.notify_all();
  };
  TaskScope watcher;
  watcher.spawn(watch_guard());
  while (!is_contended && (page_mode_ == LockMode::kExclusive || !may_be_dirtied_)) {
    co_await state_changed_.wait();
  }
}

// Leaves is_dropping_ set.
Task<> PageCache::drop_all_pages() {
  is_dropping_ = true;
  while (true) {
    // The kernel has no valid copy of a page that it is waiting to fill.
    for (const WaitingFill& fill : waiting_fills_) {
      filled_ranges_.set_type(fill.range, FileLockType::kUnlocked);
    }
    const auto segment = filled_ranges_.find_segment({}, FileLockType::kShared);
    if (!segment) {
      break;
    }
    co_await drop_range(segment->range);
  }
  // Before Linux 6.16 an invalidation does not wait for the write-back of a page that is clean.
  while (write_back_count_ > 0) {
    co_await state_changed_.wait();
  }
}

// A fill that starts meanwhile may block the invalidation. It is admitted after a timeout, which
// records its range again, because the invalidation may also have passed it already.
Task<> PageCache::drop_range(ByteRange range) {
  filled_ranges_.set_type(range, FileLockType::kUnlocked);
  const auto unblock_invalidation = [&]() -> Task<> {
    while (true) {
      co_await sleep_for(kBlockedDropTimeout);
      admit_fills(range);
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
  co_await drop_all_pages();
  is_dropping_ = false;
  state_changed_.notify_all();
}

Task<Result<WriteResult>> PageCache::run_write_back(Task<Result<WriteResult>> write) {
  ++write_back_count_;
  BOOST_SCOPE_EXIT_ALL(&) {
    --write_back_count_;
    state_changed_.notify_all();
  };
  co_return co_await write;
}

void PageCache::record_size_use() {
  if (!std::exchange(is_size_watched_, true)) {
    tasks_.spawn(run_until_refused(&PageCache::hold_size_lock));
  }
  size_credit_count_ = kSizeCreditCount;
  size_credit_added_.notify_all();
}

void PageCache::record_append(bool had_current_size) {
  if (get_time() < concurrent_appends_end_) {
    return;
  }
  if (!had_current_size && size_credit_count_ > 0) {
    size_credit_count_ = 0;
    concurrent_appends_end_ = get_time() + kConcurrentAppendsPeriod;
  } else {
    record_size_use();
  }
}

Task<Status> PageCache::watch_size() {
  record_size_use();
  while (size_mode_ == LockMode::kNone && status_) {
    co_await state_changed_.wait();
  }
  co_return status_;
}

Task<Status> PageCache::hold_size_lock(Session& session) {
  BOOST_SCOPE_EXIT_ALL(&) { size_mode_ = LockMode::kNone; };
  while (true) {
    {
      // The kernel that extends the file knows the size, and under kExclusive it tells nobody.
      const LockMode mode =
          std::exchange(has_extended_file_, false) ? LockMode::kExclusive : LockMode::kShared;
      const LockGuard guard = co_await session.locks->acquire(get_size_resource(inode_), mode);
      co_await publish_size(session);
      size_mode_ = mode;
      state_changed_.notify_all();
      co_await guard.wait_until_contended();
      size_mode_ = LockMode::kNone;
      if (mode == LockMode::kShared) {
        co_await publish_size(session);
      }
    }
    if (size_credit_count_ > 0) {
      --size_credit_count_;
    } else {
      co_await size_credit_added_.wait_for(kIdleSizeInterval);
    }
  }
}

Task<> PageCache::publish_size(Session& session) {
  if (const Result<Inode> inode = co_await read_current_inode(session, inode_)) {
    co_await kernel_.publish_size(inode->size);
  }
}

Task<Status> PageCache::prepare_change(Transaction& transaction, const Inode& inode,
                                       uint64_t end_offset) {
  Session& session = transaction.get_session();
  DataChange unannounced_change;
  DataChange& change = transaction.data_change ? *transaction.data_change : unannounced_change;
  const std::vector<PageCache*> caches = find_caches(session, inode.id);
  const auto found =
      std::ranges::find(caches, change.file.kernel_inode_id, &PageCache::kernel_inode_id_);
  PageCache* const cache = found == caches.end() ? nullptr : *found;
  const bool is_known_elsewhere = !transaction.get_guard(inode.get_resource()).is_sole_holder() ||
                                  caches.size() > (cache == nullptr ? 0 : 1);
  // Whoever takes the size lock from now on reads the size after this transaction.
  change.must_announce_growth =
      is_known_elsewhere && end_offset > inode.size &&
      (cache == nullptr || cache->size_mode_ != LockMode::kExclusive) &&
      !session.locks->try_acquire(get_size_resource(inode.id), LockMode::kSharedWrite);
  // A fence during the announcement could otherwise lose a change whose call has yet to return.
  if (change.must_announce_growth && transaction.data_change != nullptr && !change.is_batched) {
    transaction.require_durability();
  }
  // A write-back must not wait for the lock whose release waits for it, in whichever mode.
  const bool has_page_lock =
      cache != nullptr &&
      cache->page_mode_ >= (change.file.is_write_back ? LockMode::kShared : LockMode::kExclusive);
  if (is_known_elsewhere && !has_page_lock) {
    // A truncation must not queue behind its own kernel inode, which it keeps from writing pages.
    if (cache != nullptr && cache->is_acquiring_) {
      co_return transaction.restart_after(wait_before_retry);
    }
    CO_TRY(co_await transaction.lock(get_page_resource(inode.id), LockMode::kSharedWrite));
  }
  if (cache == nullptr) {
    co_return {};
  }
  if (has_page_lock || inode.data_change_count <= cache->expected_change_count_) {
    cache->expected_change_count_ = inode.data_change_count + 1;
  } else if (change.file.is_write_back) {
    conflicting_page_count.add();
    co_return make_error(EIO);
  }
  co_return {};
}

bool PageCache::may_have_pages(const Session& session, InodeId inode) {
  return std::ranges::any_of(find_caches(session, inode), [](const PageCache* cache) {
    return cache->page_mode_ != LockMode::kNone || cache->is_acquiring_ || cache->is_dropping_ ||
           cache->write_back_count_ > 0 || !cache->filled_ranges_.empty();
  });
}

Task<Status> PageCache::announce_growth(Session& session, InodeId inode, uint64_t kernel_inode_id) {
  LockMode mode = LockMode::kSharedWrite;
  for (PageCache* cache : find_caches(session, inode)) {
    if (cache->kernel_inode_id_ == kernel_inode_id) {
      if (cache->size_mode_ == LockMode::kExclusive) {
        co_return {};
      }
      if (cache->size_mode_ == LockMode::kShared) {
        cache->has_extended_file_ = true;
        mode = LockMode::kExclusive;
      }
    }
  }
  growth_announcement_count.add();
  co_await session.locks->acquire(get_size_resource(inode), mode);
  co_return {};
}

Task<Status> PageCache::write_dirty_pages(Transaction& transaction, InodeId inode,
                                          uint64_t clean_kernel_inode_id) {
  const Session& session = transaction.get_session();
  for (const PageCache* cache : find_caches(session, inode)) {
    // The pages of an earlier session are being written without the lock.
    if (cache->is_dropping_ && cache->page_mode_ == LockMode::kNone) {
      co_return transaction.restart_after(wait_before_retry);
    }
    if (cache->page_mode_ == LockMode::kExclusive &&
        cache->kernel_inode_id_ != clean_kernel_inode_id) {
      co_return co_await transaction.lock(get_page_resource(inode), LockMode::kShared);
    }
  }
  co_return {};
}

}  // namespace tandemfs
