#include "fuse/kernel_size.h"

#include <boost/scope_exit.hpp>

#include "base/counter.h"

namespace tandemfs {
namespace {

// Ends a cycle through the kernel's locks: i_rwsem or a page can be held by a call that waits for
// the node whose change is being announced.
constexpr Duration kKernelLockTimeout = std::chrono::seconds(1);
constexpr Duration kMaxFillDelay = 4 * kKernelLockTimeout;
// The kernel sets its size before it waits for pages, so a slow update may already have taken
// effect.
constexpr Duration kSizePollInterval = std::chrono::milliseconds(10);
constexpr size_t kMaxRecentSizeCount = 64;

Counter update_timeout_count("fuse.size_update_timeouts");

}  // namespace

KernelSize::KernelSize(FileSystem& file_system, Notifier& notifier, SizeChannel& channel,
                       const KernelNode& node)
    : file_system_(file_system),
      notifier_(notifier),
      channel_(channel),
      node_(node),
      subscriber_(
          file_system.create_size_subscriber(node.inode, *this, node.get_kernel_inode_id())) {
  reset_recent_sizes();
}

Task<> KernelSize::update_size() {
  const Instant deadline = get_time() + kKernelLockTimeout;
  co_await wait_for_outdated_stores(deadline);
  const uint64_t update_count = request_update();
  while (finished_update_count_ < update_count && !may_be_announcing_) {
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
      co_await raise_size(attributes->size);
    }
  }
}

bool KernelSize::has_pending_store_above(uint64_t size) const {
  return pending_store_sizes_.upper_bound(size) != pending_store_sizes_.end();
}

// A store of the size before a truncation would undo the update.
Task<> KernelSize::wait_for_outdated_stores(Instant deadline) {
  while (!pending_store_sizes_.empty() && !may_be_announcing_ && get_time() < deadline) {
    const Result<Attributes> attributes = co_await file_system_.get_attributes(node_.inode);
    if (!attributes || !has_pending_store_above(attributes->size)) {
      co_return;
    }
    co_await state_changed_.wait_for(kSizePollInterval);
  }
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
  const Result<Attributes> attributes = co_await file_system_.get_attributes(node_.inode);
  if (attributes && node_.kernel_size != SizeBounds{attributes->size, attributes->size}) {
    co_await update_size();
  }
}

Task<> KernelSize::wait_for_write_call() {
  const uint64_t own_request_count = own_request_count_;
  const uint64_t update_count = request_update();
  bool has_timed_out = false;
  while (is_changing_ || (own_request_count_ == own_request_count &&
                          finished_update_count_ < update_count && !has_timed_out)) {
    has_timed_out = !co_await state_changed_.wait_for(kKernelLockTimeout);
  }
}

Task<> KernelSize::update_permissions() { co_await tasks_.run(wait_for_permissions()); }

Task<> KernelSize::wait_for_permissions() {
  const uint64_t update_count = request_update();
  bool has_timed_out = false;
  while (has_stale_permissions_ && finished_update_count_ < update_count &&
         (is_changing_ || !has_timed_out)) {
    has_timed_out = !co_await state_changed_.wait_for(kKernelLockTimeout);
  }
  // A read-only mount refuses the update, but has no write that makes the kernel ignore a reply.
  has_stale_permissions_ &= has_local_change_ || !has_update_failed_;
  has_permission_update_failed_ = has_stale_permissions_ && (has_timed_out || has_update_failed_);
}

Task<> KernelSize::raise_size(uint64_t size) {
  co_await tasks_.run(store_size(size, /*needs_update=*/true));
}

Task<std::optional<Result<Attributes>>> KernelSize::prepare_attribute_change_reply() {
  co_return co_await tasks_.run(store_current_size());
}

Task<> KernelSize::prepare_allocation_reply(uint64_t min_size) {
  return store_size(min_size, /*needs_update=*/false);
}

Task<Result<Attributes>> KernelSize::store_current_size() {
  const Instant deadline = get_time() + kKernelLockTimeout;
  while (true) {
    max_added_size_ = 0;
    const Attributes attributes = CO_TRY(co_await file_system_.get_attributes(node_.inode));
    // A store can wait for a short fill, which waits for an update but not for a change.
    while (is_changing_ && !may_be_announcing_ && has_pending_store_above(attributes.size) &&
           get_time() < deadline) {
      co_await state_changed_.wait_for(kSizePollInterval);
    }
    co_await store_size(attributes.size, /*needs_update=*/false);
    if (max_added_size_ <= attributes.size) {
      co_return attributes;
    }
  }
}

