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

#include "base/planted_bug.h"
#include "fs/transaction/transaction.h"

namespace tandemfs {

// Determines only whether an operation's admission is confirmed before or after its transaction.
enum class OperationKind { kQuery, kChange };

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

  // Runs the transaction `body` exactly once, however many sessions that takes. If
  // `unawaited_record` is set, a change returns once it has appended that record.
  template <typename Body>
  Task<BodyResult<Body>> run_operation(Body body, OperationKind kind = OperationKind::kQuery,
                                       RecordId* unawaited_record = nullptr) {
    std::optional<BodyResult<Body>> result;
    std::optional<Completion> completion;
    uint64_t journal_id = 0;
    bool needs_confirmation = false;
    const auto attempt = [&](TransactionContext& session) -> Task<Status> {
      if (result) {
        if (!needs_confirmation && is_record_committed(journal_id, completion->durable_sequence) &&
            !is_bug_planted(PlantedBug::kReexecuteCommittedOperation)) {
          co_return {};
        }
        result.reset();
      }
      if (kind == OperationKind::kQuery) {
        co_await session.confirm_admission();
      }
      journal_id = session.journal->get_id();
      completion.emplace();
      {
        Transaction transaction(session, *completion);
        transaction.has_caller = true;
        result = co_await transaction.run(body);
      }
      needs_confirmation = kind == OperationKind::kChange && !completion->has_appended;
      if (needs_confirmation) {
        co_await session.confirm_admission();
      }
      if (unawaited_record != nullptr && completion->has_appended) {
        *unawaited_record = {journal_id, completion->durable_sequence};
      } else if (completion->durable_sequence != 0) {
        co_await session.journal->wait_until_durable(completion->durable_sequence);
      }
      co_return {};
    };
    CO_TRY(co_await run_in_session<TransactionContext>(attempt));
    if (completion->reference) {
      completion->reference->pass_to_caller();
    }
    co_return std::move(*result);
  }

  // Returns whether `record` has taken effect, once it is durable or its session has ended.
  Task<Result<bool>> wait_for_record(RecordId record);

 protected:
  SessionRunner() = default;
  ~SessionRunner() = default;

  TransactionContext* ready_session_ = nullptr;
  std::optional<Error> permanent_error_;  // Once it is set, there is no further session.
  WaitQueue state_changed_;               // Notified when either of those has been set.
  // The last sequence that took effect, for each earlier journal of this process.
  std::map<uint64_t, uint64_t> journal_results_;

 private:
  // Fails with EIO after a permanent error.
  Task<Status> wait_for_state_change();
  bool is_record_committed(uint64_t journal_id, uint64_t sequence) const;
};

}  // namespace tandemfs
