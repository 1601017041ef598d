#pragma once

// Runs transactions: repeats a body until it needs no restart, commits if it has succeeded,
// releases the locks, and waits for the record on which the result depends. The result was valid
// at a moment when the node had its lease.

#include "fs/transaction/transaction.h"
#include "runtime/latency_histogram.h"

namespace tandemfs {

// Who receives the result of a transaction. A caller gets it only after the session has confirmed
// its admission; see session_runner.h.
enum class OperationKind : uint8_t {
  kBackground,
  kQuery,            // The confirmation precedes the transaction.
  kChange,           // The journal write is the confirmation. If there is none, a ping follows.
  kConfirmedQuery,   // The caller has had a confirmation since its call began.
  kUnawaitedChange,  // A kChange whose caller waits for the appended record itself.
};

template <typename Body>
using BodyResult = std::invoke_result_t<Body&, Transaction&>;

// A body, the result of its latest run, and the coroutine that waits for that.
class TransactionBody {
 public:
  // Returns the result's error code, or 0.
  virtual int run_body(Transaction& transaction) = 0;
  virtual void set_error(Error error) = 0;
  // Returns the coroutine to resume at the end of an execution that had to wait.
  virtual std::coroutine_handle<> get_continuation() = 0;

 protected:
  ~TransactionBody() = default;
};

template <typename Body>
class TypedTransactionBody : public TransactionBody {
 public:
  // Constructs the body from the result of `make_body()`, so it need not be movable.
  explicit TypedTransactionBody(const auto& make_body) : body_(make_body()) {}

  int run_body(Transaction& transaction) final {
    std::destroy_at(&result_);
    new (&result_) BodyResult<Body>(body_(transaction));  // Without a move.
    return result_ ? 0 : result_.error().code;
  }
  void set_error(Error error) final { result_ = tl::unexpected(std::move(error)); }
  std::coroutine_handle<> get_continuation() override { return continuation_; }

 protected:
  ~TypedTransactionBody() = default;

  Body body_;
  BodyResult<Body> result_ = make_error(kRestart);
  std::coroutine_handle<> continuation_;
};

// Runs one transaction at a time. All waits use one coroutine frame, which serves later
// transactions too. Destruction cancels the transaction in progress.
class TransactionExecutor {
 public:
  // Uses the session's own slot allocator unless `slot_allocator` is given.
  explicit TransactionExecutor(TransactionContext& session, SlotAllocator* slot_allocator = nullptr)
      : session_(session), transaction_(session, slot_allocator) {}

  // Runs `body` as far as it can without a wait, and returns whether its result is ready.
  bool start_execution(TransactionBody& body, Completion& completion, OperationKind kind);
  // Otherwise, resume the returned coroutine. It resumes the body's continuation at the end.
  std::coroutine_handle<> continue_execution();

 private:
  Task<> serve_transactions();
  // Records the time since wait_start_time_, and starts the next wait.
  void record_wait(LatencyHistogram& latency);
  void run_body();
  // Commits or aborts, unless that needs a wait.
  void try_finish();

  TransactionContext& session_;
  Transaction transaction_;
  TransactionBody* body_ = nullptr;
  Completion* completion_ = nullptr;
  OperationKind kind_ = OperationKind::kBackground;
  int error_code_ = 0;  // Of the body's result.
  Instant wait_start_time_;
  Task<> server_;
};

namespace detail {

template <typename Body>
class TransactionAwaiter final : TypedTransactionBody<std::reference_wrapper<Body>> {
 public:
  TransactionAwaiter(TransactionContext& session, Body& body, SlotAllocator* slot_allocator)
      : TransactionAwaiter::TypedTransactionBody([&] { return std::ref(body); }),
        executor_(session, slot_allocator) {}

  bool await_ready() {
    return executor_.start_execution(*this, completion_, OperationKind::kBackground);
  }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> continuation) {
    this->continuation_ = continuation;
    return executor_.continue_execution();
  }
  BodyResult<Body> await_resume() { return std::move(this->result_); }

 private:
  Completion completion_;
  TransactionExecutor executor_;
};

}  // namespace detail

// Runs a transaction that no caller of the filesystem is waiting to be answered for exactly once:
// it is simply cancelled with the session.
template <typename Body>
Task<BodyResult<Body>> run_transaction(TransactionContext& session, Body body,
                                       SlotAllocator* slot_allocator = nullptr) {
  co_return co_await detail::TransactionAwaiter(session, body, slot_allocator);
}

}  // namespace tandemfs
