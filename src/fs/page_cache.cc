#include "fs/page_cache.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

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

Counter page_release_count("fs.page_lock_releases");
Counter unblocking_fill_count("fs.fills_admitted_during_invalidation");
Counter conflicting_page_count("fs.dirty_pages_refused");

ResourceId get_page_resource(InodeId inode) {
  return make_resource(ResourceClass::kPageCache, get_inode_address(inode));
}

Task<Result<Inode>> read_current_inode(Session& session, InodeId id) {
  return run_transaction(session, [id](Transaction& transaction) {
    return load_inode(transaction, id, LockMode::kShared);
  });
}

Task<Result<Inode>> require_page_lock_for_reads(Session& session, InodeId id) {
  return run_transaction(session, [id](Transaction& transaction) -> Task<Result<Inode>> {
    Inode inode = CO_TRY(co_await load_inode(transaction, id, LockMode::kExclusive));
    inode.reads_need_page_lock = 1;
    inode.store(transaction);
    transaction.require_durability();
    co_return inode;
  });
}

FileLockKey get_dirty_page_key(InodeId inode) {
  return {inode.number, inode.generation, FileLockKind::kDirtyPages};
}

// Sends kTry or kTest, and returns whether no other owner has the lock.
Task<bool> request_dirty_page_lock(Session& session, FileLockOperation operation, InodeId inode,
                                   uint64_t kernel_inode_id) {
  NodeFileLocks::Request request(
      session.locks->get_file_locks(), operation, get_dirty_page_key(inode),
      {.owner = kernel_inode_id, .type = FileLockType::kExclusive}, get_time());
  co_await request.wait_for_reply();
  const bool is_free = request.get_reply()->operation == FileLockOperation::kSuccess;
  if (is_free && operation == FileLockOperation::kTry) {
    request.accept_grant();
  }
  co_return is_free;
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

void report_conflicting_pages(LocalNode& node, InodeId inode, uint64_t handle) {
  conflicting_page_count.add();
  if (node.incomplete_inodes.record_loss(inode, node.last_file_handle, handle)) {
    spdlog::error("inode {} lost stores to a mapping, because another node has changed the file",
                  inode.number);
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

PageCache::PageCache(SessionSupervisor& supervisor, InodeId inode, KernelInode& kernel,
                     uint64_t kernel_inode_id)
    : supervisor_(supervisor), inode_(inode), kernel_(kernel), kernel_inode_id_(kernel_inode_id) {
  supervisor_.get_node().page_caches[inode].push_back(this);
  tasks_.spawn(run_page_lock());
}

PageCache::~PageCache() {
  tasks_.close();
  release_dirty_page_lock();
  auto& caches = supervisor_.get_node().page_caches;
  if (std::erase(caches[inode_], this); caches[inode_].empty()) {
    caches.erase(inode_);
  }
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

Task<Status> PageCache::check_dirty_page_lock(Transaction& transaction, InodeId inode,
                                              OpenFile file) {
  if (co_await request_dirty_page_lock(transaction.get_session(), FileLockOperation::kTest, inode,
                                       file.kernel_inode_id)) {
    co_return {};
  }
  co_return transaction.restart_after(wait_before_retry);
}

bool PageCache::has_dirty_page_lock() const {
  const NodeFileLocks& table = supervisor_.get_file_lock_table();
  const FileLockKey key = get_dirty_page_key(inode_);
  return !table.get_ranges(key, kernel_inode_id_).empty() &&
         !table.is_expired(key, kernel_inode_id_);
}

void PageCache::release_dirty_page_lock() {
  NodeFileLocks& table = supervisor_.get_file_lock_table();
  const FileLockKey key = get_dirty_page_key(inode_);
  if (!table.get_ranges(key, kernel_inode_id_).empty()) {
    table.lower_lock(key, {.owner = kernel_inode_id_});
  }
}

Task<> PageCache::run_page_lock() {
  status_ = co_await supervisor_.run_in_session(std::bind_front(&PageCache::hold_page_lock, this));
  admit_fills();
  state_changed_.notify_all();
}

Task<Result<Bytes>> PageCache::run_fill(ByteRange range, bool may_be_dirtied,
                                        Task<Result<Bytes>> read) {
  CO_TRY(status_);
  may_be_dirtied_ = may_be_dirtied;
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

Task<> PageCache::prepare_for_dirty_pages() {
  may_be_dirtied_ = true;
  state_changed_.notify_all();
  while (page_mode_ == LockMode::kShared || is_acquiring_) {
    co_await state_changed_.wait();
  }
}

void PageCache::admit_fills() {
  if (!status_ || (page_mode_ != LockMode::kNone && !is_dropping_)) {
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

Task<bool> PageCache::prepare_fills(Session& session, LockMode mode) {
  const Result<Inode> inode = co_await read_current_inode(session, inode_);
  // A failure to read the inode also fails each fill.
  if (!inode) {
    co_return true;
  }
  if (mode == LockMode::kExclusive && inode->reads_need_page_lock == 0) {
    std::ignore = co_await require_page_lock_for_reads(session, inode_);
  }
  expected_change_count_ = confirmed_change_count_ = inode->data_change_count;
  if (mode == LockMode::kShared && inode->reads_need_page_lock == 0) {
    co_return true;
  }
  const auto operation =
      mode == LockMode::kShared ? FileLockOperation::kTest : FileLockOperation::kTry;
  co_return co_await request_dirty_page_lock(session, operation, inode_, kernel_inode_id_);
}

Task<Status> PageCache::hold_page_lock(Session& session) {
  BOOST_SCOPE_EXIT_ALL(&) {
    is_acquiring_ = false;
    expected_change_count_ = confirmed_change_count_;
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
    LockGuard guard = co_await session.locks->acquire(get_page_resource(inode_), mode);
    if (!co_await prepare_fills(session, mode)) {
      guard = LockGuard();
      is_acquiring_ = false;
      state_changed_.notify_all();
      co_await sleep_for(kRetryInterval);
      continue;
    }
    co_await session.node.membership->wait_for_lease();
    co_await kernel_.set_page_expiry(session.node.membership->get_lease_end());
    TaskScope renewal;
    renewal.spawn(renew_page_expiry(*session.node.membership, kernel_));
    is_acquiring_ = false;
    page_mode_ = mode;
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
    release_dirty_page_lock();
    page_mode_ = LockMode::kNone;
    is_dropping_ = false;
    state_changed_.notify_all();
  }
}

// Drops the pages under barriers, until another node or kernel inode needs the lock or it is too
// weak.
Task<> PageCache::serve_barriers(const LockGuard& guard) {
  bool is_contended = false;
  const auto watch_guard = [&]() -> Task<> {
    co_await guard.wait_until_contended();
    is_contended = true;
    state_changed_.notify_all();
  };
  TaskScope watcher;
  watcher.spawn(watch_guard());
  while (!is_contended && (page_mode_ == LockMode::kExclusive || !may_be_dirtied_)) {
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
  release_dirty_page_lock();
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

bool PageCache::report_lost_stores(uint64_t handle, std::span<const uint64_t> writer_handles) {
  if (!supervisor_.get_node().incomplete_inodes.has_lost_write(inode_, handle)) {
    return false;
  }
  record_lost_stores(writer_handles);
  return true;
}

void PageCache::record_lost_stores(std::span<const uint64_t> writer_handles) {
  for (const uint64_t writer_handle : writer_handles) {
    supervisor_.get_node().incomplete_inodes.record_loss(inode_, /*last_handle=*/0, writer_handle);
  }
}

Task<Status> PageCache::prepare_change(Transaction& transaction, const Inode& inode,
                                       ByteRange range) {
  const LocalNode& node = transaction.get_session().node;
  const DataChange& change = *transaction.data_change;
  PageCache* cache = find_cache(node, change.inode, change.file);
  const bool is_known_elsewhere = !transaction.get_guard(inode.get_resource()).is_sole_holder() ||
                                  find_caches(node, inode.id).size() > (cache == nullptr ? 0 : 1);
  // A write-back must not wait for the lock whose release waits for it, in whichever mode.
  const bool has_page_lock =
      cache != nullptr &&
      cache->page_mode_ >= (change.file.is_write_back ? LockMode::kShared : LockMode::kExclusive);
  if (is_known_elsewhere && !has_page_lock) {
    // These two must not queue behind their own kernel inode, whose release would wait for them.
    // If a restart has already taken the lock, the kernel inode waits behind the transaction.
    if (cache != nullptr && cache->is_acquiring_ &&
        transaction.find_guard(get_page_resource(inode.id)) == nullptr &&
        (change.file.blocks_write_back || change.file.is_write_back)) {
      co_return transaction.restart_after(wait_before_retry);
    }
    CO_TRY(co_await transaction.lock(get_page_resource(inode.id), LockMode::kSharedWrite));
  }
  if (inode.reads_need_page_lock != 0 && !has_page_lock) {
    CO_TRY(co_await check_dirty_page_lock(transaction, inode.id, change.file));
  }
  cache = find_cache(node, change.inode, change.file);
  co_return cache == nullptr ? Status() : cache->prepare_own_change(transaction, inode, range);
}

Status PageCache::prepare_own_change(Transaction& transaction, const Inode& inode,
                                     ByteRange range) {
  DataChange& change = *transaction.data_change;
  // A truncation that blocks write-backs is safe: the kernel crops them to the new size.
  if (!change.file.is_write_back && !change.file.blocks_write_back && range.start < range.end) {
    change.barrier.add_to_cache(*this, range);
    const ByteRange pages = change.barrier.get_range();
    if (is_dropping_ || may_have_filled(pages)) {
      return transaction.restart_after([this, pages] { return wait_until_dropped(pages); });
    }
    transaction.run_after_commit([&change] { change.barrier.remove_from_cache(); });
  }
  if (page_mode_ != LockMode::kNone || (inode.reads_need_page_lock != 0 && has_dirty_page_lock()) ||
      inode.data_change_count == expected_change_count_) {
    change.coherent_change_count = inode.data_change_count + 1;
    transaction.run_after_commit([&change, &node = transaction.get_session().node] {
      if (PageCache* cache = find_cache(node, change.inode, change.file)) {
        cache->expected_change_count_ = change.coherent_change_count;
      }
    });
  } else if (change.file.is_write_back) {
    report_conflicting_pages(transaction.get_session().node, inode.id, change.file.handle);
    return make_error(EIO);
  }
  return {};
}

Task<Status> PageCache::wait_until_dropped(ByteRange range) {
  while (is_dropping_ || may_have_filled(range)) {
    co_await state_changed_.wait();
  }
  co_return {};
}

void PageCache::confirm_change(const LocalNode& node, const DataChange& change) {
  if (PageCache* cache = find_cache(node, change.inode, change.file)) {
    const uint64_t count = change.coherent_change_count;
    cache->confirmed_change_count_ = std::max(cache->confirmed_change_count_, count);
    cache->expected_change_count_ = std::max(cache->expected_change_count_, count);
  }
}

Task<Status> PageCache::prepare_read(Transaction& transaction, InodeId inode, OpenFile file) {
  const PageCache* cache = find_cache(transaction.get_session().node, inode, file);
  if (cache != nullptr && cache->page_mode_ != LockMode::kNone) {
    co_return {};
  }
  CO_TRY(co_await transaction.lock(get_page_resource(inode), LockMode::kShared));
  co_return co_await check_dirty_page_lock(transaction, inode, file);
}

bool PageCache::may_have_pages(const Session& session, InodeId inode) {
  return std::ranges::any_of(find_caches(session.node, inode), [](const PageCache* cache) {
    return cache->page_mode_ != LockMode::kNone || cache->is_acquiring_ || cache->is_dropping_ ||
           cache->write_back_count_ > 0 || !cache->filled_ranges_.empty();
  });
}

Task<> PageCache::wait_for_dropped_pages(const LocalNode& node) {
  const Instant start_time = get_time();
  const Duration lease = node.options.cluster.lease;
  const auto is_awaited = [&](const PageCache* cache) {
    const bool may_be_blocked = cache->fill_count_ > 0 || cache->write_back_count_ > 0;
    return cache->is_dropping_ && get_time() < start_time + (may_be_blocked ? lease / 16 : lease);
  };
  while (std::ranges::any_of(node.page_caches, [&](const auto& entry) {
    return std::ranges::any_of(entry.second, is_awaited);
  })) {
    co_await sleep_for(kRetryInterval);
  }
}

Task<Status> PageCache::write_dirty_pages(Transaction& transaction, InodeId inode,
                                          uint64_t clean_kernel_inode_id) {
  const Session& session = transaction.get_session();
  for (const PageCache* cache : find_caches(session.node, inode)) {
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
