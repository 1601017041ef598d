#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "fuse/restart/shared_pool.h"

namespace tandemfs {

// A SharedPool whose records have distinct values of Record::get_key, with an index in the memory
// of the process.
template <typename Record>
class SharedTable : SharedPool<Record> {
  using Pool = SharedPool<Record>;

 public:
  using Key = decltype(std::declval<Record>().get_key());

  SharedTable(SharedMemory& memory, size_t capacity) : Pool(memory, capacity) {}

  using Pool::count_free_slots, Pool::count_used_slots, Pool::get_slot_index, Pool::has_overflowed,
      Pool::list_records;

  // Returns an empty table that takes its slots from the same `capacity`.
  SharedTable create_sibling() const { return SharedTable(Pool::create_sibling()); }

  // Each process calls this once, before find_record, insert_record and erase_record.
  void build_index() {
    Pool::build_free_list([](const Record&) {});
    for (Record* const record : list_records()) {
      records_by_key_.emplace(record->get_key(), record);
    }
  }

  Record* find_record(const Key& key) const {
    const auto found = records_by_key_.find(key);
    return found == records_by_key_.end() ? nullptr : found->second;
  }

  // Keeps and returns an existing record with the same key. Returns null if the table is full.
  Record* insert_record(const Record& record) {
    if (Record* const existing = find_record(record.get_key())) {
      return existing;
    }
    Record* const added = Pool::add_record([&](Record& slot) { slot = record; });
    if (added != nullptr) {
      records_by_key_.emplace(record.get_key(), added);
    }
    return added;
  }

  // Returns false if no record has `key`.
  bool erase_record(const Key& key) {
    const auto found = records_by_key_.find(key);
    if (found == records_by_key_.end()) {
      return false;
    }
    Pool::remove_record(*found->second);
    records_by_key_.erase(found);
    return true;
  }

 private:
  explicit SharedTable(Pool pool) : Pool(std::move(pool)) {}

  boost::unordered_flat_map<Key, Record*> records_by_key_;
};

}  // namespace tandemfs
