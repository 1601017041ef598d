#include "journal/write_back.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/counter.h"

namespace tandemfs {
namespace {

// Long enough to absorb repeated updates of a page; short enough that little remains to be written
// when a lock is revoked or the node fails.
constexpr Duration kWriteBackDelay = std::chrono::milliseconds(200);
// At 1 GB/s, a journal write queued behind one burst waits for 0.25 ms.
constexpr uint64_t kBurstBytes = 256 * kKibibyte;

Counter home_page_count("journal.home_pages");
Counter home_block_count("journal.home_blocks");
Counter owner_batch_count("journal.owner_batches");
Counter background_batch_count("journal.background_batches");

}  // namespace

WriteBack::WriteBack(BlockDevice& device) : device_(device) {
  scope_.spawn(run_background_writes());
}

void WriteBack::add_appended(const HomeUpdate& update) {
  Owner& owner = owners_[update.owner];
  owner.id = update.owner;
  owner.appended_sequence = update.sequence;
  DirtyContent& dirty = dirty_contents_[update.address];
  CHECK(!dirty.content || dirty.owner == update.owner);
  dirty = {update.owner, update.sequence, update.content};
}

void WriteBack::add_ready(HomeUpdate update) {
  Owner& owner = owners_.at(update.owner);
  if (owner.ready_updates.empty()) {
    owner.first_ready_sequence = update.sequence;
    owner.first_ready_time = get_time();
    if (ready_owners_.empty()) {
      work_waiters_.notify_all();
    }
    ready_owners_.push_back(owner);
  }
  const uint64_t address = update.address;
  owner.ready_updates.insert_or_assign(address, std::move(update));
}

uint64_t WriteBack::get_dirty_sequence(uint64_t owner) const {
  const auto found = owners_.find(owner);
  return found == owners_.end() ? 0 : found->second.appended_sequence;
}

SharedBytes WriteBack::find_dirty(uint64_t owner, uint64_t address) const {
  const auto found = dirty_contents_.find(address);
  return found != dirty_contents_.end() && found->second.owner == owner ? found->second.content
                                                                        : nullptr;
}

Task<> WriteBack::write_owner(uint64_t owner, uint64_t sequence) {
  for (auto found = owners_.find(owner); found != owners_.end(); found = owners_.find(owner)) {
    Owner& state = found->second;
    if (std::min(state.first_ready_sequence, state.first_batch_sequence) > sequence) {
      break;
    }
    if (!state.is_in_batch()) {
      owner_batch_count.add();
      Batch batch;
      add_to_batch(batch, state);
      scope_.spawn(write_batch(std::move(batch)));
    }
    co_await state.batch_waiters.wait();
  }
}

void WriteBack::write_expedited_owners(uint64_t ready_sequence) {
  Batch batch{.is_lazy = true};
  std::erase_if(expedited_owners_, [&](const auto& expedited) {
    const auto [id, sequence] = expedited;
    if (sequence > ready_sequence) {
      return false;
    }
    const auto found = owners_.find(id);
    if (found == owners_.end() || found->second.first_ready_sequence > sequence) {
      return true;
    }
    if (found->second.is_in_batch()) {
      return false;
    }
    add_to_batch(batch, found->second);
    return true;
  });
  if (!batch.owners.empty()) {
    scope_.spawn(write_batch(std::move(batch)));
  }
}

Task<> WriteBack::write_all(uint64_t sequence) {
  requested_sequence_ = std::max(requested_sequence_, sequence);
  work_waiters_.notify_all();
  while (get_first_unwritten_sequence() <= sequence) {
    co_await completion_waiters_.wait();
  }
}

uint64_t WriteBack::get_burst_bytes() const {
  return has_ring_pressure_ ? kBulkBurstBytes : kBurstBytes;
}

uint64_t WriteBack::get_first_unwritten_sequence() const {
  return std::min(ready_owners_.empty() ? kNoSequence : ready_owners_.front().first_ready_sequence,
                  batch_sequences_.empty() ? kNoSequence : *batch_sequences_.begin());
}

void WriteBack::add_to_batch(Batch& batch, Owner& owner) {
  uint64_t last_sequence = 0;
  for (auto& [address, update] : owner.ready_updates) {
    last_sequence = std::max(last_sequence, update.sequence);
    batch.cost += get_burst_cost(update.length);
    batch.updates.push_back(std::move(update));
  }
  batch.owners.emplace_back(&owner, last_sequence);
  owner.ready_updates.clear();
  owner.unlink();
  owner.first_batch_sequence = std::exchange(owner.first_ready_sequence, kNoSequence);
  batch_sequences_.insert(owner.first_batch_sequence);
}

WriteBack::Batch WriteBack::collect_requested_batch() {
  Batch batch;
  auto next = ready_owners_.begin();
  while (next != ready_owners_.end() && next->first_ready_sequence <= requested_sequence_ &&
         batch.cost < get_burst_bytes()) {
    Owner& owner = *next++;
    if (!owner.is_in_batch()) {
      add_to_batch(batch, owner);
    }
  }
  return batch;
}

// Includes owners of half the age, so that batches are large enough to merge adjacent writes.
void WriteBack::request_aged_owners() {
  const Instant cutoff = get_time() - kWriteBackDelay / 2;
  for (const Owner& owner : ready_owners_) {
    if (owner.first_ready_time > cutoff) {
      break;
    }
    requested_sequence_ = std::max(requested_sequence_, owner.first_ready_sequence);
  }
}

Task<> WriteBack::write_batch(Batch batch) {
  for (const bool is_data : {true, false}) {
    std::vector<DiskWrite> writes;
    for (const HomeUpdate& update : batch.updates) {
      if (update.is_data == is_data) {
        writes.push_back(update);
      }
    }
    if (writes.empty()) {
      continue;
    }
    (is_data ? home_block_count : home_page_count).add(writes.size());
    const Status status =
        co_await write_ranges(device_, std::move(writes), get_burst_bytes(), batch.is_lazy);
    if (!status) {
      spdlog::debug("home write failed: {}", status.error().to_string());
      co_return;
    }
  }
  complete_batch(batch);
}

void WriteBack::complete_batch(const Batch& batch) {
  for (const HomeUpdate& update : batch.updates) {
    const auto dirty = dirty_contents_.find(update.address);
    if (dirty->second.sequence == update.sequence) {
      dirty_contents_.erase(dirty);
    }
  }
  for (const auto& [owner, last_sequence] : batch.owners) {
    batch_sequences_.erase(batch_sequences_.find(owner->first_batch_sequence));
    owner->first_batch_sequence = kNoSequence;
    owner->batch_waiters.notify_all();
    if (owner->appended_sequence == last_sequence) {
      const uint64_t id = owner->id;
      owners_.erase(id);
    }
  }
  completion_waiters_.notify_all();
}

Task<> WriteBack::run_background_writes() {
  while (true) {
    if (Batch batch = collect_requested_batch(); !batch.owners.empty()) {
      background_batch_count.add();
      co_await write_batch(std::move(batch));
    } else if (ready_owners_.empty()) {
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
