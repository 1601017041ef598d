#include "fuse/restart/call_table.h"

namespace tandemfs {
namespace {

// Up to half of the records are those of threads that have exited.
constexpr size_t kMaxCallRecordCount = size_t{1} << 19;

}  // namespace

CallTable::CallTable(SharedMemory& memory) : pool_(memory, kMaxCallRecordCount) {}

// The records outlive the process.
CallTable::~CallTable() {
  for (auto& [thread_id, record] : records_) {
    std::ignore = record.release();
  }
}

void CallTable::recover_state(uint64_t unsent_reply_id) {
  pool_.build_free_list([](const Record&) {});
  for (Record* const record : pool_.list_records()) {
    if (record->first_request_id == unsent_reply_id ||
        (record->end_request_id != 0 && record->end_request_id != unsent_reply_id)) {
      pool_.remove_record(*record);
    } else {
      record->end_request_id = 0;
      records_[record->thread_id] = RecordPointer(record, {&pool_});
    }
  }
}

void CallTable::begin_reply(pid_t thread_id, uint64_t request_id) {
  const CallState* const state = find_state ? find_state(thread_id) : nullptr;
  if (state == nullptr && !records_.contains(thread_id)) {
    return;
  }
  RecordPointer& current = records_[thread_id];
  obsolete_record_ = std::move(current);
  if (obsolete_record_) {
    obsolete_record_->end_request_id = request_id;
  }
  if (state == nullptr) {
    records_.erase(thread_id);
    return;
  }
  const auto initialize = [&](Record& record) {
    record.thread_id = thread_id;
    record.first_request_id = request_id;
    record.end_request_id = 0;
    record.state = *state;
  };
  current = RecordPointer(pool_.add_record(initialize), {&pool_});
}

}  // namespace tandemfs
