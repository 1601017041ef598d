#pragma once

// Memory that the supervisor maps before it forks, and that one node process at a time changes.
// That process can die at any instruction.

#include <sys/mman.h>

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <system_error>
#include <vector>

namespace tandemfs {

// Keeps the compiler from moving a store across it. A process that dies has made a prefix of its
// stores.
inline void order_stores() { std::atomic_signal_fence(std::memory_order_seq_cst); }

// Returns `count` zeroed objects, which stay mapped until the process exits. Only the pages that
// are used take memory.
template <typename T>
T* map_shared_array(size_t count) {
  void* const address = mmap(nullptr, count * sizeof(T), PROT_READ | PROT_WRITE,
                             MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (address == MAP_FAILED) {
    throw std::system_error(errno, std::generic_category(), "cannot map the restart state");
  }
  madvise(address, count * sizeof(T), MADV_DONTDUMP);
  return static_cast<T*>(address);
}

// A set of records with distinct values of Record::get_key. Insertion and erasure are atomic.
template <typename Record>
class SharedTable {
 public:
  using Key = decltype(std::declval<Record>().get_key());

  explicit SharedTable(size_t capacity)
      : capacity_(capacity), slots_(map_shared_array<Slot>(capacity)) {}

  // Each process calls this once, before find_record, insert_record and erase_record.
  void build_index() {
    for (size_t index = 0; index < header_->slot_count; ++index) {
      if (slots_[index].is_used) {
        slots_by_key_.emplace(slots_[index].record.get_key(), &slots_[index]);
      } else {
        free_slots_.push_back(&slots_[index]);
      }
    }
  }

  // Whether an insertion has ever failed.
  bool has_overflowed() const { return header_->has_overflowed; }

  std::vector<Record*> list_records() const {
    std::vector<Record*> records;
    for (size_t index = 0; index < header_->slot_count; ++index) {
      if (slots_[index].is_used) {
        records.push_back(&slots_[index].record);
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
    if (free_slots_.empty()) {
      if (header_->slot_count == capacity_) {
        header_->has_overflowed = true;
        return nullptr;
      }
      free_slots_.push_back(&slots_[header_->slot_count++]);
    }
    Slot* const slot = free_slots_.back();
    free_slots_.pop_back();
    slot->record = record;
    order_stores();
    slot->is_used = true;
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
    found->second->is_used = false;
    order_stores();
    free_slots_.push_back(found->second);
    slots_by_key_.erase(found);
    return true;
  }

 private:
  struct Header {
    size_t slot_count = 0;  // No later slot has been used.
    bool has_overflowed = false;
  };
  struct Slot {
    bool is_used = false;
    Record record;
  };

  size_t capacity_;
  Header* header_ = map_shared_array<Header>(1);
  Slot* slots_;
  boost::unordered_flat_map<Key, Slot*> slots_by_key_;
  std::vector<Slot*> free_slots_;
};

}  // namespace tandemfs