Task<> KernelSize::store_size(uint64_t size, bool needs_update) {
  if (size <= node_.kernel_size.min) {
    co_return;
  }
  add_possible_size(size);
  pending_store_sizes_.insert(size);
  const auto store = std::make_shared<PendingStore>();
  store->needs_update = needs_update;
  tasks_.spawn(run_store(size, store));
  const Instant deadline = get_time() + kKernelLockTimeout;
  while (!co_await store->is_complete.wait(get_time() + kSizePollInterval) &&
         get_time() < deadline && (co_await read_kernel_size(deadline)).value_or(0) < size) {
  }
  store->needs_update = true;
}

// A store takes no i_rwsem, so it may overtake a truncation. The update corrects that.
Task<> KernelSize::run_store(uint64_t size, std::shared_ptr<PendingStore> store) {
  while (has_unconfirmed_reply_) {
    request_update();
    co_await state_changed_.wait();
  }
  co_await notifier_.extend_size(node_.id, size);
  pending_store_sizes_.erase(pending_store_sizes_.find(size));
  if (store->needs_update) {
    request_update();
  }
  store->is_complete.set();
  state_changed_.notify_all();
}

// The update sets the size and then waits for the fill's pages, so its end cannot be awaited.
Task<> KernelSize::prepare_short_fill(uint64_t end_offset) {
  const uint64_t update_count =
      node_.kernel_size.max > end_offset ? request_update() : requested_update_count_;
  const Instant deadline = get_time() + kKernelLockTimeout;
  while (finished_update_count_ < update_count && !is_changing_ &&
         (co_await read_kernel_size(deadline)).value_or(0) > end_offset) {
    last_fill_wait_time_ = get_time();
    // The update may be waiting for its own turn in read_kernel_size.
    co_await sleep_for(Duration::zero());
  }
  record_reply(std::min(end_offset, node_.kernel_size.max));
}

Task<Result<uint64_t>> KernelSize::read_kernel_size(Instant deadline) {
  while (std::exchange(is_reading_size_, true)) {
    co_await state_changed_.wait();
  }
  BOOST_SCOPE_EXIT_ALL(&) {
    is_reading_size_ = false;
    state_changed_.notify_all();
  };
  co_return co_await channel_.read_kernel_size(node_.id, deadline);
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
    has_update_failed_ = !co_await channel_.request_attributes(node_.id);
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

void KernelSize::add_recent_size(uint64_t size) {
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
  recent_sizes_ = {node_.kernel_size.min};
  has_unrecorded_sizes_ = !node_.kernel_size.is_exact();
}

void KernelSize::record_reply(uint64_t size) {
  if (node_.kernel_size != SizeBounds{size, size}) {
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

void KernelSize::begin_change(bool may_change_size) {
  may_be_announcing_ = may_change_size;
  is_changing_ = true;
  has_local_change_ = true;
  has_unconfirmed_reply_ = false;
  state_changed_.notify_all();
}

void KernelSize::begin_own_request() {
  ++own_request_count_;
  has_unconfirmed_reply_ = false;
  state_changed_.notify_all();
}

void KernelSize::end_change() {
  is_changing_ = may_be_announcing_ = false;
  failed_write_handle_ = 0;
  state_changed_.notify_all();
}

void KernelSize::end_write(uint64_t handle, uint64_t offset, const Result<WriteResult>& result) {
  end_change();
  if (!result) {
    failed_write_handle_ = handle;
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
    add_recent_size(bounds.min);
  }
}

void KernelSize::end_attribute_change(std::optional<uint64_t> size, bool is_size_in_reply) {
  end_change();
  has_unconfirmed_reply_ = is_size_in_reply;
  if (size && !pending_store_sizes_.empty()) {
    add_possible_size(*size);
  } else if (size) {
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

bool KernelSize::may_be_append_offset(uint64_t offset) const {
  return has_unrecorded_sizes_ || recent_sizes_.contains(offset) ||
         std::ranges::any_of(opening_sizes_,
                             [&](const auto& entry) { return entry.second == offset; });
}

Task<bool> KernelSize::confirm_append_offset(uint64_t offset) {
  if (!may_be_append_offset(offset)) {
    co_return false;
  }
  const auto is_recent = [&] { return has_unrecorded_sizes_ || recent_sizes_.contains(offset); };
  if (!is_recent()) {
    const Result<uint64_t> size = co_await read_kernel_size(get_time() + kKernelLockTimeout);
    if (size.value_or(offset) == offset) {
      record_reply(offset);
    }
  }
  co_return is_recent();
}

bool KernelSize::may_be_rollback(uint64_t handle, uint64_t size) const {
  return handle != 0 && handle == failed_write_handle_ && node_.kernel_size.contains(size);
}

}  // namespace tandemfs
