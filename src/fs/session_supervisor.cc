#include "fs/session_supervisor.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "fs/volume_growth.h"
#include "journal/replay.h"

namespace tandemfs {
namespace {

Counter rejoin_count("fs.rejoins");
Counter redo_count("fs.operations_redone");
Counter redo_conflict_count("fs.redo_conflicts");
Counter resolved_operation_count("fs.operations_found_committed");

constexpr size_t kRestoredReferencesPerBatch = 256;

// The first reason for which a session must end.
class SessionEnd {
 public:
  Task<> watch(Task<Error> failure) { report(co_await failure); }
  Task<> watch_for_error(Task<Status> work) {
    if (const Status status = co_await work; !status) {
      report(status.error());
    }
  }
  Task<Error> wait() {
    co_await event_.wait();
    co_return reason_;
  }

 private:
  void report(Error reason) {
    if (!event_.is_set()) {
      reason_ = std::move(reason);
      event_.set();
    }
  }

  Event event_;
  Error reason_;
};

Task<Error> wait_for_expulsion(ViewTracker& views, Registration admission) {
  while (views.get_view().is_member(admission)) {
    co_await views.wait_for_change();
  }
  co_return Error{ESTALE, "the coordinator has ended its admission"};
}

// Tells the lock service again of the inodes that the node's callers reference.
Task<> restore_references(Session& session) {
  const std::vector<ResourceId> resources = session.node.references.get_referenced_resources();
  const auto restore = [&](ResourceId resource) -> Task<> {
    (co_await session.locks->acquire(resource, LockMode::kShared)).return_when_idle();
  };
  TaskScope scope;
  for (size_t index = 0; index < resources.size(); ++index) {
    scope.spawn(restore(resources[index]));
    if ((index + 1) % kRestoredReferencesPerBatch == 0) {
      co_await scope.join();
    }
  }
  co_await scope.join();
}

void report_lost_operation(LocalNode& node, const Redo& redo, const Error& cause) {
  redo_conflict_count.add();
  if (!redo.affected_inode) {
    spdlog::warn("a removal that was not yet durable has no effect: {}", cause.to_string());
  } else if (const InodeId inode = node.references.resolve_alias(*redo.affected_inode);
             node.incomplete_inodes.record_loss(inode, node.last_file_handle)) {
    spdlog::error("inode {} lost a change that was not yet durable; its writers get EIO: {}",
                  inode.number, cause.to_string());
  }
}

}  // namespace

SessionSupervisor::SessionSupervisor(Network& network, MountOptions options)
    : network_(network), node_{.options = std::move(options)} {
  node_.options.locks.sends_values = !node_.options.optimizations.disables_value_block;
}

SessionSupervisor::~SessionSupervisor() {
  scope_.close();
  end_session();
}

Task<Status> SessionSupervisor::start() {
  scope_.spawn(supervise());
  while (!is_ready_ && !refusal_) {
    co_await state_changed_.wait();
  }
  co_return refusal_ ? tl::unexpected(*refusal_) : Status();
}

Task<> SessionSupervisor::stop() {
  node_.references.drop_all_references();
  const Status status = co_await run_in_session([this](Session& session) -> Task<Status> {
    co_await space_manager_->release_all_space();
    co_await session.discards.discard_remaining(std::chrono::seconds(1));
    session.is_unmounting = true;
    co_await session.journal->close();
    co_return {};
  });
  scope_.close();
  end_session();
  if (status) {
    co_await node_.membership->leave();
  }
  refusal_ = Error{ESHUTDOWN};
}

Task<Status> SessionSupervisor::wait_for_state_change() {
  if (refusal_) {
    co_return make_error(EIO);
  }
  co_await state_changed_.wait();
  co_return {};
}

Result<bool> SessionSupervisor::is_record_committed(uint64_t journal_id, uint64_t sequence) const {
  const auto outcome = journal_outcomes_.find(journal_id);
  if (outcome == journal_outcomes_.end()) {
    return make_error(EIO, "another process has used this node id meanwhile");
  }
  resolved_operation_count.add(sequence <= outcome->second ? 1 : 0);
  return sequence <= outcome->second;
}

Task<> SessionSupervisor::supervise() {
  for (;;) {
    const Result<Error> reason = co_await run_session();
    end_session();
    // Abandoning lets the coordinator reassign the locks before the lease ends.
    while (node_.entry_lock_count > 0) {
      co_await node_.entry_locks_destroyed.wait();
    }
    if (node_.membership) {
      node_.membership->abandon((reason ? *reason : reason.error()).to_string());
    }
    if (!reason) {
      if (node_.has_rejoined) {
        spdlog::critical("node {} cannot rejoin, and fails all operations: {}",
                         node_.options.node_id, reason.error().to_string());
      }
      refusal_ = reason.error();
      state_changed_.notify_all();
      co_return;
    }
    spdlog::warn("node {} stalls its operations and rejoins: {}", node_.options.node_id,
                 reason->to_string());
    rejoin_count.add();
    co_await sleep_for(node_.options.cluster.lease / 100);
  }
}

void SessionSupervisor::end_session() {
  is_ready_ = false;
  if (session_) {
    session_->close();
    node_.has_rejoined = node_.has_rejoined || session_->journal != nullptr;
  }
  space_manager_.reset();
  session_.reset();
}

Task<Result<std::unique_ptr<BlockClient>>> SessionSupervisor::connect_to_array() {
  const ClusterConfig& cluster = node_.options.cluster;
  const bool is_first_contact = !node_.membership;
  for (Instant log_time = get_time() + cluster.lease;; co_await sleep_for(cluster.lease / 40)) {
    auto device =
        co_await BlockClient::connect(network_, cluster.block_server, cluster.lease * 3 / 4);
    const Result<Superblock> superblock =
        device ? co_await read_superblock(**device) : tl::unexpected(device.error());
    if (superblock && (is_first_contact || superblock->volume_id == node_.superblock.volume_id)) {
      node_.superblock = *superblock;
      co_return device;
    }
    const Error error = superblock ? Error{ENXIO, "it serves another volume"} : superblock.error();
    const bool is_refusal =
        device ? error.code != ENOTCONN : error.code == EACCES || error.code == EPROTO;
    if (is_first_contact && is_refusal) {
      co_return tl::unexpected(error);
    }
    if (get_time() >= log_time) {
      spdlog::warn("node {} is waiting for the block server at {}: {}", node_.options.node_id,
                   cluster.block_server.to_string(), error.to_string());
      log_time = get_time() + 5 * cluster.lease;
    }
  }
}

Task<Result<Error>> SessionSupervisor::run_session() {
  const MountOptions& options = node_.options;
  if (node_.membership) {
    co_await wait_until_lock_servers_reachable(network_, options.cluster,
                                               node_.membership->get_view_tracker());
  }
  std::unique_ptr<BlockClient> device = CO_TRY(co_await connect_to_array());
  if (options.node_id >= node_.superblock.slot_count) {
    co_return make_error(EINVAL, fmt::format("node id {} is out of range: the volume has {} slots",
                                             options.node_id, node_.superblock.slot_count));
  }
  if (!node_.membership) {
    node_.membership = MembershipClient::create(network_, options.cluster, options.node_id,
                                                replay_journals, trim_journal);
  }
  const Registration admission = CO_TRY(co_await node_.membership->join());
  session_ = std::make_unique<Session>(node_, network_, std::move(device), admission);

  SessionEnd end;
  TaskScope watchers;
  watchers.spawn(end.watch(session_->device->wait_for_failure()));
  watchers.spawn(end.watch(session_->locks->wait_for_failure()));
  watchers.spawn(end.watch(wait_for_expulsion(node_.membership->get_view_tracker(), admission)));
  watchers.spawn(end.watch_for_error(open_session(admission)));
  const Error reason = co_await end.wait();
  // Cancelling open_session destroys guards, which must no longer release their locks.
  session_->close();
  if (!std::exchange(is_ready_, false) && reason.code == EIO && !node_.has_rejoined) {
    co_return tl::unexpected(reason);
  }
  co_return reason;
}

Task<Status> SessionSupervisor::read_previous_outcome() {
  const JournalOutcome outcome = CO_TRY(
      co_await Journal::read_outcome(*session_->device, node_.superblock, node_.options.node_id));
  const uint64_t journal_id = *std::exchange(unresolved_journal_id_, std::nullopt);
  if (outcome.journal_id == journal_id) {
    journal_outcomes_[journal_id] = outcome.last_sequence;
  }
  // The entries of the log precede those that an interrupted apply_redo_log left.
  for (; !node_.redo_log.empty(); node_.redo_log.pop_back()) {
    Redo& redo = node_.redo_log.back();
    if (outcome.journal_id == journal_id && redo.sequence > outcome.last_sequence) {
      lost_operations_.push_front(std::move(redo));
    } else if (outcome.journal_id != journal_id) {
      report_lost_operation(node_, redo, is_record_committed(journal_id, redo.sequence).error());
    }
  }
  co_return {};
}

Task<> SessionSupervisor::apply_redo_log() {
  for (; !lost_operations_.empty(); lost_operations_.pop_front()) {
    const Redo& redo = lost_operations_.front();
    // Nothing here waits for durability, so a commit logs its redo again and returns at once.
    Completion completion;
    Transaction transaction(*session_, completion);
    transaction.is_acknowledged = true;
    const Status status = co_await transaction.run(redo.apply);
    redo_count.add();
    if (!status) {
      report_lost_operation(node_, redo, status.error());
    }
  }
}

Task<Status> SessionSupervisor::open_session(Registration admission) {
  Session& session = *session_;
  const uint32_t slot = node_.options.node_id;
  CO_TRY(co_await session.device->register_writer(admission));
  CO_TRY(co_await refresh_geometry(session));
  session.scope.spawn(follow_geometry(session));
  session.scope.spawn(session.discards.discard_continuously());
  if (unresolved_journal_id_) {
    CO_TRY(co_await read_previous_outcome());
  }
  session.journal = CO_TRY(
      co_await Journal::open(*session.device, node_.superblock, slot, node_.options.journal));
  unresolved_journal_id_ = session.journal->get_id();
  session.scope.spawn(restore_references(session));
  session.ledger_guard = co_await session.locks->acquire(
      Ledger::get_resource(node_.superblock, slot), LockMode::kExclusive);
  session.ledger = CO_TRY(co_await load_ledger(session, slot));
  space_manager_ = std::make_unique<SpaceManager>(session);
  co_await apply_redo_log();
  spdlog::info("node {} is serving with generation {}", slot, admission.generation);
  is_ready_ = true;
  state_changed_.notify_all();
  co_return {};
}

}  // namespace tandemfs
