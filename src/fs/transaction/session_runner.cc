#include "fs/transaction/session_runner.h"

#include "base/counter.h"

namespace tandemfs {
namespace {

Counter resolved_operation_count("fs.operations_found_committed");

}  // namespace

Task<Status> SessionRunner::wait_for_state_change() {
  if (permanent_error_) {
    co_return make_error(EIO);
  }
  co_await state_changed_.wait();
  co_return {};
}

Task<Result<bool>> SessionRunner::wait_for_record(RecordId record) {
  return run_in_session<TransactionContext>(
      [this, record](TransactionContext& session) -> Task<Result<bool>> {
        if (session.journal->get_id() != record.journal_id) {
          co_return is_record_committed(record.journal_id, record.sequence);
        }
        co_await session.journal->wait_until_durable(record.sequence);
        co_return true;
      });
}

bool SessionRunner::is_record_committed(uint64_t journal_id, uint64_t sequence) const {
  const bool is_committed = sequence <= journal_results_.at(journal_id);
  resolved_operation_count.add(is_committed ? 1 : 0);
  return is_committed;
}

}  // namespace tandemfs
