#include "fs/transaction/session_runner.h"

#include "base/counter.h"
#include "base/planted_bug.h"
#include "fs/transaction/wait_latencies.h"

namespace tandemfs {
namespace {

Counter resolved_operation_count("fs.operations_found_committed");

// Each takes about 3 KiB, and up to 16 KiB for the images of pages.
constexpr size_t kMaxIdleCallCount = 128;

}  // namespace

SessionRunner::~SessionRunner() {
  for (Call& call : active_calls_) {
    call.runner = nullptr;
  }
}

void SessionRunner::interrupt_calls() {
  idle_calls_.clear();
  for (Call& call : active_calls_) {
    call.interrupt();
  }
}

SessionRunner::Call& SessionRunner::acquire_call(OperationOptions options) {
  if (idle_calls_.empty()) {
    idle_calls_.push_back(std::make_unique<Call>());
  }
  Call& call = *idle_calls_.back().release();
  idle_calls_.pop_back();
  active_calls_.push_back(call);
  call.runner = this;
  call.state = Call::State::kNew;
  call.is_awaited = false;
  call.options = options;
  return call;
}

void SessionRunner::release_call(Call& call) {
  std::unique_ptr<Call> owned(&call);
  call.unlink();
  if (call.runner != nullptr && call.runner->idle_calls_.size() < kMaxIdleCallCount) {
    call.runner->idle_calls_.push_back(std::move(owned));
  }
}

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
          co_return is_record_committed(record.journal_id, record.sequence) ||
              is_bug_planted(PlantedBug::kIgnoreLostCreate);
        }
        const Instant start_time = get_time();
        co_await session.journal->wait_until_durable(record.sequence);
        journal_wait_latency.record(get_time() - start_time);
        co_return true;
      });
}

bool SessionRunner::is_record_committed(uint64_t journal_id, uint64_t sequence) const {
  const bool is_committed = sequence <= journal_results_.at(journal_id);
  resolved_operation_count.add(is_committed ? 1 : 0);
  return is_committed;
}

bool SessionRunner::Call::try_complete() {
  if (state == State::kNew) {
    if (options.latency != nullptr) {
      start_time = get_time();
    }
    state = State::kStalled;
    if (runner->ready_session_ != nullptr) {
      start_execution();
    }
  }
  return state == State::kCompleted;
}

std::coroutine_handle<> SessionRunner::Call::wait_for_completion() {
  is_awaited = true;
  return state == State::kExecuting ? executor->continue_execution() : start_recovery();
}

void SessionRunner::Call::start_execution() {
  if (!executor) {
    executor.emplace(*runner->ready_session_);
    journal_id = runner->ready_session_->journal->get_id();
  }
  state = State::kExecuting;
  if (executor->start_execution(*body, completion, options.kind)) {
    state = State::kCompleted;
  }
}

void SessionRunner::Call::interrupt() {
  executor.reset();
  if (state == State::kExecuting) {
    state = State::kStalled;
    if (is_awaited) {
      recovery_waiter.suspend(start_recovery());
      recovery_waiter.wake();
    }
  }
}

std::coroutine_handle<> SessionRunner::Call::start_recovery() {
  recovery = continue_in_next_session();
  return recovery.await_suspend(std::noop_coroutine());
}

// Ends by resuming another coroutine, which may destroy this one.
Task<> SessionRunner::Call::continue_in_next_session() {
  Status status;
  while (status && runner->ready_session_ == nullptr) {
    status = co_await runner->wait_for_state_change();
  }
  if (!status) {
    completion.reset();
    body->set_error(std::move(status.error()));
  } else if (!completion.is_finished || completion.needs_confirmation ||
             !runner->is_record_committed(journal_id, completion.durable_sequence) ||
             is_bug_planted(PlantedBug::kReexecuteCommittedOperation)) {
    completion.reset();
    start_execution();
  }
  co_await transfer_to(state == State::kExecuting ? executor->continue_execution()
                                                  : body->get_continuation());
}

void SessionRunner::Call::deliver_result() {
  if (completion.reference) {
    completion.reference->pass_to_caller();
  }
  if (options.unawaited_record != nullptr && completion.has_appended) {
    *options.unawaited_record = {journal_id, completion.unawaited_sequence};
  }
  if (options.latency != nullptr) {
    options.latency->record(get_time() - start_time);
  }
}

void SessionRunner::Call::cancel() {
  if (state == State::kExecuting) {
    executor.reset();
  }
  if (recovery) {
    recovery_waiter.ListHook::unlink();
    recovery = {};
  }
  completion.reset();
}

}  // namespace tandemfs
