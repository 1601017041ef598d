#pragma once

// Records in SharedMemory, which one node process at a time changes. That process can die at any
// instruction.

#include <atomic>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "fuse/restart/shared_memory.h"

namespace tandemfs {

// Keeps the compiler from moving a store across it. A process that dies has made a prefix of its
// stores.
inline void order_stores() { std::atomic_signal_fence(std::memory_order_seq_cst); }

// A set of records without an index. Addition and removal are atomic.
template <typename Record>
class SharedPool {
 public:
  SharedPool(SharedMemory& memory, size_t capacity)
      : SharedPool(std::make_shared<Slots>(
            Slots{capacity, memory.map_array<Header>(1), memory.map_array<Slot>(capacity)})) {}

  // Returns an empty pool that takes its slots from the same `capacity`.
  SharedPool create_sibling() const { return SharedPool(slots_); }

  // Each process calls this before add_record and remove_record. The first call among the siblings
  // passes the records of all of them to `visit_record`.
  void build_free_list(auto visit_record) {
    if (!std::exchange(slots_->has_free_list, true)) {
      for (Slot& slot : get_slots()) {
        if (slot.pool_id == 0) {
          slots_->free_slots.push_back(&slot);
        } else {
          visit_record(slot);
        }
      }
    }
  }

  // Whether an addition to this pool or a sibling has ever failed.
  bool has_overflowed() const { return slots_->header->has_overflowed; }

  // These two include the siblings.
  size_t count_used_slots() const { return slots_->header->slot_count - slots_->free_slots.size(); }
  size_t count_free_slots() const { return slots_->capacity - count_used_slots(); }

  // Is below the capacity, and unique among the records of this pool and its siblings.
  size_t get_slot_index(const Record& record) const {
    return &static_cast<const Slot&>(record) - slots_->array;
  }

  std::vector<Record*> list_records() const {
    std::vector<Record*> records;
    for (Slot& slot : get_slots()) {
      if (slot.pool_id == id_) {
        records.push_back(&slot);
      }
    }
    return records;
  }

  // `initialize` gets a record with the content of an earlier one. Returns null if the pool is
  // full.
  Record* add_record(auto initialize) {
    std::vector<Slot*>& free_slots = slots_->free_slots;
    if (free_slots.empty()) {
      if (slots_->header->slot_count == slots_->capacity) {
        slots_->header->has_overflowed = true;
        return nullptr;
      }
      free_slots.push_back(&slots_->array[slots_->header->slot_count++]);
    }
    Slot* const slot = free_slots.back();
    free_slots.pop_back();
    initialize(static_cast<Record&>(*slot));
    order_stores();
    slot->pool_id = id_;
    order_stores();
    return slot;
  }

  void remove_record(Record& record) {
    Slot& slot = static_cast<Slot&>(record);
    order_stores();
    slot.pool_id = 0;
    order_stores();
    slots_->free_slots.push_back(&slot);
  }

 private:
  struct Header {
    size_t slot_count = 0;  // No later slot has been used.
    bool has_overflowed = false;
  };
  struct Slot : Record {
    alignas(Record) uint8_t pool_id = 0;  // 0 if the slot is free.
  };
  struct Slots {
    size_t capacity = 0;
    Header* header = nullptr;
    Slot* array = nullptr;
    uint8_t pool_count = 0;
    bool has_free_list = false;
    std::vector<Slot*> free_slots;
  };

  explicit SharedPool(std::shared_ptr<Slots> slots)
      : slots_(std::move(slots)), id_(++slots_->pool_count) {}

  std::span<Slot> get_slots() const { return {slots_->array, slots_->header->slot_count}; }

  std::shared_ptr<Slots> slots_;
  uint8_t id_;
};

}  // namespace tandemfs
