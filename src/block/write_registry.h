#pragma once

// Fencing and compare-and-write both need to know which writes are in flight, on any thread.
//
// Invariants:
// - A write is admitted, and a generation advanced, under one mutex. After fence(slot) returns,
//   no write of an earlier generation is in flight or can be admitted.
// - An exclusive write never runs at the same time as a write that overlaps it. Conflicts are
//   served in order of admission.
//
// Both waits are rare and poll, which needs no wakeup across threads.

#include <array>
#include <atomic>
#include <functional>
#include <mutex>

#include "block/adaptive_mutex.h"
#include "block/block_client.h"
#include "runtime/ready_or_task.h"

namespace tandemfs {

// Thread-safe.
class WriteRegistry {
 public:
  // A write that is in flight from `admit` until its destruction.
  class Write : public ListHook {
   public:
    Write(WriteRegistry& registry, Registration registration, uint64_t offset, uint64_t length,
          bool is_exclusive);
    Write(const Write&) = delete;
    Write& operator=(const Write&) = delete;
    ~Write();

    // Returns false if the registration is not current; otherwise waits for conflicting writes.
    ReadyOrTask<bool> admit();

   private:
    friend class WriteRegistry;

    Task<bool> wait_for_earlier_conflicts() const;
    bool has_earlier_conflict() const;

    WriteRegistry& registry_;
    Registration registration_;
    uint64_t begin_;
    uint64_t end_;
    bool is_exclusive_;
  };

  // `on_first_node_fence` may be empty. It returns before any node slot has a registration.
  WriteRegistry(uint64_t boot_id, std::function<void()> on_first_node_fence)
      : boot_id_(boot_id), on_first_node_fence_(std::move(on_first_node_fence)) {}

  uint64_t get_boot_id() const { return boot_id_; }
  // Only `fence` issues a registration, so generation 0 is never current.
  bool is_current(const Registration& registration) const;
  // Fails with EINVAL for a slot out of range and EOVERFLOW if its generations are exhausted.
  Task<Result<Registration>> fence(uint64_t slot);
  // Makes every later `admit` wait until it is cancelled. Returns whether no write is in flight.
  bool stop_admission();

  // Of each node slot: the open connections that have registered with any of its generations.
  std::array<std::atomic<uint32_t>, kNodeSlotCount> connection_counts{};

 private:
  bool has_write_before(const Registration& registration);

  const uint64_t boot_id_;
  const std::function<void()> on_first_node_fence_;
  std::once_flag first_node_fence_flag_;
  AdaptiveMutex mutex_;
  std::array<std::atomic<uint32_t>, kRegistrationSlotCount> generations_{};  // Set under mutex_.
  IntrusiveList<Write> writes_;  // In order of admission. Guarded by mutex_.
  bool is_admitting_ = true;     // Guarded by mutex_.
  size_t exclusive_count_ = 0;   // Guarded by mutex_.
};

}  // namespace tandemfs
