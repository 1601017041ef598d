#include "fs/transaction/transaction.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/counter.h"
#include "base/planted_bug.h"
#include "fs/buffer/block_io.h"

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

Transaction::Transaction(TransactionContext& session, Completion& completion, Ledger* ledger)
    : session_(session),
      completion_(completion),
      ledger_(ledger != nullptr ? ledger : session.ledger.get()) {}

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
  precondition_ = [=, this] { return wait_for_lock(resource, LockMode::kExclusive); };
  return make_error(kRestart);
}

Transaction::HeldLock* Transaction::find_lock(ResourceId resource) {
  const auto found = std::ranges::find(locks_, resource, &HeldLock::resource);
  return found == locks_.end() ? nullptr : &*found;
}

const LockGuard& Transaction::get_guard(ResourceId resource) {
  const HeldLock* held = find_lock(resource);
  CHECK(held != nullptr && held->guard);
  return held->guard;
}

void Transaction::expect_update(ResourceId resource) const {
  if (!session_.node.options.optimizations.disables_exclusive_grant) {
    session_.locks->prefetch_for_update(resource);
  }
}

ReadyOrTask<Status> Transaction::lock(ResourceId resource, LockMode mode) {
  if (HeldLock* held = find_lock(resource)) {
    if (held->mode == mode || held->mode == LockMode::kExclusive) {
      return Status();
    }
    CHECK(mode == LockMode::kExclusive);
    held->mode = mode;
    return held->guard.try_upgrade() ? Status() : make_error(kRestart);
  }
  LockGuard guard = session_.locks->try_acquire(resource, mode);
  if (!guard && absorbable_name != nullptr &&
      get_resource_class(resource) == ResourceClass::kBucket) {
    return lock_unless_absorbed(resource);
  }
  if (!guard &&
      std::ranges::all_of(locks_, [&](const HeldLock& held) { return held.resource < resource; })) {
    return wait_for_lock(resource, mode);
  }
  locks_.push_back({resource, mode, std::move(guard)});
  return locks_.back().guard ? Status() : make_error(kRestart);
}

Task<Status> Transaction::lock_unless_absorbed(ResourceId resource) {
  const std::string key = absorbable_name->prepare_wait(*session_.locks, resource);
  TaskScope wait_scope;
  TaskScope watchers;
  for (const HeldLock& held : locks_) {
    if (held.resource > resource) {
      watchers.spawn(close_when_contended(held.guard, wait_scope));
    }
  }
  std::optional<LockGuard> guard =
      co_await wait_scope.run(session_.locks->acquire_unless_overwritten(resource, key));
  watchers.close();
  if (!guard) {
    abandoned_wait_count.add();
    locks_.push_back({resource, LockMode::kExclusive});
    co_return make_error(kRestart);
  }
  if (!*guard) {
    absorbed_rename_count.add();
    co_return make_error(kAbsorbed);
  }
  locks_.push_back({resource, LockMode::kExclusive, std::move(*guard)});
  co_return {};
}

tl::unexpected<Error> Transaction::retry_without_lock(ResourceId resource) {
  retry_count.add();
  session_.handle_lock_retry(resource);
  locks_.clear();
  return make_error(kRestart);
}

Task<LockGuard> Transaction::acquire_lock(ResourceId resource, LockMode mode) {
  return mode == LockMode::kExclusive && std::ranges::count(retryable_resources_, resource) != 0
             ? session_.locks->acquire_unless_overwritten(resource, kRetryKey)
             : session_.locks->acquire(resource, mode);
}

Task<Status> Transaction::wait_for_lock(ResourceId resource, LockMode mode) {
  LockGuard guard = co_await acquire_lock(resource, mode);
  if (!guard) {
    co_return retry_without_lock(resource);
  }
  locks_.push_back({resource, mode, std::move(guard)});
  co_return {};
}

