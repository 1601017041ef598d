#include "fs/transaction/transaction.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/counter.h"
#include "base/planted_bug.h"
#include "base/small_vector.h"
#include "fs/buffer/block_io.h"
#include "journal/batch_io.h"

namespace tandemfs {
namespace {

Counter failed_condition_count("fs.failed_commit_conditions");
Counter restart_count("fs.transaction_restarts");
Counter retry_count("fs.retries_from_lock_queue");
Counter absorbed_rename_count("fs.absorbed_renames");
Counter abandoned_wait_count("fs.abandoned_absorption_waits");
Counter commit_count("fs.transaction_commits");
Counter page_read_count("fs.page_reads");
Counter claim_wait_count("fs.waits_for_reservation");
Counter free_queue_wait_count("fs.waits_for_free_queue");
Counter orphan_table_wait_count("fs.waits_for_orphan_table");

// Limit on the pages cached under one lock besides its value block.
constexpr size_t kMaxCachedPageCount = 32;
constexpr size_t kMaxConcurrentReadCount = 64;
// A rename changes three pages, and a creation in a small directory as well.
constexpr size_t kMaxSpareImageCount = 4;

// The entries of an orphan table that cannot grow which open files may not take. The removal of
// closed files can then still free space.
constexpr size_t kClosedOrphanEntryCount = 16;

constexpr std::string_view kCorruptionMessage = "corrupt metadata page";

bool is_directory_page(ResourceId resource) {
  const ResourceClass resource_class = get_resource_class(resource);
  return resource_class == ResourceClass::kRoot || resource_class == ResourceClass::kIndex ||
         resource_class == ResourceClass::kBucket;
}

Task<Status> wait_for_free_queue(Ledger& ledger, size_t run_count) {
  free_queue_wait_count.add();
  while (!ledger.has_free_queue_capacity(run_count)) {
    ledger.free_queue_changed.notify_all();
    co_await ledger.free_queue_waiters.wait();
    if (ledger.unreturned_run_count + run_count > FreeQueuePage::kCapacity) {
      co_return make_error(EIO);
    }
  }
  co_return {};
}

bool has_unreserved_orphan_entry(const Ledger& ledger) {
  return ledger.get_orphan_count() + kClosedOrphanEntryCount < ledger.orphans.get_capacity();
}

// `guard` is of the inode's lock, or empty.
bool can_add_orphan(const TransactionContext& session, const Ledger& ledger, const Orphan& orphan,
                    const LockGuard& guard) {
  if (orphan.is_truncation != 0 || has_unreserved_orphan_entry(ledger)) {
    return ledger.has_orphan_capacity(orphan.is_truncation != 0);
  }
  return ledger.has_orphan_capacity(/*is_truncation=*/false) && guard &&
         !guard.may_have_subscribers() &&
         !session.has_size_subscriber(get_inode_resource(get_inode_id(orphan)));
}

// The table stays full only if all its inodes are open. The timeout outlasts a recovery.
Task<Status> wait_for_orphan_table(TransactionContext& session, Ledger& ledger, Orphan orphan) {
  orphan_table_wait_count.add();
  const InodeId inode = get_inode_id(orphan);
  const Duration timeout = 10 * session.node.options.cluster.lease;
  co_await session.query_size_subscribers(inode);
  while (!can_add_orphan(
      session, ledger, orphan,
      session.locks->try_acquire(get_inode_resource(inode), LockMode::kExclusive))) {
    if (!co_await ledger.orphan_removed.wait_for(timeout)) {
      spdlog::error("cannot unlink: all {} entries of the orphan table are referenced inodes",
                    ledger.get_orphan_count());
      co_return make_error(ENOSPC);
    }
  }
  co_return {};
}

Task<Status> report_success(Task<> task) {
  co_await task;
  co_return {};
}

Task<> close_when_contended(const LockGuard& guard, TaskScope& scope) {
  co_await guard.wait_until_contended();
  scope.close();
}

}  // namespace

tl::unexpected<Error> report_corrupt_page(uint64_t address) {
  std::string message = fmt::format("{0} at offset {1} ({1:#x})", kCorruptionMessage, address);
  spdlog::error("{}; run tandemfs fsck", message);
  return make_error(EIO, std::move(message));
}

bool is_corruption(const Error& error) { return error.message.starts_with(kCorruptionMessage); }

Transaction::Transaction(TransactionContext& session, Ledger* ledger)
    : session_(session), ledger_(ledger != nullptr ? ledger : session.ledger.get()) {}

Transaction::~Transaction() {
  if (!claims_.empty()) {
    discard_changes();
    ledger_->release_claims(claims_);
  }
}

tl::unexpected<Error> Transaction::restart_after(std::function<Task<Status>()> precondition) {
  // The precondition may need space itself, and claims occupy the reservation page.
  precondition_ = [this, precondition = std::move(precondition)] {
    ledger_->release_claims(claims_);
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

void Transaction::run_before_commit(Task<> task) {
  run_before_commit(report_success(std::move(task)));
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
  const bool is_absorbable =
      absorbable_name != nullptr && get_resource_class(resource) == ResourceClass::kBucket;
  if (is_absorbable && resource == absorbed_bucket_) {
    return make_error(kAbsorbed);
  }
  if (LockGuard guard = session_.locks->try_acquire(resource, mode)) {
    held = &locks_.emplace_back();
    held->resource = resource;
    held->mode = mode;
    held->guard = std::move(guard);
    return {};
  }
  if (is_absorbable && !has_missing_lock_) {
    absorbable_request_ = {resource, absorbable_name->prepare_wait(*session_.locks, resource)};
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
  absorbed_bucket_ = 0;
}

Task<Status> Transaction::wait_unless_absorbed(AbsorbableRequest request) {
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
    absorbed_rename_count.add();
    absorbed_bucket_ = request.bucket;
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
  if (guard) {
    held.guard = std::move(guard);
    return true;
  }
  retry_count.add();
  session_.handle_lock_retry(held.resource);
  release_locks();
  return false;
}

void Transaction::cache_image(ResourceId owner, uint64_t address, SharedBytes image) {
  const HeldLock* held = find_lock(owner);
  if (held == nullptr) {
    return;  // A ledger page; the Ledger is its cache.
  }
  LockCache& cache = held->guard.get_cache();
  if (address == get_resource_address(owner)) {
    cache.value = std::move(image);
    return;
  }
  if (cache.pages.size() >= kMaxCachedPageCount) {
    cache.pages.clear();  // The journal still has the dirty ones.
  }
  cache.pages[address] = std::move(image);
}

void Transaction::depend_on_pages(ResourceId owner, const LockCache& cache) {
  if (!sole_name_ || !is_directory_page(owner)) {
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

Result<ByteSpan> Transaction::read_image(ResourceId owner, uint64_t address, uint64_t page_bytes) {
  if (const auto buffered = std::ranges::find(pages_, address, &BufferedPage::address);
      buffered != pages_.end()) {
    return buffered->image;
  }
  const LockCache& cache = get_guard(owner).get_cache();
  depend_on_pages(owner, cache);
  if (address == get_resource_address(owner)) {
    if (cache.value) {
      return record_version(*cache.value);
    }
  } else if (const auto cached = cache.pages.find(address); cached != cache.pages.end()) {
    return record_version(*cached->second);
  }
  if (const auto pinned = pinned_pages_.find({owner, address}); pinned != pinned_pages_.end()) {
    return pinned->second ? record_version(*pinned->second) : ByteSpan();
  }
  if (SharedBytes dirty = session_.journal->find_dirty(owner, address)) {
    return record_version(*(pinned_pages_[{owner, address}] = std::move(dirty)));
  }
  if (address % kSectorBytes != 0 || address > session_.device->get_size() - page_bytes) {
    return ByteSpan();
  }
  page_requests_.push_back({owner, address, page_bytes});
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
  const auto [owner, address, page_bytes] = request;
  page_read_count.add();
  const Bytes page = CO_TRY(co_await read_blocks(session_, address, page_bytes));
  SharedBytes image;
  if (const auto extracted = extract_image(page, address, session_.superblock.volume_id)) {
    image = share_bytes({extracted->begin(), extracted->end()});
    cache_image(owner, address, image);
  }
  if (!image || address != get_resource_address(owner)) {
    pinned_pages_[{owner, address}] = std::move(image);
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

void Transaction::write_image(ResourceId owner, uint64_t address, Bytes image) {
  CHECK(get_guard(owner).get_mode() == LockMode::kExclusive);
  const auto buffered = std::ranges::find(pages_, address, &BufferedPage::address);
  if (buffered == pages_.end()) {
    pages_.push_back({owner, address, std::move(image)});
  } else {
    buffered->image = std::move(image);
  }
}

void Transaction::free_page(ResourceId owner, uint64_t address, ChunkKind kind) {
  const PageType type = kind == ChunkKind::kInodes ? PageType::kFreedInode : PageType::kFreedPage;
  write_image(owner, address, encode_empty_page(type));
  free_run({address, 1, kind});
}

void Transaction::free_available_units(ChunkKind kind) {
  const std::vector<Run>& runs = ledger_->get_available_runs(kind);
  while (!runs.empty() && claims_.size() < Ledger::kMaxFreedRunCount) {
    ledger_->claim_units(kind, runs.front().unit_count, claims_);
  }
  for (Claim& claim : claims_) {
    claim.used_unit_count = claim.run.unit_count;
    free_run(claim.run);
  }
}

uint64_t Transaction::count_unused_units(ChunkKind kind) const {
  uint64_t unit_count = 0;
  for (const Claim& claim : claims_) {
    unit_count += claim.run.kind == kind ? claim.run.unit_count - claim.used_unit_count : 0;
  }
  return unit_count;
}

Result<uint64_t> Transaction::claim_units(ChunkKind kind, uint64_t unit_count) {
  const uint64_t unused_count = count_unused_units(kind);
  if (unused_count >= unit_count) {
    return unit_count;
  }
  const uint64_t missing_count = unit_count - unused_count;
  if (ledger_->get_available_unit_count(kind) >= missing_count) {
    ledger_->claim_units(kind, missing_count, claims_);
    return unit_count;
  }
  if (unused_count > 0 && has_short_claim_[kind]) {
    return unused_count;
  }
  precondition_ = [=, this] { return wait_for_claim(kind, missing_count); };
  return make_error(kRestart);
}

Task<Status> Transaction::wait_for_claim(ChunkKind kind, uint64_t unit_count) {
  claim_wait_count.add();
  const uint64_t expected_count = count_unused_units(kind) + unit_count;
  ClaimRequest request{
      .kind = kind, .unit_count = unit_count, .claims = &claims_, .start_time = get_time()};
  ledger_->claim_requests.push_back(request);
  ledger_->reservation_changed.notify_all();
  co_await request.completed.wait();
  // A write may have claimed all free blocks as data before it needs an extent node. Its next run
  // is shorter.
  if (kind == ChunkKind::kPages && !request.status && request.status.error().code == ENOSPC &&
      count_unused_units(ChunkKind::kData) > 1) {
    const auto is_data = [](const Claim& claim) { return claim.run.kind == ChunkKind::kData; };
    std::vector<Claim> data_claims;
    std::ranges::copy_if(claims_, std::back_inserter(data_claims), is_data);
    std::erase_if(claims_, is_data);
    ledger_->release_claims(data_claims);
    co_return co_await wait_for_claim(kind, unit_count);
  }
  has_short_claim_[kind] = count_unused_units(kind) < expected_count;
  co_return request.status;
}

Run Transaction::allocate_run(ChunkKind kind, uint64_t max_unit_count) {
  const auto claim = std::ranges::find_if(claims_, [&](const Claim& candidate) {
    return candidate.run.kind == kind && candidate.used_unit_count < candidate.run.unit_count;
  });
  CHECK(claim != claims_.end());
  const auto unit_count = static_cast<uint32_t>(
      std::min<uint64_t>(max_unit_count, claim->run.unit_count - claim->used_unit_count));
  const uint64_t address = claim->run.address + claim->used_unit_count * get_unit_bytes(kind);
  claim->used_unit_count += unit_count;
  return {address, unit_count, kind};
}

Result<uint64_t> Transaction::allocate_unit(ChunkKind kind) {
  TRY(claim_units(kind, 1));
  return allocate_run(kind, 1).address;
}

Task<Status> Transaction::run_preparations() {
  for (Task<Status>& preparation : std::exchange(preparations_, {})) {
    CO_TRY(co_await preparation);
  }
  co_return {};
}

bool Transaction::is_ready_to_finish() {
  return (pages_.empty() || has_journal_capacity_ || session_.journal->has_capacity()) &&
         !session_.is_unmounting && session_.node.membership->has_lease();
}

Task<> Transaction::wait_until_ready_to_finish() {
  if (session_.is_unmounting) {
    co_await sleep_until(Instant::max());
  } else if (!pages_.empty() && !has_journal_capacity_ && !session_.journal->has_capacity()) {
    co_await session_.journal->wait_for_capacity();
    has_journal_capacity_ = true;
  } else {
    co_await session_.node.membership->wait_for_lease();
  }
}

bool Transaction::check_ledger_capacity() {
  // Claims may have divided runs since the body read the capacity. Its next run reserves less.
  if (!ledger_->has_reservation_capacity(ledger_changes.reserved.size())) {
    return false;
  }
  const size_t freed_count = ledger_changes.freed.size();
  CHECK(freed_count <= Ledger::kMaxFreedRunCount);
  if (!ledger_->has_free_queue_capacity(freed_count)) {
    precondition_ = [=, this] { return wait_for_free_queue(*ledger_, freed_count); };
  } else if (const std::optional<Orphan> orphan = ledger_changes.added_orphan;
             orphan && !can_add_orphan(session_, *ledger_, *orphan,
                                       get_guard(get_inode_resource(get_inode_id(*orphan))))) {
    precondition_ = [=, this] { return wait_for_orphan_table(session_, *ledger_, *orphan); };
  }
  return !precondition_;
}

bool Transaction::try_commit(Completion& completion) {
  CHECK(!has_missing_lock_ && page_requests_.empty() && !task_ && !absorbable_request_);
  if (!std::ranges::all_of(commit_conditions_, [](const auto& holds) { return holds(); })) {
    failed_condition_count.add();
    return false;
  }
  if (!(pages_.empty() && ledger_changes.empty()) && !session_.journal->has_backing()) {
    precondition_ = [this] { return session_.journal->allocate_backing(); };
    return false;
  }
  if (ledger_ != nullptr && !(claims_.empty() && ledger_changes.empty())) {
    if (!check_ledger_capacity()) {
      return false;
    }
    ledger_->apply_changes(
        claims_, ledger_changes,
        [this](uint64_t address, Bytes image) {
          pages_.push_back({ledger_->get_resource(), address, std::move(image)});
        },
        claims_.empty() ? Bytes() : take_image_buffer());
  }
  if (!pages_.empty()) {
    append_to_journal();
    completion.has_appended = true;
  }
  if (is_durability_required_) {
    depend_on_record(session_.journal->get_appended_sequence());
  }
  if (referenced_inode_) {
    completion.reference.emplace(session_.node.references, *referenced_inode_);
  }
  for (const HeldLock& held : locks_) {
    if (held.returns_after_commit) {
      return_lock(held);
    }
  }
  for (const auto& action : commit_actions_) {
    action();
  }
  return true;
}

uint64_t Transaction::get_undurable_dependency() const {
  return dependency_ != 0 && dependency_ > session_.journal->get_durable_sequence() ? dependency_
                                                                                    : 0;
}

void Transaction::return_lock(const HeldLock& held) {
  if (held.may_defer_return && !session_.node.options.optimizations.disables_deferred_return) {
    session_.journal->write_home_with_next_record(held.resource);
    held.guard.return_with_next_request();
  } else {
    held.guard.return_when_idle();
  }
}

void Transaction::append_to_journal() {
  commit_count.add();
  Journal& journal = *session_.journal;
  const uint64_t version = ++session_.highest_version;
  SmallVector<PageUpdate, 6> updates;
  for (BufferedPage& page : pages_) {
    seal_page(page.image, page.address, version, session_.superblock.volume_id);
    updates.push_back({page.owner, share_bytes(page.image)});
    if (const HeldLock* held = find_lock(page.owner)) {
      LockCache& cache = held->guard.get_cache();
      cache.is_modified = true;
      // For a newly allocated page, the cache can hold an image from an earlier use of the block.
      if (page.address == get_resource_address(page.owner) &&
          std::ranges::none_of(claims_, [&](const Claim& claim) {
            return page.address >= claim.run.address && page.address < claim.run.get_end();
          })) {
        updates.back().base = cache.value;
      }
    }
    cache_image(page.owner, page.address, updates.back().image);
  }
  const uint64_t sequence = journal.append(updates, data_);
  if (reported_caller_ != nullptr && reported_caller_->on_change_journaled) {
    reported_caller_->on_change_journaled(
        {journal.get_id(), sequence, referenced_inode_.value_or(InodeId()), written_byte_count});
  }

  if (has_caller) {
    session_.last_call_sequence = sequence;
  }

  // A background change, such as a split, must not reveal the undurable change that it builds on.
  if ((has_caller && !is_bug_planted(PlantedBug::kReturnBeforeDurable)) ||
      is_durability_required_ || dependency_ > journal.get_durable_sequence()) {
    hide_until_durable(sequence);
  }
}

void Transaction::hide_until_durable(uint64_t sequence) {
  dependency_ = sequence;
  for (const BufferedPage& page : pages_) {
    if (const HeldLock* held = find_lock(page.owner)) {
      held->guard.get_cache().visible_sequence = sequence;
    }
  }
  for (const NameKey& name : changed_names_) {
    session_.hidden_name_changes.record_change(name, sequence,
                                               session_.journal->get_durable_sequence());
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
  if (!ledger_changes.empty()) {
    ledger_changes = {};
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
  if (absorbable_request_) {
    return wait_unless_absorbed(std::move(*absorbable_request_));
  }
  return page_requests_.empty() ? std::move(task_) : read_requested_pages();
}

void Transaction::end_restart() {
  precondition_ = nullptr;
  task_ = {};
  absorbable_request_.reset();
  page_requests_.clear();
  retryable_resources_.clear();
}

[[gnu::flatten]] void Transaction::reset() {
  end_restart();
  release_locks();
  discard_changes();
  if (!claims_.empty()) {
    ledger_->release_claims(claims_);
  }
  static_cast<TransactionAnnotations&>(*this) = {};
  reported_caller_ = nullptr;
  has_short_claim_ = {};
  sole_name_.reset();
  dependency_ = 0;
}

}  // namespace tandemfs
