// The commit of a transaction, and the waits that precede it.

#include <algorithm>

#include "base/counter.h"
#include "base/planted_bug.h"
#include "base/small_vector.h"
#include "fs/transaction/transaction.h"

namespace tandemfs {
namespace {

Counter failed_condition_count("fs.failed_commit_conditions");
Counter commit_count("fs.transaction_commits");

Task<Status> report_success(Task<> task) {
  co_await task;
  co_return {};
}

}  // namespace

void Transaction::run_before_commit(Task<> task) {
  run_before_commit(report_success(std::move(task)));
}

Task<Status> Transaction::run_preparations() {
  for (Task<Status>& preparation : std::exchange(preparations_, {})) {
    CO_TRY(co_await preparation);
  }
  co_return {};
}

bool Transaction::is_ready_to_finish() {
  return (pages_.empty() || has_journal_capacity_ || session_.journal->has_capacity()) &&
         session_.can_finish_transactions();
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

bool Transaction::try_commit(Completion& completion) {
  CHECK(!has_missing_lock_ && page_requests_.empty() && !task_ && !coalescable_request_);
  if (!std::ranges::all_of(commit_conditions_, [](const auto& holds) { return holds(); })) {
    failed_condition_count.add();
    return false;
  }
  if (!(pages_.empty() && slot_allocator_changes.empty()) && !session_.journal->has_backing()) {
    precondition_ = [this] { return session_.journal->allocate_backing(); };
    return false;
  }
  if (slot_allocator_ != nullptr && !(claims_.empty() && slot_allocator_changes.empty())) {
    if (!check_slot_allocator_capacity()) {
      return false;
    }
    slot_allocator_->apply_changes(
        claims_, slot_allocator_changes,
        [this](uint64_t address, Bytes image) {
          pages_.push_back({slot_allocator_->get_resource(), address, std::move(image)});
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
    updates.push_back({page.resource_id, share_bytes(page.image)});
    if (const HeldLock* held = find_lock(page.resource_id)) {
      LockCache& cache = held->guard.get_cache();
      cache.is_modified = true;
      // A base must be the page's previous version, or replay cannot rebuild the page.
      if (page.address == get_resource_address(page.resource_id) &&
          (!page.is_new || is_bug_planted(PlantedBug::kUseStaleDeltaBase))) {
        updates.back().base = cache.value;
      }
    }
    cache_image(page.resource_id, page.address, updates.back().image);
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
    if (const HeldLock* held = find_lock(page.resource_id)) {
      held->guard.get_cache().visible_sequence = sequence;
    }
  }
  for (const NameKey& name : changed_names_) {
    session_.hidden_name_changes.record_change(name, sequence,
                                               session_.journal->get_durable_sequence());
  }
}

}  // namespace tandemfs
