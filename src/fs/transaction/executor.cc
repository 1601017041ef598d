#include "fs/transaction/executor.h"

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
      Task<Status> task;
      if (error_code_ == kRestart) {
        task = transaction.begin_restart();
      } else if (error_code_ == 0 && !transaction.preparations_.empty()) {
        task = transaction.run_preparations();
      } else if (!transaction.is_ready_to_finish()) {
        co_await transaction.wait_until_ready_to_finish();
      }
      if (task) {
        if (Status status = co_await std::exchange(task, {}); !status) {
          error_code_ = status.error().code;
          body_->set_error(std::move(status.error()));
        }
      }
      if (error_code_ != kRestart) {
        try_finish();
        continue;
      }
      for (Transaction::HeldLock& held : transaction.begin_lock_waits()) {
        if (!transaction.accept_guard(held, co_await transaction.request_lock(held))) {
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
      co_await queue->wait();
    }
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
