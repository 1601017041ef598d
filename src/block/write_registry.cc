#include "block/write_registry.h"

#include <algorithm>

#include "base/counter.h"
#include "runtime/wait.h"

namespace tandemfs {
namespace {

Counter drain_wait_counter("block.server.fence_drain_waits");
Counter conflict_wait_counter("block.server.write_conflict_waits");

constexpr Duration kPollInterval = std::chrono::microseconds(250);

Task<bool> wait_until_cancelled() {
  co_await sleep_until(Instant::max());
  co_return false;
}

}  // namespace

WriteRegistry::Write::Write(WriteRegistry& registry, Registration registration, uint64_t offset,
                            uint64_t length, bool is_exclusive)
    : registry_(registry),
      registration_(registration),
      begin_(offset),
      end_(offset + length),
      is_exclusive_(is_exclusive) {}

WriteRegistry::Write::~Write() {
  const std::lock_guard lock(registry_.mutex_);
  if (is_linked()) {
    unlink();
    registry_.exclusive_count_ -= is_exclusive_ ? 1 : 0;
  }
}

ReadyOrTask<bool> WriteRegistry::Write::admit() {
  const std::lock_guard lock(registry_.mutex_);
  if (!registry_.is_admitting_) {
    return wait_until_cancelled();
  }
  if (!registry_.is_current(registration_)) {
    return false;
  }
  registry_.writes_.push_back(*this);
  registry_.exclusive_count_ += is_exclusive_ ? 1 : 0;
  if (registry_.exclusive_count_ == 0) {
    return true;
  }
  return wait_for_earlier_conflicts();
}

Task<bool> WriteRegistry::Write::wait_for_earlier_conflicts() const {
  while (has_earlier_conflict()) {
    conflict_wait_counter.add();
    co_await sleep_for(kPollInterval);
  }
  co_return true;
}

bool WriteRegistry::Write::has_earlier_conflict() const {
  const std::lock_guard lock(registry_.mutex_);
  const auto& writes = registry_.writes_;
  return std::any_of(writes.begin(), writes.iterator_to(*this), [this](const Write& other) {
    return (is_exclusive_ || other.is_exclusive_) && begin_ < other.end_ && other.begin_ < end_;
  });
}

bool WriteRegistry::is_current(const Registration& registration) const {
  return registration.boot_id == boot_id_ && registration.slot < kRegistrationSlotCount &&
         registration.generation != 0 && registration.generation == generations_[registration.slot];
}

bool WriteRegistry::has_write_before(const Registration& registration) {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(writes_, [&](const Write& write) {
    return write.registration_.slot == registration.slot &&
           write.registration_.generation < registration.generation;
  });
}

bool WriteRegistry::stop_admission() {
  const std::lock_guard lock(mutex_);
  is_admitting_ = false;
  return writes_.empty();
}

Task<Result<Registration>> WriteRegistry::fence(uint64_t slot) {
  if (slot >= kRegistrationSlotCount) {
    co_return make_error(EINVAL);
  }
  if (slot < kNodeSlotCount && on_first_node_fence_) {
    std::call_once(first_node_fence_flag_, on_first_node_fence_);
  }
  Registration next{.boot_id = boot_id_, .slot = static_cast<uint32_t>(slot)};
  {
    const std::lock_guard lock(mutex_);
    if (generations_[slot] == UINT32_MAX) {
      co_return make_error(EOVERFLOW);
    }
    next.generation = ++generations_[slot];
  }
  while (has_write_before(next)) {
    drain_wait_counter.add();
    co_await sleep_for(kPollInterval);
  }
  co_return next;
}

}  // namespace tandemfs
