#include "fuse/coherence/kernel_size.h"

#include <sys/stat.h>
#include <sys/syscall.h>

#include <boost/scope_exit.hpp>

#include "base/counter.h"
#include "fs/coherence/page_cache.h"
#include "fuse/process/kernel_stack.h"
#include "fuse/process/system_call.h"
#include "fuse/process/write_call.h"
#include "fuse/restart/connection_state.h"

namespace tandemfs {
namespace {

// Ends a cycle through the kernel's locks: i_rwsem or a page can be held by a call that waits for
// the node whose change is being announced.
constexpr Duration kKernelLockTimeout = std::chrono::seconds(1);
constexpr Duration kMaxFillDelay = 4 * kKernelLockTimeout;
// The kernel sets its size before it waits for pages, so a slow update may already have taken
// effect.
constexpr Duration kSizePollInterval = std::chrono::milliseconds(10);
// A poll takes about as long as an update that is not blocked, however slow the machine is.
constexpr size_t kMinFillPollCount = 200;
constexpr Duration kMaxFillPollDuration = std::chrono::seconds(10);
// Once the seek helper has lowered the size, it may wait for a fill that waits for a read of the
// size.
constexpr Duration kMaxReplyDelay = std::chrono::milliseconds(100);
constexpr int kMaxSeekHelperCount = 100;
constexpr size_t kMaxRecentSizeCount = 64;
constexpr std::array kStatCalls = {
#ifdef SYS_open
    SYS_stat, SYS_lstat,
#endif
    SYS_fstat, SYS_newfstatat, SYS_statx};

Counter update_timeout_count("fuse.size_update_timeouts");
Counter blocked_fill_count("fuse.fills_blocked_by_inode_lock");

}  // namespace

KernelSize::KernelSize(FileSystem& file_system, Notifier& notifier, SizeChannel& channel,
                       const KernelNode& node, ConnectionState& connection)
    : file_system_(file_system),
      notifier_(notifier),
      channel_(channel),
      node_(node),
      connection_(connection),
      subscriber_(
          file_system.create_size_subscriber(node.inode, *this, node.get_kernel_inode_id())) {
  reset_recent_sizes();
}

Task<> KernelSize::update_size() {
  Instant deadline = get_time() + kKernelLockTimeout;
  const uint64_t update_count = request_update();
  while (finished_update_count_ < update_count && !may_be_announcing_) {
    if (is_allocating_) {
      // A store raises the size without i_rwsem.
      const Result<Attributes> attributes = co_await file_system_.get_attributes(node_.inode);
      if (!attributes || attributes->size >= node_.kernel_size.max) {
        break;
      }
      while (is_allocating_) {
        co_await state_changed_.wait();
      }
      deadline = get_time() + kKernelLockTimeout;
      continue;
    }
    // A short fill ends a cycle by its own timeout, after which the update can finish.
    if (get_time() >=
        std::clamp(last_fill_wait_time_ + kKernelLockTimeout, deadline, deadline + kMaxFillDelay)) {
      update_timeout_count.add();
      break;
    }
    if (!co_await state_changed_.wait_for(kSizePollInterval) &&
        co_await has_current_size(get_time() + kKernelLockTimeout)) {
      co_return;
    }
  }
  if (finished_update_count_ < update_count || has_update_failed_) {
    if (const Result<Attributes> attributes = co_await file_system_.get_attributes(node_.inode)) {
      co_await store_size(attributes->size, /*needs_update=*/true, get_time() + kKernelLockTimeout);
    }
  }
}

bool KernelSize::has_unapplied_store_above(uint64_t size) const {
  return unapplied_stores_.upper_bound(size) != unapplied_stores_.end();
}

Task<bool> KernelSize::has_current_size(Instant deadline) {
  const Result<Attributes> attributes = co_await file_system_.get_attributes(node_.inode);
  if (!attributes || node_.kernel_size != SizeBounds{attributes->size, attributes->size}) {
    co_return false;
  }
  const Result<uint64_t> size = co_await read_kernel_size(deadline);
  co_return size.has_value() && *size == attributes->size;
}

Task<> KernelSize::verify_size() {
  if (!awaits_restored_update_) {
    co_await update_size_if_stale();
  }
}

Task<> KernelSize::update_size_if_stale() {
  const uint64_t change_count = view_change_count;
  const Result<Attributes> attributes = co_await file_system_.get_attributes(node_.inode);
  if (attributes && node_.kernel_size != SizeBounds{attributes->size, attributes->size}) {
    co_await update_size();
  }
  verified_view_change_count_ = std::max(verified_view_change_count_, change_count);
}

Task<> KernelSize::prepare_lock_reply() {
  // The size is unknown after a restart.
  if (verified_view_change_count_ != view_change_count || node_.kernel_size.max == INT64_MAX) {
    co_await update_size_if_stale();
  }
}

Task<Result<Attributes>> KernelSize::prepare_seek_reply() {
  is_reading_inode_ = true;
  BOOST_SCOPE_EXIT_ALL(&) { is_reading_inode_ = false; };
  for (int count = 0; count < kMaxSeekHelperCount; ++count) {
    confirm_last_reply();
    const Attributes attributes = CO_TRY(co_await store_current_size());
    if (attributes.size < node_.kernel_size.max) {
      // This fails only if the path to the inode is absent. No update then makes the
      // kernel ignore a reply.
      const SizeChannel::FileFunction read_cache = std::bind_front(read_size, AT_STATX_DONT_SYNC);
      const Result<uint64_t> kernel_size =
          co_await run_exclusive_read(channel_.call_with_file(node_.id, read_cache));
      if (kernel_size.value_or(0) > attributes.size) {
        co_await run_seek_helper();
        continue;
      }
    }
    end_seek(attributes.size);
    co_return attributes;
  }
  co_return make_error(EIO);
}

Task<> KernelSize::run_seek_helper() {
  const auto thread_id = seek_helper_id_ = std::make_shared<std::atomic<pid_t>>(-1);
  const SizeChannel::FileFunction request_size = [thread_id](const FileDescriptor& file) {
    *thread_id = gettid();
    return read_size(AT_STATX_FORCE_SYNC, file);
  };
  Event is_finished;
  const auto call_helper = [&]() -> Task<> {
    std::ignore = co_await channel_.call_with_file(node_.id, request_size);
    is_finished.set();
  };
  TaskScope scope;
  const auto delay_replies = [&]() -> Task<Result<uint64_t>> {
    is_delaying_replies_ = true;
    scope.spawn(call_helper());
    co_await is_finished.wait(get_time() + kMaxReplyDelay);
    is_delaying_replies_ = false;
    co_return 0;
  };
  std::ignore = co_await run_exclusive_read(delay_replies());
  co_await scope.join();
  seek_helper_id_.reset();
}

Task<Result<Attributes>> KernelSize::prepare_seek_helper_reply() {
  const Attributes attributes = CO_TRY(co_await store_current_size());
  end_seek(attributes.size);
  co_return attributes;
}

Task<> KernelSize::wait_for_seek_helper() {
  const auto wait_for_end = [this]() -> Task<> {
    while (is_delaying_replies_) {
      co_await state_changed_.wait();
    }
  };
  co_await tasks_.run(wait_for_end());
}

Task<> KernelSize::wait_for_write_call() {
  const uint64_t own_request_count = own_request_count_;
  const uint64_t update_count = request_update();
  bool has_timed_out = false;
  while (is_changing_ || (own_request_count_ == own_request_count &&
                          finished_update_count_ < update_count && !has_timed_out)) {
    // A page fault can hold a call between two requests for any time. Only another holder of
    // i_rwsem can be part of a cycle.
    const uint64_t write_count = write_request_count_;
    has_timed_out = !co_await state_changed_.wait_for(kKernelLockTimeout);
    if (has_timed_out && !is_changing_) {
      const bool may_be_writing = co_await may_be_in_direct_transfer(last_writer_id_);
      has_timed_out = !may_be_writing && write_request_count_ == write_count;
    }
  }
}

Task<std::optional<uint64_t>> KernelSize::read_call_byte_count(uint32_t thread_id) {
  co_return (co_await inspect_system_call(static_cast<pid_t>(thread_id))).byte_count;
}

Task<> KernelSize::raise_size(uint64_t size) {
  co_await tasks_.run(store_size(size, /*needs_update=*/true));
}

ReadyOrTask<> KernelSize::prepare_attribute_reply(pid_t thread_id, uint64_t size) {
  return size > node_.kernel_size.min ? run_store_for_getattr(thread_id, size) : ReadyOrTask<>();
}

Task<> KernelSize::run_store_for_getattr(pid_t thread_id, uint64_t size) {
  co_await tasks_.run(store_size_for_getattr(thread_id, size));
}

Task<std::optional<Result<Attributes>>> KernelSize::prepare_attribute_change_reply() {
  co_return co_await tasks_.run(store_current_size());
}

Task<> KernelSize::prepare_allocation_reply(uint64_t min_size) {
  return store_size(min_size, /*needs_update=*/false);
}

Task<Result<Attributes>> KernelSize::store_current_size() {
  while (true) {
    max_added_size_ = 0;
    const uint32_t read_count = node_.permissions.get_read_count();
    const Attributes attributes = CO_TRY(co_await file_system_.get_attributes(node_.inode));
    // A store of the size before a truncation would undo the reply.
    while (has_unapplied_store_above(attributes.size) && max_added_size_ <= attributes.size) {
      co_await state_changed_.wait();
    }
    co_await store_size(attributes.size, /*needs_update=*/false);
    // Another request may have read a later mode, and wait for this reply to deliver it.
    if (max_added_size_ <= attributes.size &&
        !node_.permissions.may_supersede(attributes, read_count)) {
      co_return attributes;
    }
  }
}

Task<> KernelSize::store_size(uint64_t size, bool needs_update, Instant confirmation_deadline) {
  co_await wait_for_store(start_store(size, needs_update), confirmation_deadline);
}

// The confirmation needs i_rwsem, which utimensat and setxattr hold during their permission checks.
Task<> KernelSize::store_size_for_getattr(pid_t thread_id, uint64_t size) {
  const std::shared_ptr<PendingStore> store = start_store(size, /*needs_update=*/true);
  Instant deadline = Instant::max();
  if (store && has_unconfirmed_reply_) {
    const SystemCall call = co_await inspect_system_call(thread_id);
    if (!call.number) {
      // A permission check can hold i_rwsem, which the store awaits, and does not show the size.
      if (const auto stack = co_await KernelStack::read_stack(thread_id);
          stack && stack->is_checking_permission()) {
        co_return;
      }
      deadline = get_time() + kKernelLockTimeout;
    } else if (std::ranges::count(kStatCalls, *call.number) == 0) {
      co_return;
    }
  }
  co_await wait_for_store(store, deadline);
}

std::shared_ptr<KernelSize::PendingStore> KernelSize::start_store(uint64_t size,
                                                                  bool needs_update) {
  if (size <= node_.kernel_size.min) {
    return nullptr;
  }
  add_possible_size(size);
  if (size <= stored_size_) {
    return nullptr;
  }
  const auto [entry, is_new] =
      unapplied_stores_.try_emplace(size, std::make_shared<PendingStore>());
  std::shared_ptr<PendingStore> store = entry->second;
  store->needs_update |= needs_update;
  if (is_new) {
    tasks_.spawn(run_store(size, store));
  }
  return store;
}

Task<> KernelSize::wait_for_store(std::shared_ptr<PendingStore> store,
                                  Instant confirmation_deadline) {
  while (store && !store->is_applied) {
    if (!has_unconfirmed_reply_) {
      co_await state_changed_.wait();
    } else if (!co_await state_changed_.wait_until(confirmation_deadline)) {
      update_timeout_count.add();
      co_return;
    }
  }
}

// A store takes no i_rwsem, so it may overtake a truncation. The update corrects that.
Task<> KernelSize::run_store(uint64_t size, std::shared_ptr<PendingStore> store) {
  // Only one store is sent at a time, so that the kernel's size shows whether it has been applied.
  while (has_unconfirmed_reply_ || std::exchange(is_storing_, true)) {
    if (has_unconfirmed_reply_) {
      request_update();
    }
    co_await state_changed_.wait();
  }
  const uint64_t reply_count = reply_count_;
  const auto mark_applied = [&] {
    if (!std::exchange(store->is_applied, true)) {
      is_storing_ = false;
      unapplied_stores_.erase(size);
      stored_size_ = std::max(stored_size_, reply_count_ == reply_count ? size : 0);
      state_changed_.notify_all();
    }
  };
  // The store's page can be locked by a fill that waits for the store's waiter.
  const auto poll_size = [&]() -> Task<> {
    const Instant deadline = get_time() + kKernelLockTimeout;
    for (Result<uint64_t> kernel_size = 0;
         kernel_size ? *kernel_size < size : get_time() < deadline;) {
      co_await sleep_for(kSizePollInterval);
      kernel_size = co_await read_kernel_size(get_time() + kKernelLockTimeout);
    }
    store->needs_update = true;
    mark_applied();
  };
  if (size > stored_size_) {
    TaskScope poller;
    poller.spawn(poll_size());
    co_await notifier_.extend_size(node_.id, size);
  }
  if (store->needs_update) {
    request_update();
  }
  mark_applied();
}

// The update sets the size and then waits for the fill's pages, so its end cannot be awaited. Any
// other change waits for them under i_rwsem too, which keeps the update from starting.
Task<bool> KernelSize::prepare_short_fill(uint64_t end_offset, const PageCache& cache) {
  const uint64_t update_count = node_.kernel_size.max > end_offset || has_unconfirmed_reply_
                                    ? request_update()
                                    : requested_update_count_;
  Instant deadline = get_time() + kKernelLockTimeout;
  bool is_blocked = false;
  size_t idle_poll_count = 0;
  for (size_t poll_count = 1; finished_update_count_ < update_count; ++poll_count) {
    const Result<uint64_t> size = co_await read_kernel_size(get_time() + kKernelLockTimeout);
    // The read and the update can also time out.
    const bool may_be_larger =
        node_.kernel_size.max > end_offset || has_unconfirmed_reply_ || is_changing_;
    if (finished_update_count_ >= update_count ||
        (size ? *size <= end_offset : size.error().code != ETIMEDOUT || !may_be_larger)) {
      break;
    }
    last_fill_wait_time_ = get_time();
    if (is_blocked) {
      record_reply(std::min(end_offset, node_.kernel_size.max));
      co_return false;
    }
    // Without a request, the holder of i_rwsem is within the kernel, and may wait for this fill.
    idle_poll_count = is_changing_ || is_reading_inode_ ? 0 : idle_poll_count + 1;
    if (idle_poll_count == kMinFillPollCount) {
      blocked_fill_count.add();
      is_blocked = true;
    } else if (is_changing_) {
      // The change may need the invalidation, which waits for the fill.
      is_blocked = !co_await wait_for_change_end(get_time() + kSizePollInterval) &&
                   cache.is_dropping_pages();
      deadline = get_time() + kKernelLockTimeout;
    } else {
      is_blocked = get_time() >=
                   (poll_count < kMinFillPollCount ? deadline + kMaxFillPollDuration : deadline);
      update_timeout_count.add(is_blocked ? 1 : 0);
      // The update may be waiting for its own turn in read_kernel_size.
      co_await sleep_for(Duration::zero());
    }
  }
  record_reply(std::min(end_offset, node_.kernel_size.max));
  co_return true;
}

Task<bool> KernelSize::wait_for_change_end(Instant deadline) {
  while (is_changing_ && co_await state_changed_.wait_until(deadline)) {
  }
  co_return !is_changing_;
}

Task<Result<uint64_t>> KernelSize::read_kernel_size(Instant deadline) {
  return run_exclusive_read(channel_.read_kernel_size(node_.id, deadline));
}

Task<std::optional<Result<uint64_t>>> KernelSize::call_with_file(
    SizeChannel::FileFunction function) {
  co_return co_await tasks_.run(
      run_exclusive_read(channel_.call_with_file(node_.id, std::move(function))));
}

Task<Result<uint64_t>> KernelSize::run_exclusive_read(Task<Result<uint64_t>> read) {
  while (std::exchange(is_reading_size_, true)) {
    co_await state_changed_.wait();
  }
  BOOST_SCOPE_EXIT_ALL(&) {
    is_reading_size_ = false;
    state_changed_.notify_all();
  };
  co_return co_await read;
}

uint64_t KernelSize::request_update() {
  if (requested_update_count_ == finished_update_count_) {
    tasks_.spawn(run_updates());
  }
  requested_update_count_ = started_update_count_ + 1;
  return requested_update_count_;
}

Task<> KernelSize::run_updates() {
  while (finished_update_count_ < requested_update_count_) {
    ++started_update_count_;
    const uint64_t own_request_count = own_request_count_;
    has_update_failed_ = !co_await channel_.request_attributes(node_.id);
    // The call has returned, so the kernel has applied its reply. A second own request would be
    // that of a cancelled call.
    if (!has_update_failed_ && is_last_request_own_ &&
        own_request_count_ == own_request_count + 1) {
      confirm_last_reply();
    }
    has_unconfirmed_reply_ = has_unconfirmed_reply_ && !has_update_failed_;
    if (has_update_failed_) {
      state_changed_.notify_all();
      co_await lower_size_by_getattr();
    }
    ++finished_update_count_;
    state_changed_.notify_all();
  }
}

// For a mount that refuses SETATTR, such as a read-only one.
Task<> KernelSize::lower_size_by_getattr() {
  while (true) {
    const Result<uint64_t> kernel_size = co_await read_kernel_size(Instant::max());
    const Result<Attributes> attributes = co_await file_system_.get_attributes(node_.inode);
    if (!kernel_size || !attributes || *kernel_size <= attributes->size) {
      co_return;
    }
    // A store before the reply would make the kernel ignore it.
    const uint64_t min_size = std::exchange(node_.kernel_size.min, attributes->size);
    const Result<uint64_t> result = co_await channel_.refresh_kernel_size(node_.id);
    node_.kernel_size.include_size(min_size);
    if (!result) {
      co_return;
    }
  }
}

void KernelSize::restore_append_offsets(SizeBounds append_offsets) {
  set_append_offsets(append_offsets);
  channel_.invalidate_attributes(node_.id);
  add_possible_size(append_offsets.min);
  awaits_restored_update_ = true;
}

Task<> KernelSize::correct_restored_size() {
  const auto correct_size = [this]() -> Task<> {
    const Result<Attributes> attributes = co_await file_system_.get_attributes(node_.inode);
    if (attributes && attributes->size > append_offsets_.min) {
      co_await store_size(attributes->size, /*needs_update=*/true, get_time() + kKernelLockTimeout);
    }
    if (attributes && attributes->size < append_offsets_.max) {
      request_update();
    }
  };
  co_await tasks_.run(correct_size());
}

Task<> KernelSize::update_restored_size() {
  if (std::exchange(awaits_restored_update_, false)) {
    co_await tasks_.run(update_size_if_stale());
  }
}

void KernelSize::set_append_offsets(SizeBounds offsets) {
  append_offsets_ = offsets;
  connection_.record_append_offsets(node_.id, offsets);
}

void KernelSize::add_recent_size(uint64_t size) {
  append_offsets_.include_size(size);
  set_append_offsets(append_offsets_);
  if (recent_sizes_.size() < kMaxRecentSizeCount) {
    recent_sizes_.insert(size);
  } else {
    has_unrecorded_sizes_ = true;
  }
}

void KernelSize::add_possible_size(uint64_t size) {
  node_.kernel_size.include_size(size);
  max_added_size_ = std::max(max_added_size_, size);
  add_recent_size(size);
  // `size` may replace one of these before confirm_append_offset can find it in the kernel.
  for (const auto& [handle, opening_size] : opening_sizes_) {
    add_recent_size(opening_size);
  }
}

void KernelSize::reset_recent_sizes() {
  set_append_offsets(node_.kernel_size);
  recent_sizes_ = {node_.kernel_size.min};
  has_unrecorded_sizes_ = !node_.kernel_size.is_exact();
}

void KernelSize::limit_stored_size(uint64_t size) {
  if (size < node_.kernel_size.max) {
    stored_size_ = std::min(stored_size_, size);
    ++reply_count_;
  }
}

void KernelSize::record_unlocked_reply(uint64_t size) {
  if (!can_update()) {
    record_reply(size);
  } else if (node_.kernel_size != SizeBounds{size, size}) {
    channel_.invalidate_attributes(node_.id);
    add_possible_size(size);
    request_update();
  }
}

void KernelSize::record_reply(uint64_t size) {
  if (node_.kernel_size != SizeBounds{size, size}) {
    limit_stored_size(size);
    add_possible_size(size);
    request_update();
  }
}

void KernelSize::record_opening_size(uint64_t handle, uint64_t size) {
  opening_sizes_[handle] = size;
  if (node_.open_count == 1 && requested_update_count_ == 0) {
    node_.kernel_size = {size, size};
    reset_recent_sizes();
  } else {
    record_reply(size);
  }
}

void KernelSize::confirm_last_reply() {
  has_unconfirmed_reply_ = is_last_request_own_ = false;
  node_.permissions.confirm_setattr_reply();
  state_changed_.notify_all();
}

void KernelSize::begin_change(bool may_announce) {
  may_be_announcing_ = may_announce;
  is_changing_ = true;
  confirm_last_reply();
}

void KernelSize::record_write_request(pid_t thread_id) {
  last_writer_id_ = thread_id;
  ++write_request_count_;
  confirm_last_reply();
}

void KernelSize::begin_allocation() {
  is_allocating_ = true;
  begin_change(/*may_announce=*/false);
}

void KernelSize::record_announcing_change() {
  if (std::exchange(is_allocating_, false)) {
    may_be_announcing_ = true;
    state_changed_.notify_all();
  }
}

void KernelSize::begin_own_request() {
  ++own_request_count_;
  is_reading_inode_ = true;
  confirm_last_reply();
  is_last_request_own_ = true;
}

void KernelSize::end_change() {
  is_changing_ = may_be_announcing_ = is_allocating_ = is_reading_inode_ = false;
  state_changed_.notify_all();
}

void KernelSize::end_write(uint64_t handle, uint64_t offset, const Result<WriteResult>& result) {
  end_change();
  if (!result) {
    request_update();
    return;
  }
  const uint64_t end_offset = offset + result->byte_count;
  // The next request of a split append has end_offset, whatever the kernel's size is by then.
  if (result->end_offset != end_offset) {
    record_reply(end_offset);
  }
  opening_sizes_.erase(handle);
  record_extension(end_offset);
}

void KernelSize::record_extension(uint64_t min_size) {
  SizeBounds& bounds = node_.kernel_size;
  bounds.raise_to(min_size);
  if (bounds.is_exact()) {
    reset_recent_sizes();
  } else {
    recent_sizes_.erase(recent_sizes_.begin(), recent_sizes_.lower_bound(bounds.min));
    // After a restart, append_offsets_ can have the higher minimum.
    add_recent_size(std::max(bounds.min, append_offsets_.min));
  }
}

void KernelSize::end_attribute_change(std::optional<uint64_t> size, bool is_size_in_reply) {
  end_change();
  has_unconfirmed_reply_ = is_size_in_reply;
  if (size) {
    limit_stored_size(*size);
    node_.kernel_size = {*size, *size};
    reset_recent_sizes();
  }
}

void KernelSize::end_allocation(std::optional<uint64_t> min_size) {
  end_change();
  if (min_size) {
    record_extension(*min_size);
  } else {
    request_update();
  }
}

void KernelSize::end_seek(uint64_t size) {
  has_unconfirmed_reply_ = size < node_.kernel_size.max;
  record_reply(size);
}

bool KernelSize::is_recent_size(uint64_t size) const {
  return has_unrecorded_sizes_ ? append_offsets_.contains(size) : recent_sizes_.contains(size);
}

bool KernelSize::may_be_append_offset(uint64_t offset) const {
  return is_recent_size(offset) || std::ranges::any_of(opening_sizes_, [&](const auto& entry) {
           return entry.second == offset;
         });
}

Task<bool> KernelSize::confirm_append_offset(uint64_t offset) {
  if (!may_be_append_offset(offset)) {
    co_return false;
  }
  if (!is_recent_size(offset)) {
    const Result<uint64_t> size = co_await read_kernel_size(get_time() + kKernelLockTimeout);
    if (size.value_or(offset) == offset) {
      record_reply(offset);
    }
  }
  co_return is_recent_size(offset);
}

bool KernelSize::may_be_rollback(const AttributeChanges& changes) const {
  return changes.size && changes.file.handle != 0 && may_be_append_offset(*changes.size);
}

Task<Result<bool>> KernelSize::is_rollback(pid_t thread_id, uint64_t size) {
  if (const SystemCall call = co_await inspect_system_call(thread_id); call.number) {
    co_return *call.number != SYS_ftruncate;
  }
  if (!co_await confirm_append_offset(size) || !node_.kernel_size.contains(size)) {
    co_return false;
  }
  // The kernel ignores the error of a rollback.
  request_update();
  co_return make_error(can_update() ? EINTR : EIO);
}

}  // namespace tandemfs
