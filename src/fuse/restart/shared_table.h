#pragma once

// A table in SharedMemory, which one node process at a time changes. That process can die at any
// instruction.

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "fuse/restart/shared_memory.h"

namespace tandemfs {

// Keeps the compiler from moving a store across it. A process that dies has made a prefix of its
// stores.
inline void order_stores() { std::atomic_signal_fence(std::memory_order_seq_cst); }

// A set of records with distinct values of Record::get_key. Insertion and erasure are atomic.
template <typename Record>
class SharedTable {
 public:
  using Key = decltype(std::declval<Record>().get_key());

  SharedTable(SharedMemory& memory, size_t capacity)
      : SharedTable(std::make_shared<Pool>(
            Pool{capacity, memory.map_array<Header>(1), memory.map_array<Slot>(capacity)})) {}

  // Returns an empty table that takes its slots from the same `capacity`.
  SharedTable create_sibling() const { return SharedTable(pool_); }

  // Each process calls this once, before find_record, insert_record and erase_record.
  void build_index() {
    const bool has_free_list = std::exchange(pool_->has_free_list, true);
    for (Slot& slot : get_slots()) {
      if (slot.table_id == id_) {
        slots_by_key_.emplace(slot.record.get_key(), &slot);
      } else if (slot.table_id == 0 && !has_free_list) {
        pool_->free_slots.push_back(&slot);
      }
    }
  }

  // Whether an insertion into this table or a sibling has ever failed.
  bool has_overflowed() const { return pool_->header->has_overflowed; }

  // These two include the siblings.
  size_t count_used_slots() const { return pool_->header->slot_count - pool_->free_slots.size(); }
  size_t count_free_slots() const { return pool_->capacity - count_used_slots(); }

  // Is below the capacity, and unique among the records of this table and its siblings.
  size_t get_slot_index(const Record& record) const {
    return slots_by_key_.at(record.get_key()) - pool_->slots;
  }

  std::vector<Record*> list_records() const {
    std::vector<Record*> records;
    for (Slot& slot : get_slots()) {
      if (slot.table_id == id_) {
        records.push_back(&slot.record);
      }
    }
    return records;
  }

  Record* find_record(const Key& key) const {
    const auto found = slots_by_key_.find(key);
    return found == slots_by_key_.end() ? nullptr : &found->second->record;
  }

  // Keeps and returns an existing record with the same key. Returns null if the table is full.
  Record* insert_record(const Record& record) {
    if (Record* const existing = find_record(record.get_key())) {
      return existing;
    }
    std::vector<Slot*>& free_slots = pool_->free_slots;
    if (free_slots.empty()) {
      if (pool_->header->slot_count == pool_->capacity) {
        pool_->header->has_overflowed = true;
        return nullptr;
      }
      free_slots.push_back(&pool_->slots[pool_->header->slot_count++]);
    }
    Slot* const slot = free_slots.back();
    free_slots.pop_back();
    slot->record = record;
    order_stores();
    slot->table_id = id_;
    order_stores();
    slots_by_key_.emplace(record.get_key(), slot);
    return &slot->record;
  }

  // Returns false if no record has `key`.
  bool erase_record(const Key& key) {
    const auto found = slots_by_key_.find(key);
    if (found == slots_by_key_.end()) {
      return false;
    }
    order_stores();
    found->second->table_id = 0;
    order_stores();
    pool_->free_slots.push_back(found->second);
    slots_by_key_.erase(found);
    return true;
  }

 private:
  struct Header {
    size_t slot_count = 0;  // No later slot has been used.
    bool has_overflowed = false;
  };
  struct Slot {
    uint8_t table_id = 0;  // 0 if the slot is free.
    Record record;
  };
  struct Pool {
    size_t capacity = 0;
    Header* header = nullptr;
    Slot* slots = nullptr;
    uint8_t table_count = 0;
    bool has_free_list = false;
    std::vector<Slot*> free_slots;
  };

  explicit SharedTable(std::shared_ptr<Pool> pool)
      : pool_(std::move(pool)), id_(++pool_->table_count) {}

  std::span<Slot> get_slots() const { return {pool_->slots, pool_->header->slot_count}; }

  std::shared_ptr<Pool> pool_;
  uint8_t id_;
  boost::unordered_flat_map<Key, Slot*> slots_by_key_;
};

}  // namespace tandemfs
