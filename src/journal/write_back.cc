#include "journal/write_back.h"

#include <spdlog/spdlog.h>

#include <memory>

#include "base/check.h"
#include "base/counter.h"
#include "base/planted_bug.h"
#include "format/page.h"
#include "journal/batch_io.h"

namespace tandemfs {
namespace {

// Long enough to coalesce repeated updates of a page; short enough that little remains to be
// written when a lock is revoked or the node fails.
constexpr Duration kWriteBackDelay = std::chrono::milliseconds(200);
// At most 256 KiB. At 1 GB/s, a journal write queued behind one request waits for 0.25 ms.
constexpr size_t kRequestUpdateCount = 64;

Counter home_page_count("journal.home_pages");
Counter home_block_count("journal.home_blocks");
Counter owner_batch_count("journal.owner_batches");
Counter background_batch_count("journal.background_batches");

}  // namespace

void WriteBack::Request::add_update(const HomeUpdate& update) {
  (update.is_data ? home_block_count : home_page_count).add();
  const ByteSpan content =
      update.is_data ? remove_trailing_zeros(*update.content) : ByteSpan(*update.content);
  const size_t data_offset = data.size();
  visit_sector_runs(update.sectors, [&](uint64_t offset, uint64_t length) {
    if (offset < content.size()) {
      append_bytes(data, content.subspan(offset, std::min(length, content.size() - offset)));
    }
  });
  segments.push_back(
      {.offset = update.address,
       .length = update.is_data ? kBlockBytes : get_page_bytes(get_page_header(content).type),
       .data_offset = data_offset,
       .data_length = data.size() - data_offset,
       .sectors = update.sectors});
}

void WriteBack::Request::handle_completion(const Status& status) {
  if (!status) {
    spdlog::debug("home write failed: {}", status.error().to_string());
    return;
  }
  segments.clear();
  clear_for_reuse(data);
  write_back->request_pool_.release(*this);
  if (--parent->pending_request_count == 0) {
    write_back->continue_batch(*parent);
  }
}

WriteBack::WriteBack(BlockDevice& device) : device_(device) {
  scope_.spawn(run_background_writes());
}

WriteBack::AppendedUpdate& WriteBack::begin_append(uint64_t owner, uint64_t address,
                                                   uint64_t sequence) {
  DirtyAddress& dirty = dirty_addresses_[address];
  if (dirty.owner == nullptr) {
    Owner*& state = owners_[owner];
    if (state == nullptr) {
      state = &owner_pool_.acquire();
      state->id = owner;
    }
    dirty.owner = state;
  }
  CHECK(dirty.owner->id == owner);
  dirty.owner->appended_sequence = sequence;
  return dirty;
}

void WriteBack::add_ready(HomeUpdate update) {
  DirtyAddress& dirty = dirty_addresses_.at(update.address);
  Owner& owner = *dirty.owner;
  auto& updates = owner.ready_updates;
  if (updates.empty()) {
    owner.first_ready_sequence = update.sequence;
    owner.first_ready_time = get_iteration_time();
    if (ready_owners_.empty()) {
      work_waiters_.notify_all();
    }
    ready_owners_.push_back(owner);
  }
  if (dirty.ready_index < updates.size() && updates[dirty.ready_index].address == update.address) {
    if (!is_bug_planted(PlantedBug::kForgetChangedSectors)) {
      update.sectors |= updates[dirty.ready_index].sectors;
    }
    updates[dirty.ready_index] = std::move(update);
  } else {
    dirty.ready_index = updates.size();
    updates.push_back(std::move(update));
  }
}

WriteBack::Owner* WriteBack::find_owner(uint64_t id) const {
  const auto found = owners_.find(id);
  return found == owners_.end() ? nullptr : found->second;
}

uint64_t WriteBack::get_dirty_sequence(uint64_t owner) const {
  const Owner* const state = find_owner(owner);
  return state == nullptr ? 0 : state->appended_sequence;
}

SharedBytes WriteBack::find_dirty(uint64_t owner, uint64_t address) const {
  const auto found = dirty_addresses_.find(address);
  return found != dirty_addresses_.end() && found->second.owner->id == owner ? found->second.content
                                                                             : nullptr;
}

WaitQueue* WriteBack::request_owner(uint64_t owner, uint64_t sequence) {
  Owner* const state = find_owner(owner);
  if (state == nullptr ||
      std::min(state->first_ready_sequence, state->first_batch_sequence) > sequence) {
    return nullptr;
  }
  if (!state->is_in_batch()) {
    owner_batch_count.add();
    Batch* batch = nullptr;
    add_to_batch(batch, *state);
    start_batch(*batch, BatchMode::kVolatile);
  }
  return &state->batch_waiters;
}

void WriteBack::write_expedited_owners(uint64_t ready_sequence) {
  Batch* batch = nullptr;
  std::erase_if(expedited_owners_, [&](const auto& expedited) {
    const auto [id, sequence] = expedited;
    if (sequence > ready_sequence) {
      return false;
    }
    Owner* const owner = find_owner(id);
    if (owner == nullptr || owner->first_ready_sequence > sequence) {
      return true;
    }
    if (owner->is_in_batch()) {
      return false;
    }
    add_to_batch(batch, *owner);
    return true;
  });
  if (batch != nullptr) {
    start_batch(*batch, BatchMode::kLazy);
  }
}

Task<> WriteBack::write_all(uint64_t sequence) {
  requested_sequence_ = std::max(requested_sequence_, sequence);
  work_waiters_.notify_all();
  while (get_first_unwritten_sequence() <= sequence) {
    co_await completion_waiters_.wait();
  }
}

size_t WriteBack::get_burst_request_count() const {
  return has_ring_pressure_ ? kBulkBurstBytes / (kRequestUpdateCount * kBlockBytes) : 1;
}

uint64_t WriteBack::get_first_unwritten_sequence() const {
  uint64_t sequence =
      ready_owners_.empty() ? kNoSequence : ready_owners_.front().first_ready_sequence;
  for (const Batch& batch : active_batches_) {
    sequence = std::min(sequence, batch.first_sequence);
  }
  return sequence;
}

void WriteBack::add_to_batch(Batch*& batch, Owner& owner) {
  batch = batch != nullptr ? batch : &batch_pool_.acquire();
  uint64_t last_sequence = 0;
  for (HomeUpdate& update : owner.ready_updates) {
    last_sequence = std::max(last_sequence, update.sequence);
    batch->updates.push_back(std::move(update));
  }
  batch->owners.emplace_back(&owner, last_sequence);
  // shrink_to_fit would also give up the inline storage.
  std::destroy_at(&owner.ready_updates);
  std::construct_at(&owner.ready_updates);
  owner.unlink();
  owner.first_batch_sequence = std::exchange(owner.first_ready_sequence, kNoSequence);
  batch->first_sequence = std::min(batch->first_sequence, owner.first_batch_sequence);
}

void WriteBack::start_batch(Batch& batch, BatchMode mode) {
  std::ranges::sort(batch.updates, {}, [](const HomeUpdate& update) {
    return std::tuple(update.sectors != 0, !update.is_data, update.address);
  });
  batch.mode = mode;
  batch.next_index = std::ranges::count(batch.updates, 0, &HomeUpdate::sectors);
  // A record with data has its inode too, so the batch does not complete within this call.
  CHECK(batch.next_index < batch.updates.size());
  active_batches_.push_back(batch);
  continue_batch(batch);
}

void WriteBack::continue_batch(Batch& batch) {
  if (batch.next_index == batch.updates.size()) {
    complete_batch(batch);
    return;
  }
  const auto has_next_update = [&batch, is_data = batch.updates[batch.next_index].is_data] {
    return batch.next_index < batch.updates.size() &&
           batch.updates[batch.next_index].is_data == is_data;
  };
  while (has_next_update() && batch.pending_request_count < get_burst_request_count()) {
    Request& request = request_pool_.acquire();
    while (has_next_update() && request.segments.size() < kRequestUpdateCount) {
      request.add_update(batch.updates[batch.next_index++]);
    }
    request.write_back = this;
    request.parent = &batch;
    request.batch = {request.segments, request.data};
    request.mode = batch.mode;
    ++batch.pending_request_count;
    device_.post_write(request);
  }
}

void WriteBack::complete_batch(Batch& batch) {
  for (const HomeUpdate& update : batch.updates) {
    const auto dirty = dirty_addresses_.find(update.address);
    if (dirty->second.sequence == update.sequence) {
      dirty_addresses_.erase(dirty);
    }
  }
  for (const auto& [owner, last_sequence] : batch.owners) {
    owner->first_batch_sequence = kNoSequence;
    owner->batch_waiters.notify_all();
    if (owner->appended_sequence == last_sequence) {
      owners_.erase(owner->id);
      owner_pool_.release(*owner);
    }
  }
  clear_for_reuse(batch.updates);
  clear_for_reuse(batch.owners);
  batch.first_sequence = kNoSequence;
  batch.unlink();
  batch_pool_.release(batch);
  if (&batch == background_batch_) {
    background_batch_ = nullptr;
    work_waiters_.notify_all();
  }
  completion_waiters_.notify_all();
}

void WriteBack::start_requested_batch() {
  const size_t max_update_count = get_burst_request_count() * kRequestUpdateCount;
  auto next = ready_owners_.begin();
  while (next != ready_owners_.end() && next->first_ready_sequence <= requested_sequence_ &&
         (background_batch_ == nullptr || background_batch_->updates.size() < max_update_count)) {
    Owner& owner = *next++;
    if (!owner.is_in_batch()) {
      add_to_batch(background_batch_, owner);
    }
  }
  if (background_batch_ != nullptr) {
    background_batch_count.add();
    start_batch(*background_batch_, BatchMode::kVolatile);
  }
}

// Includes owners of half the age, so that batches are large enough to share requests.
void WriteBack::request_aged_owners() {
  const Instant cutoff = get_time() - kWriteBackDelay / 2;
  for (const Owner& owner : ready_owners_) {
    if (owner.first_ready_time > cutoff) {
      break;
    }
    requested_sequence_ = std::max(requested_sequence_, owner.first_ready_sequence);
  }
}

Task<> WriteBack::run_background_writes() {
  while (true) {
    if (background_batch_ == nullptr) {
      start_requested_batch();
    }
    if (background_batch_ != nullptr || ready_owners_.empty()) {
      co_await work_waiters_.wait();
    } else if (ready_owners_.front().first_ready_sequence <= requested_sequence_) {
      co_await completion_waiters_.wait();  // Every requested owner is in another batch.
    } else if (const Instant deadline = ready_owners_.front().first_ready_time + kWriteBackDelay;
               get_time() < deadline) {
      co_await work_waiters_.wait_until(deadline);
    } else {
      request_aged_owners();
    }
  }
}

}  // namespace tandemfs
