#pragma once

// Keeps a node a member of the cluster, and hides the gaps from its callers.
//
// When a session ends, all its work is cancelled and the node joins again. The replayed journal
// tells which records took effect. An operation that waited for such a record returns its result,
// and any other runs again. A call that has returned was durable, so it needs no repetition.
//
// Invariant: an operation returns only after the block server has accepted a request that the
// session sent after the operation's start. That is a journal write or a ping.

#include <map>

#include "base/planted_bug.h"
#include "fs/operations/space_manager.h"
#include "fs/transaction/transaction.h"

namespace tandemfs {

// Determines only whether an operation's admission is confirmed before or after its transaction.
enum class OperationKind { kQuery, kChange };

class SessionSupervisor {
 public:
  SessionSupervisor(Network& network, MountOptions options);
  SessionSupervisor(const SessionSupervisor&) = delete;
  SessionSupervisor& operator=(const SessionSupervisor&) = delete;
  ~SessionSupervisor();

  // Waits for the first session, or a permanent refusal.
  Task<Status> start();
  // Closes the journal and leaves the cluster.
  Task<> stop();

  LocalNode& get_node() { return node_; }
  // Returns null while operations stall.
  Session* find_session() const { return is_ready_ ? session_.get() : nullptr; }
  // The table moves at the start and the end of each session.
  NodeFileLocks& get_file_lock_table() {
    return session_ ? session_->locks->get_file_locks() : node_.file_locks;
  }

  // Runs `work(session)`, from the start in each new session, until it finishes.
  template <typename Work>
  std::invoke_result_t<Work&, Session&> run_in_session(Work work) {
    for (;;) {
      while (!is_ready_) {
        CO_TRY(co_await wait_for_state_change());
      }
      if (auto result = co_await session_->scope.run(work(*session_))) {
        co_return std::move(*result);
      }
    }
  }

  // Runs the transaction `body` exactly once, however many sessions that takes.
  template <typename Body>
  std::invoke_result_t<Body&, Transaction&> run_operation(
      Body body, OperationKind kind = OperationKind::kQuery) {
    using OperationResult =
        decltype(std::declval<std::invoke_result_t<Body&, Transaction&>>().await_resume());
    std::optional<OperationResult> result;
    std::optional<Completion> completion;
    uint64_t journal_id = 0;
    bool needs_confirmation = false;
    const auto attempt = [&](Session& session) -> Task<Status> {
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
      if (completion->durable_sequence != 0) {
        co_await session.journal->wait_until_durable(completion->durable_sequence);
      }
      co_return {};
    };
    CO_TRY(co_await run_in_session(attempt));
    if (completion->reference) {
      completion->reference->pass_to_caller();
    }
    co_return std::move(*result);
  }

 private:
  // Fails with EIO once the node has been refused for good.
  Task<Status> wait_for_state_change();
  bool is_record_committed(uint64_t journal_id, uint64_t sequence) const;

  Task<> supervise();
  // Requires node_.superblock.
  void start_membership_client();
  // Fails with ESTALE if the volume has been restored since the earlier sessions.
  Task<Status> verify_incarnation(BlockDevice& device, const Superblock& superblock);
  // Fails unless `device` holds the volume of the earlier sessions, with their durable records.
  Task<Result<Superblock>> read_verified_superblock(BlockDevice& device);
  Task<Result<std::unique_ptr<BlockClient>>> connect_to_array();
  // Returns why the session ended. Fails only for a permanent refusal.
  Task<Result<Error>> run_session();
  Task<Status> open_session(Registration admission);
  Task<Status> read_previous_outcome();
  Task<> fail_as_crashed(Error error);
  // This node's part of the recovery from a block-server restart: verifies and trims its journal.
  Task<Status> restore_journal(BlockDevice& device);
  void end_session();
  // Sets JournalHeader::has_unmounted whenever there is no session that could close the journal.
  Task<> record_unmount_between_sessions();
  Task<Status> record_unmount();

  Network& network_;
  LocalNode node_;
  Registration last_admission_;
  // Of the last journal that this process has had, other than that of session_.
  std::optional<JournalTail> previous_tail_;
  DurableView inherited_view_;
  // The last sequence that took effect, for each earlier journal of this process.
  std::map<uint64_t, uint64_t> journal_outcomes_;
  std::unique_ptr<Session> session_;
  std::unique_ptr<SpaceManager> space_manager_;
  bool is_ready_ = false;
  std::optional<Error> refusal_;
  WaitQueue state_changed_;
  WaitQueue session_ended_;
  TaskScope scope_;
};

}  // namespace tandemfs
