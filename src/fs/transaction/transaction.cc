// The locks and pages of a transaction, and its restarts.

#include "fs/transaction/transaction.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/counter.h"
#include "base/planted_bug.h"
#include "format/directory_page.h"
#include "format/inode_pages.h"
#include "fs/buffer/block_io.h"
#include "journal/batch_io.h"

namespace tandemfs {
namespace {

Counter restart_count("fs.transaction_restarts");
Counter corrupt_page_count("fs.corrupt_pages");
Counter retry_count("fs.retries_from_lock_queue");
Counter coalesced_rename_count("fs.absorbed_renames");
Counter abandoned_wait_count("fs.abandoned_absorption_waits");
Counter page_read_count("fs.page_reads");

// Limit on the pages cached under one lock besides its value block.
constexpr size_t kMaxCachedPageCount = 32;
constexpr size_t kMaxConcurrentReadCount = 64;
// A rename changes three pages, and a creation in a small directory as well.
constexpr size_t kMaxSpareImageCount = 4;

constexpr std::string_view kCorruptionMessage = "corrupt metadata page";

bool is_directory_page(ResourceId resource) {
  const ResourceClass resource_class = get_resource_class(resource);
  return resource_class == ResourceClass::kRoot || resource_class == ResourceClass::kIndex ||
         resource_class == ResourceClass::kBucket;
}

// A stale hint or inode number can lead to a block that has another use by now. Its page then
// changes without `resource`, so neither that lock's cache nor its server may keep the image.
bool is_under_other_lock(ResourceId resource, ByteSpan image) {
  if (is_bug_planted(PlantedBug::kUseStaleDeltaBase)) {
    return false;
  }
  const ResourceClass resource_class = get_resource_class(resource);
  ByteReader body(image.subspan(sizeof(PageHeader)));
  switch (get_page_header(image).type) {
    case PageType::kDirectory: {
      const DirectoryRole role =
          body.read_struct<DirectoryFields>().value_or(DirectoryFields()).role;
      return resource_class != (role == DirectoryRole::kRoot    ? ResourceClass::kRoot
                                : role == DirectoryRole::kIndex ? ResourceClass::kIndex
                                                                : ResourceClass::kBucket);
    }
    case PageType::kInode: {
      const uint32_t mode = body.read_struct<InodeFields>().value_or(InodeFields()).mode;
      return resource_class != (S_ISDIR(mode) ? ResourceClass::kDirectory : ResourceClass::kFile);
    }
    case PageType::kExtentNode:
    case PageType::kXattr:
    case PageType::kOrphanOverflow:
      return true;
    default:
      return false;
  }
}

Task<> close_when_contended(const LockGuard& guard, TaskScope& scope) {
  co_await guard.wait_until_contended();
  scope.close();
}

}  // namespace

tl::unexpected<Error> report_corrupt_page(uint64_t address) {
  std::string message = fmt::format("{0} at offset {1} ({1:#x})", kCorruptionMessage, address);
  spdlog::error("{}; run tandemfs fsck", message);
  corrupt_page_count.add();
  return make_error(EIO, std::move(message));
}

bool is_corruption(const Error& error) { return error.message.starts_with(kCorruptionMessage); }

Transaction::Transaction(TransactionContext& session, SlotAllocator* slot_allocator)
    : session_(session),
      slot_allocator_(slot_allocator != nullptr ? slot_allocator : session.slot_allocator.get()) {}

Transaction::~Transaction() {
  if (!claims_.empty()) {
    discard_changes();
    slot_allocator_->release_claims(claims_);
  }
}

tl::unexpected<Error> Transaction::restart_after(std::function<Task<Status>()> precondition) {
  // The precondition may need space itself, and claims occupy the reservation page.
  precondition_ = [this, precondition = std::move(precondition)] {
    slot_allocator_->release_claims(claims_);
    return precondition();
  };
  return make_error(kRestart);
}

tl::unexpected<Error> Transaction::restart_with_lock(ResourceId resource) {
  precondition_ = [=, this] {
    std::ignore = acquire_lock(resource, LockMode::kExclusive);
    return Task<Status>();
  };
  return make_error(kRestart);
}

tl::unexpected<Error> Transaction::restart_holding_locks(Task<Status> task) {
  task_ = std::move(task);
  return make_error(kRestart);
}

Transaction::HeldLock* Transaction::find_lock(ResourceId resource) {
  for (HeldLock& held : locks_) {
    if (held.resource == resource) {
      return &held;
    }
  }
  return nullptr;
}

const LockGuard& Transaction::get_guard(ResourceId resource) {
  const HeldLock* held = find_lock(resource);
  CHECK(held != nullptr && held->guard);
  return held->guard;
}

void Transaction::expect_update(ResourceId resource) const {
  session_.locks->prefetch_for_update(resource);
}

Status Transaction::acquire_lock(ResourceId resource, LockMode mode) {
  HeldLock* held = nullptr;
  return try_lock(resource, mode, held);
}

[[gnu::always_inline]] inline Status Transaction::try_lock(ResourceId resource, LockMode mode,
                                                           HeldLock*& held) {
  held = find_lock(resource);
  if (held != nullptr) {
    if (held->mode != mode && held->mode != LockMode::kExclusive) {
      CHECK(mode == LockMode::kExclusive);
      held->mode = mode;
      has_missing_lock_ |= !held->guard || !held->guard.try_upgrade();
    }
    return held->is_held() ? Status() : make_error(kRestart);
  }
  const bool is_coalescable =
      coalescable_name != nullptr && get_resource_class(resource) == ResourceClass::kBucket;
  if (is_coalescable && resource == coalesced_bucket_) {
    return make_error(kCoalesced);
  }
  if (LockGuard guard = session_.locks->try_acquire(resource, mode)) {
    held = &locks_.emplace_back();
    held->resource = resource;
    held->mode = mode;
    held->guard = std::move(guard);
    return {};
  }
  if (is_coalescable && !has_missing_lock_) {
    coalescable_request_ = {resource, coalescable_name->prepare_wait(*session_.locks, resource)};
    return make_error(kRestart);
  }
  return add_missing_lock(resource, mode);
}

tl::unexpected<Error> Transaction::add_missing_lock(ResourceId resource, LockMode mode) {
  locks_.push_back({resource, mode});
  has_missing_lock_ = true;
  return make_error(kRestart);
}

void Transaction::release_locks() {
  locks_.clear();
  has_missing_lock_ = false;
  clear_locked_state();
}

void Transaction::clear_locked_state() {
  if (!pinned_pages_.empty()) {
    pinned_pages_.clear();
  }
  states_.clear();
  coalesced_bucket_ = 0;
}

Task<Status> Transaction::wait_unless_coalesced(CoalescableRequest request) {
  TaskScope wait_scope;
  TaskScope watchers;
  for (const HeldLock& held : locks_) {
    if (held.resource > request.bucket) {
      watchers.spawn(close_when_contended(held.guard, wait_scope));
    }
  }
  std::optional<LockGuard> guard = co_await wait_scope.run(
      session_.locks->acquire_unless_overwritten(request.bucket, request.key));
  watchers.close();
  if (!guard) {
    abandoned_wait_count.add();
    add_missing_lock(request.bucket, LockMode::kExclusive);
  } else if (*guard) {
    adopt_guard(request.bucket, std::move(*guard));
  } else {
    coalesced_rename_count.add();
    coalesced_bucket_ = request.bucket;
  }
  co_return {};
}

bool Transaction::is_retryable(const HeldLock& held) const {
  return held.mode == LockMode::kExclusive &&
         std::ranges::count(retryable_resources_, held.resource) != 0;
}

// The lower locks stay held. A rename onto a contended name would otherwise lose its turn at the
// bucket whenever the replaced inode is out of order.
std::span<Transaction::HeldLock> Transaction::begin_lock_waits() {
  if (!std::exchange(has_missing_lock_, false)) {
    return {};
  }
  std::ranges::sort(locks_, {}, &HeldLock::resource);
  const std::span<HeldLock> awaited(std::ranges::find_if_not(locks_, &HeldLock::is_held),
                                    locks_.end());
  bool has_released_lock = false;
  for (HeldLock& held : awaited) {
    if (!held.guard && &held != &awaited.front() && !is_retryable(held)) {
      session_.locks->prefetch(held.resource, held.mode);
    }
    has_released_lock |= static_cast<bool>(std::exchange(held.guard, {}));
  }
  if (has_released_lock) {
    restart_count.add();
    clear_locked_state();
  }
  return awaited;
}

LockRequest Transaction::request_lock(const HeldLock& held) {
  return session_.locks->request_lock(held.resource, held.mode,
                                      is_retryable(held) ? kRetryKey : std::string_view());
}

bool Transaction::accept_guard(HeldLock& held, LockGuard guard) {
  has_waited_below_root |= get_resource_class(held.resource) > ResourceClass::kRoot;
  if (guard) {
    held.guard = std::move(guard);
    return true;
  }
  retry_count.add();
  session_.handle_lock_retry(held.resource);
  release_locks();
  return false;
}

void Transaction::cache_image(ResourceId resource_id, uint64_t address, SharedBytes image) {
  const HeldLock* held = find_lock(resource_id);
  if (held == nullptr) {
    return;  // A slot allocator page; the SlotAllocator is its cache.
  }
  LockCache& cache = held->guard.get_cache();
  if (address == get_resource_address(resource_id)) {
    cache.value = std::move(image);
    return;
  }
  if (cache.pages.size() >= kMaxCachedPageCount) {
    cache.pages.clear();  // The journal still has the dirty ones.
  }
  cache.pages[address] = std::move(image);
}

void Transaction::depend_on_pages(ResourceId resource_id, const LockCache& cache) {
  if (!sole_name_ || !is_directory_page(resource_id)) {
    depend_on_record(cache.visible_sequence);
  } else if (!is_bug_planted(PlantedBug::kShowUndurableName)) {
    depend_on_record(session_.hidden_name_changes.get_sequence(*sole_name_));
  }
}

Result<ByteSpan> Transaction::read_locked_image(ResourceId resource, LockMode mode,
                                                uint64_t page_bytes) {
  HeldLock* held = nullptr;
  TRY(try_lock(resource, mode, held));
  const uint64_t address = get_resource_address(resource);
  const LockCache& cache = held->guard.get_cache();
  if (!cache.value || std::ranges::find(pages_, address, &BufferedPage::address) != pages_.end()) {
    return read_image(resource, address, page_bytes);
  }
  depend_on_pages(resource, cache);
  return record_version(*cache.value);
}

Result<ByteSpan> Transaction::read_image(ResourceId resource_id, uint64_t address,
                                         uint64_t page_bytes) {
  if (const auto buffered = std::ranges::find(pages_, address, &BufferedPage::address);
      buffered != pages_.end()) {
    return buffered->image;
  }
  const LockCache& cache = get_guard(resource_id).get_cache();
  depend_on_pages(resource_id, cache);
  if (address == get_resource_address(resource_id)) {
    if (cache.value) {
      return record_version(*cache.value);
    }
  } else if (const auto cached = cache.pages.find(address); cached != cache.pages.end()) {
    return record_version(*cached->second);
  }
  if (const auto pinned = pinned_pages_.find({resource_id, address});
      pinned != pinned_pages_.end()) {
    return pinned->second ? record_version(*pinned->second) : ByteSpan();
  }
  if (SharedBytes dirty = session_.journal->find_dirty(resource_id, address)) {
    return record_version(*(pinned_pages_[{resource_id, address}] = std::move(dirty)));
  }
  if (address % kSectorBytes != 0 || address > session_.device->get_size() - page_bytes) {
    return ByteSpan();
  }
  page_requests_.push_back({resource_id, address, page_bytes});
  return make_error(kRestart);
}

Task<Status> Transaction::read_requested_pages() {
  return page_requests_.size() == 1
             ? read_from_disk(page_requests_.front())
             : run_concurrently(
                   page_requests_.size(), kMaxConcurrentReadCount,
                   [this](size_t index) { return read_from_disk(page_requests_[index]); });
}

Task<Status> Transaction::read_from_disk(PageRequest request) {
  const auto [resource_id, address, page_bytes] = request;
  page_read_count.add();
  has_waited_below_root |= get_resource_class(resource_id) > ResourceClass::kRoot;
  const Bytes page = CO_TRY(co_await read_blocks(session_, address, page_bytes));
  SharedBytes image;
  if (const auto extracted = extract_image(page, address, session_.superblock.volume_id)) {
    image = share_bytes({extracted->begin(), extracted->end()});
  }
  const bool is_value = address == get_resource_address(resource_id);
  const bool is_cacheable = image && !(is_value && is_under_other_lock(resource_id, *image));
  if (is_cacheable) {
    cache_image(resource_id, address, image);
  }
  if (!is_cacheable || !is_value) {
    pinned_pages_[{resource_id, address}] = std::move(image);
  }
  co_return {};
}

ByteSpan Transaction::record_version(ByteSpan image) {
  session_.highest_version = std::max(session_.highest_version, get_page_header(image).version);
  return image;
}

Bytes Transaction::take_image_buffer() {
  if (spare_images_.empty()) {
    return {};
  }
  Bytes image = std::move(spare_images_.back());
  spare_images_.pop_back();
  image.clear();
  return image;
}

void Transaction::write_image(ResourceId resource_id, uint64_t address, Bytes image) {
  CHECK(get_guard(resource_id).get_mode() == LockMode::kExclusive);
  const auto buffered = std::ranges::find(pages_, address, &BufferedPage::address);
  if (buffered == pages_.end()) {
    const bool is_new = std::ranges::any_of(claims_, [address](const Claim& claim) {
      return address >= claim.run.address && address < claim.run.get_end();
    });
    pages_.push_back({resource_id, address, std::move(image), is_new});
  } else {
    buffered->image = std::move(image);
  }
}

void Transaction::discard_changes() {
  for (BufferedPage& page : pages_) {
    if (spare_images_.size() < kMaxSpareImageCount) {
      spare_images_.push_back(std::move(page.image));
    }
  }
  pages_.clear();
  data_.clear();
  if (!slot_allocator_changes.empty()) {
    slot_allocator_changes = {};
  }
  for (Claim& claim : claims_) {
    claim.used_unit_count = 0;
  }
  commit_conditions_.clear();
  preparations_.clear();
  commit_actions_.clear();
  referenced_inode_.reset();
  changed_names_.clear();
  is_durability_required_ = false;
  has_journal_capacity_ = false;
}

Task<Status> Transaction::begin_restart() {
  discard_changes();
  if (precondition_) {
    // The precondition may change which pages the body needs, so the lock set starts afresh.
    restart_count.add();
    task_ = {};
    release_locks();
    return precondition_();
  }
  if (has_missing_lock_) {
    return {};
  }
  if (coalescable_request_) {
    return wait_unless_coalesced(std::move(*coalescable_request_));
  }
  return page_requests_.empty() ? std::move(task_) : read_requested_pages();
}

void Transaction::end_restart() {
  precondition_ = nullptr;
  task_ = {};
  coalescable_request_.reset();
  page_requests_.clear();
  retryable_resources_.clear();
}

[[gnu::flatten]] void Transaction::reset() {
  end_restart();
  release_locks();
  discard_changes();
  if (!claims_.empty()) {
    slot_allocator_->release_claims(claims_);
  }
  static_cast<TransactionAnnotations&>(*this) = {};
  reported_caller_ = nullptr;
  has_short_claim_ = {};
  sole_name_.reset();
  dependency_ = 0;
}

}  // namespace tandemfs