void Transaction::depend_on_name_only(NameKey name) {
  if (!session_.node.options.optimizations.disables_name_visibility) {
    sole_name_ = name;
  }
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

ReadyOrTask<Result<SharedBytes>> Transaction::read_image(ResourceId owner, uint64_t address,
                                                         uint64_t page_bytes) {
  if (const auto buffered = std::ranges::find(pages_, address, &BufferedPage::address);
      buffered != pages_.end()) {
    return Result<SharedBytes>(share_bytes(buffered->image));
  }
  const LockCache& cache = get_guard(owner).get_cache();
  if (!sole_name_ || !is_directory_page(owner)) {
    depend_on_record(cache.visible_sequence);
  } else if (!is_bug_planted(PlantedBug::kShowUndurableName)) {
    depend_on_record(session_.hidden_name_changes.get_sequence(*sole_name_));
  }
  SharedBytes image;
  if (address == get_resource_address(owner)) {
    image = cache.value;
  } else if (const auto cached = cache.pages.find(address); cached != cache.pages.end()) {
    image = cached->second;
  }
  if (!image) {
    image = session_.journal->find_dirty(owner, address);
  }
  if (!image) {
    return read_image_from_disk(owner, address, page_bytes);
  }
  return Result<SharedBytes>(record_version(std::move(image)));
}

Task<Result<SharedBytes>> Transaction::read_image_from_disk(ResourceId owner, uint64_t address,
                                                            uint64_t page_bytes) {
  if (address % kSectorBytes != 0 || address > session_.device->get_size() - page_bytes) {
    co_return nullptr;
  }
  page_read_count.add();
  const Bytes page = CO_TRY(co_await read_blocks(session_, address, page_bytes));
  const auto extracted = extract_image(page, address, session_.superblock.volume_id);
  if (!extracted) {
    co_return nullptr;
  }
  SharedBytes image = share_bytes({extracted->begin(), extracted->end()});
  cache_image(owner, address, image);
  co_return record_version(std::move(image));
}

SharedBytes Transaction::record_version(SharedBytes image) {
  session_.highest_version = std::max(session_.highest_version, get_page_header(*image).version);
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

bool Transaction::is_ready_to_finish() {
  return (pages_.empty() || has_journal_capacity_) && !session_.is_unmounting &&
         session_.node.membership->has_lease();
}

Task<> Transaction::wait_until_ready_to_finish() {
  if (session_.is_unmounting) {
    co_await sleep_until(Instant::max());
  } else if (!pages_.empty() && !has_journal_capacity_) {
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

bool Transaction::commit_or_abort(bool succeeded) {
  if (succeeded) {
    if (!std::ranges::all_of(commit_conditions_, [](const auto& holds) { return holds(); })) {
      failed_condition_count.add();
      return false;
    }
    if (!session_.journal->has_backing() && !(pages_.empty() && ledger_changes.empty())) {
      precondition_ = [this] { return session_.journal->allocate_backing(); };
      return false;
    }
    if (ledger_ != nullptr) {
      if (!check_ledger_capacity()) {
        return false;
      }
      ledger_->apply_changes(claims_, ledger_changes, [this](uint64_t address, Bytes image) {
        pages_.push_back({ledger_->get_resource(), address, std::move(image)});
      });
    }
    if (!pages_.empty()) {
      append_to_journal();
    }
    if (is_durability_required_) {
      depend_on_record(session_.journal->get_appended_sequence());
    }
    if (referenced_inode_) {
      completion_.reference.emplace(session_.node.references, *referenced_inode_);
    }
    for (const HeldLock& held : locks_) {
      if (held.returns_after_commit &&
          !session_.node.options.optimizations.disables_prompt_return) {
        return_lock(held);
      }
    }
    for (const auto& action : commit_actions_) {
      action();
    }
  }
  record_dependency();
  locks_.clear();
  return true;
}

void Transaction::record_dependency() {
  completion_.durable_sequence =
      dependency_ > session_.journal->get_durable_sequence() ? dependency_ : 0;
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
  std::vector<PageUpdate> updates;
  updates.reserve(pages_.size());
  for (BufferedPage& page : pages_) {
    seal_page(page.image, page.address, version, session_.superblock.volume_id);
    updates.push_back({page.owner, share_bytes(std::move(page.image))});
    cache_image(page.owner, page.address, updates.back().image);
    if (const HeldLock* held = find_lock(page.owner)) {
      held->guard.get_cache().is_modified = true;
    }
  }
  const uint64_t sequence = journal.append(std::move(updates), std::move(data_));
  if (reported_caller_ != nullptr && reported_caller_->on_change_journaled) {
    reported_caller_->on_change_journaled(
        {journal.get_id(), sequence, referenced_inode_.value_or(InodeId()), written_byte_count});
  }
  completion_.has_appended = true;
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
  pages_.clear();
  data_.clear();
  ledger_changes = {};
  for (Claim& claim : claims_) {
    claim.used_unit_count = 0;
  }
  commit_conditions_.clear();
  commit_actions_.clear();
  referenced_inode_.reset();
  changed_names_.clear();
  is_durability_required_ = false;
  has_journal_capacity_ = false;
}

Task<Status> Transaction::restart() {
  restart_count.add();
  discard_changes();
  if (precondition_) {
    // The precondition may change which pages the body needs, so the lock set starts afresh.
    locks_.clear();
    const auto precondition = std::exchange(precondition_, nullptr);
    Status status = co_await precondition();
    while (!status && !is_ready_to_finish()) {
      co_await wait_until_ready_to_finish();
    }
    co_return status;
  }
  std::ranges::sort(locks_, {}, &HeldLock::resource);
  // The locks below the first missing one stay held. A rename onto a contended name would otherwise
  // lose its turn at the bucket whenever the replaced inode is out of order.
  const auto first_missing = std::ranges::find_if(locks_, [](const HeldLock& held) {
    return !held.guard || held.guard.get_mode() != held.mode;
  });
  const auto reacquired_locks = std::ranges::subrange(first_missing, locks_.end());
  for (HeldLock& held : reacquired_locks) {
    held.guard = {};
  }
  for (HeldLock& held : reacquired_locks) {
    held.guard = co_await acquire_lock(held.resource, held.mode);
    if (!held.guard) {
      co_return retry_without_lock(held.resource);
    }
  }
  co_return {};
}

}  // namespace tandemfs
