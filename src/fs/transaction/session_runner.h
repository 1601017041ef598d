#pragma once

// Runs callers' work in the node's current session, and hides the gaps between sessions.
//
// When a session ends, all its work is cancelled and the node joins again. The replayed journal
// tells which records took effect. An operation that waited for such a record returns its result,
// and any other runs again. A call that has returned was durable, so it needs no repetition.
//
// Invariant: an operation returns only after the block server has accepted a request that the
// session sent after the operation's start. That is a journal write or a ping. A lease that the
// node trusts at some time after that start replaces the ping.

#include <map>

#include "fs/transaction/executor.h"
#include "runtime/latency_histogram.h"

namespace tandemfs {

struct OperationOptions {
  OperationKind kind = OperationKind::kQuery;
  LatencyHistogram* latency = nullptr;
  RecordId* unawaited_record = nullptr;  // Receives the record of a kUnawaitedChange.
};

class SessionRunner {
 public:
  SessionRunner(const SessionRunner&) = delete;
  SessionRunner& operator=(const SessionRunner&) = delete;

  // Runs `work(session)`, from the start in each new session, until it finishes.
  template <typename Context, typename Work>
  std::invoke_result_t<Work&, Context&> run_in_session(Work work) {
    for (;;) {
      while (ready_session_ == nullptr) {
        CO_TRY(co_await wait_for_state_change());
      }
      if (auto result =
              co_await ready_session_->scope.run(work(static_cast<Context&>(*ready_session_)))) {
        co_return std::move(*result);
      }
    }
  }

  // Runs the transaction `body` exactly once, however many sessions that takes. The task has no
  // coroutine frame, and its await_ready runs the transaction as far as that needs no wait.
  template <typename Body>
  Task<BodyResult<Body>> run_operation(Body body, OperationOptions options = {}) {
    return emplace_operation([&] { return std::move(body); }, options);
  }

  // The same for the body that `make_body()` returns. If that has a member function
  // `Task<Status> finish_operation()`, a success also waits for the task, unless it is empty.
  template <typename Factory, typename Body = std::invoke_result_t<const Factory&>>
  Task<BodyResult<Body>> emplace_operation(const Factory& make_body, OperationOptions options) {
    static_assert(sizeof(Operation<Body>) <= sizeof(Call::storage));
    Call& call = acquire_call(options);
    return Task<BodyResult<Body>>(*new (call.storage.data()) Operation<Body>(call, make_body));
  }

  // Returns whether `record` has taken effect, once it is durable or its session has ended.
  Task<Result<bool>> wait_for_record(RecordId record);

 protected:
  SessionRunner() = default;
  ~SessionRunner();

  // Cancels the transactions of all operations. Call it between closing and destroying a session.
  void interrupt_calls();

  TransactionContext* ready_session_ = nullptr;
  std::optional<Error> permanent_error_;  // Once it is set, there is no further session.
  WaitQueue state_changed_;               // Notified when either of those has been set.
  // The last sequence that took effect, for each earlier journal of this process.
  std::map<uint64_t, uint64_t> journal_results_;

 private:
  // The part of an operation that is independent of its body. It serves one operation after
  // another.
  struct Call : ListHook {
    enum class State : uint8_t { kNew, kExecuting, kStalled, kCompleted };

    bool try_complete();
    // Returns the coroutine to resume. Resumes the body's continuation once the result is ready.
    std::coroutine_handle<> wait_for_completion();
    void start_execution();
    void interrupt();
    std::coroutine_handle<> start_recovery();
    Task<> continue_in_next_session();
    // Passes the reference, if any, to the caller and records the latency.
    void deliver_result();
    void cancel();

    SessionRunner* runner = nullptr;  // Null once it has been destroyed.
    State state = State::kNew;
    bool is_awaited = false;
    OperationOptions options;
    Instant start_time;
    TransactionBody* body = nullptr;
    alignas(std::max_align_t) std::array<std::byte, 640> storage;  // Of the Operation.
    Completion completion;
    std::optional<TransactionExecutor> executor;
    uint64_t journal_id = 0;  // Of the executor's session.
    Task<> recovery;
    Waiter recovery_waiter;
  };

  template <typename Body>
  class Operation;

  Call& acquire_call(OperationOptions options);
  static void release_call(Call& call);
  // Fails with EIO after a permanent error.
  Task<Status> wait_for_state_change();
  bool is_record_committed(uint64_t journal_id, uint64_t sequence) const;

  IntrusiveList<Call> active_calls_;  // Each is owned by the Task of its operation.
  std::vector<std::unique_ptr<Call>> idle_calls_;
};

template <typename Body>
class SessionRunner::Operation final : public TaskSource<BodyResult<Body>>,
                                       TypedTransactionBody<Body> {
 public:
  Operation(Call& call, const auto& make_body)
      : TypedTransactionBody<Body>(make_body), call_(call) {
    call.body = this;
  }

  bool try_complete() override { return call_.try_complete() && !start_epilogue(); }

  std::coroutine_handle<> wait_for_completion(std::coroutine_handle<> continuation) override {
    this->continuation_ = continuation;
    return call_.try_complete() ? get_continuation() : call_.wait_for_completion();
  }

  BodyResult<Body> take_result() override {
    call_.deliver_result();
    return std::move(this->result_);
  }

  void destroy() override {
    Call& call = call_;
    call.cancel();
    this->~Operation();
    release_call(call);
  }

 private:
  std::coroutine_handle<> get_continuation() override {
    call_.state = Call::State::kCompleted;
    return start_epilogue() ? epilogue_.await_suspend(this->continuation_) : this->continuation_;
  }

  // Returns whether there is one.
  bool start_epilogue() {
    if constexpr (requires { this->body_.finish_operation(); }) {
      if (!epilogue_ && this->result_) {
        if (Task<Status> task = this->body_.finish_operation()) {
          epilogue_ = run_epilogue(std::move(task));
        }
      }
    }
    return static_cast<bool>(epilogue_);
  }

  Task<> run_epilogue(Task<Status> task) {
    if (Status status = co_await task; !status) {
      call_.completion.reference.reset();
      this->set_error(std::move(status.error()));
    }
  }

  Call& call_;
  Task<> epilogue_;
};

}  // namespace tandemfs
