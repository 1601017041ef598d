#pragma once

// Tables that hold directory passes. The key of a record is the directory's handle and an index.
// Index 0 is inserted last and erased first, so a pass that has it is complete.

#include "fuse/restart/shared_table.h"

namespace tandemfs {

// Builds the index of `table`, and erases the incomplete passes.
template <typename Record>
void recover_passes(SharedTable<Record>& table) {
  table.build_index();
  for (const Record* const record : table.list_records()) {
    if (table.find_record({record->handle, 0}) == nullptr) {
      table.erase_record(record->get_key());
    }
  }
}

// In the order of their indexes. Empty unless the pass is complete.
template <typename Record>
std::vector<const Record*> list_pass_records(const SharedTable<Record>& table, uint64_t handle) {
  std::vector<const Record*> records;
  while (const Record* const record = table.find_record({handle, records.size()})) {
    records.push_back(record);
  }
  return records;
}

// Returns false if the pass had no record.
template <typename Record>
bool erase_pass_records(SharedTable<Record>& table, uint64_t handle) {
  bool has_erased = table.erase_record({handle, 0});
  for (uint64_t index = 1; table.erase_record({handle, index}); ++index) {
    has_erased = true;
  }
  return has_erased;
}

}  // namespace tandemfs
