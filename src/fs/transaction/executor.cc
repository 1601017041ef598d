#include "fs/transaction/executor.h"

#include "fs/transaction/wait_latencies.h"

namespace tandemfs {

bool TransactionExecutor::start_execution(TransactionBody& body, Completion& completion,
                                          OperationKind kind) {
  body_ = &body;
  completion_ = &completion;
  kind_ = kind;
  transaction_.has_caller = kind != OperationKind::kBackground;
  completion.needs_confirmation = kind == OperationKind::kQuery && !session_.is_lease_trusted();
  if (completion.needs_confirmation) {
    return false;
  }
  run_body();
  return completion.is_finished && !completion.needs_confirmation &&
         completion.durable_sequence == 0;
}

std::coroutine_handle<> TransactionExecutor::continue_execution() {
  if (!server_) {
    server_ = serve_transactions();
  }
  return server_.await_suspend(std::noop_coroutine());
}

Task<> TransactionExecutor::serve_transactions() {
  Transaction& transaction = transaction_;
  for (;; co_await transfer_to(body_->get_continuation())) {
    if (!completion_->is_finished && completion_->needs_confirmation) {
      co_await session_.confirm_admission();
      run_body();
    }
    while (!completion_->is_finished) {
      wait_start_time_ = get_time();
      LatencyHistogram* task_latency = &other_wait_latency;
      Task<Status> task;
      if (error_code_ == kRestart) {
        if (transaction.coalescable_request_) {
          task_latency = &lock_wait_latency;
        } else if (!transaction.page_requests_.empty()) {
          task_latency = &page_wait_latency;
        }
        task = transaction.begin_restart();
      } else if (error_code_ == 0 && !transaction.preparations_.empty()) {
        task = transaction.run_preparations();
      } else if (!transaction.is_ready_to_finish()) {
        co_await transaction.wait_until_ready_to_finish();
        record_wait(other_wait_latency);
      }
      if (task) {
        if (Status status = co_await std::exchange(task, {}); !status) {
          error_code_ = status.error().code;
          body_->set_error(std::move(status.error()));
        }
        record_wait(*task_latency);
      }
      if (error_code_ != kRestart) {
        try_finish();
        continue;
      }
      for (Transaction::HeldLock& held : transaction.begin_lock_waits()) {
        LockGuard guard = co_await transaction.request_lock(held);
        record_wait(lock_wait_latency);
        if (!transaction.accept_guard(held, std::move(guard))) {
          break;
        }
      }
      transaction.end_restart();
      run_body();
    }
    if (completion_->needs_confirmation) {
      co_await session_.confirm_admission();
    }
    if (WaitQueue* const queue =
            completion_->durable_sequence != 0
                ? session_.journal->request_durability(completion_->durable_sequence)
                : nullptr) {
      wait_start_time_ = get_time();
      co_await queue->wait();
      record_wait(journal_wait_latency);
    }
  }
}

void TransactionExecutor::record_wait(LatencyHistogram& latency) {
  if (kind_ != OperationKind::kBackground) {
    const Instant now = get_time();
    latency.record(now - std::exchange(wait_start_time_, now));
  }
}

void TransactionExecutor::run_body() {
  error_code_ = body_->run_body(transaction_);
  if (error_code_ != kRestart) {
    try_finish();
  }
}

void TransactionExecutor::try_finish() {
  const bool has_succeeded = error_code_ == 0;
  if ((has_succeeded && !transaction_.preparations_.empty()) ||
      !transaction_.is_ready_to_finish()) {
    return;
  }
  if (has_succeeded && !transaction_.try_commit(*completion_)) {
    error_code_ = kRestart;
    return;
  }
  completion_->is_finished = true;
  completion_->durable_sequence = transaction_.get_undurable_dependency();
  if (kind_ == OperationKind::kUnawaitedChange && completion_->has_appended) {
    completion_->unawaited_sequence = std::exchange(completion_->durable_sequence, 0);
  }
  const bool is_change =
      kind_ == OperationKind::kChange || kind_ == OperationKind::kUnawaitedChange;
  completion_->needs_confirmation =
      is_change && !completion_->has_appended && !session_.is_lease_trusted();
  transaction_.reset();
}

}  // namespace tandemfs
