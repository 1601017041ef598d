#include "fs/node/session_supervisor.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "format/incarnation.h"
#include "fs/allocation/join_progress.h"
#include "fs/allocation/volume_growth.h"
#include "fs/coherence/page_cache.h"
#include "fs/coherence/permission_subscriber.h"
#include "fs/coherence/size_subscriber.h"
#include "fs/node/handoff_monitor.h"
#include "journal/replay.h"

namespace tandemfs {
namespace {

Counter rejoin_count("fs.rejoins");
Counter fatal_error_count("fs.fatal_errors");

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

}  // namespace

SessionSupervisor::SessionSupervisor(Network& network, MountOptions options)
    : SessionProvider(std::move(options)), network_(network) {
  if (RestartRecorder* const recorder = node_.options.restart_recorder) {
    node_.options.journal.on_record_durable =
        std::bind_front(&RestartRecorder::record_journal_tail, recorder);
  }
  if (const auto state = std::exchange(node_.options.inherited_state, std::nullopt)) {
    node_.has_rejoined = true;
    node_.last_file_handle = state->last_file_handle;
    previous_tail_ = state->journal_tail;
    inherited_view_ = state->durable_view;
    inherited_identity_ = state->identity;
    for (const auto& [inode, count] : state->reference_counts) {
      node_.references.add_references(inode, count);
    }
  }
}

SessionSupervisor::~SessionSupervisor() {
  scope_.close();
  end_session();
}

Task<Status> SessionSupervisor::start() {
  scope_.spawn(supervise());
  while (ready_session_ == nullptr && !permanent_error_) {
    co_await state_changed_.wait();
  }
  co_return permanent_error_ ? tl::unexpected(*permanent_error_) : Status();
}

Task<> SessionSupervisor::stop() {
  node_.references.drop_all_references();
  scope_.spawn(record_unmount_between_sessions());
  const Status status = co_await run_in_session<Session>([this](Session& session) -> Task<Status> {
    co_await space_manager_->release_all_space();
    co_await session.discarder.discard_remaining(std::chrono::seconds(1));
    session.is_unmounting = true;
    co_await session.journal->close();
    co_return {};
  });
  scope_.close();
  end_session();
  if (status) {
    co_await node_.membership->leave();
  }
  permanent_error_ = Error{ESHUTDOWN};
}

Task<> SessionSupervisor::suspend_membership() {
  is_suspended_ = true;
  node_.membership->set_expects_successor(true);
  suspension_changed_.notify_all();
  if (!has_admission_) {
    co_return;
  }
  while (has_admission_) {
    co_await suspension_changed_.wait();
  }
  // The coordinator may give the replay of its journal to this process.
  ViewTracker& views = node_.membership->get_view_tracker();
  const auto wait_for_recovery = [&]() -> Task<> {
    for (;; co_await views.wait_for_change()) {
      const NodeState state = views.get_view().nodes[node_.options.node_id].state;
      if (state == NodeState::kAbsent || state == NodeState::kRejoining) {
        co_return;
      }
    }
  };
  co_await run_with_timeout(wait_for_recovery(), node_.options.cluster.lease);
}

void SessionSupervisor::resume_membership() {
  is_suspended_ = false;
  node_.membership->set_expects_successor(false);
  suspension_changed_.notify_all();
}

Task<Error> SessionSupervisor::wait_for_suspension() {
  while (!is_suspended_) {
    co_await suspension_changed_.wait();
  }
  co_return Error{ECANCELED, "its program is being reloaded"};
}

Task<> SessionSupervisor::record_unmount_between_sessions() {
  for (;; co_await session_ended_.wait()) {
    if (session_) {
      continue;
    }
    if (const Status status = co_await record_unmount(); !status) {
      spdlog::warn("node {} cannot record its unmount in its journal header: {}",
                   node_.options.node_id, status.error().to_string());
    }
  }
}

Task<Status> SessionSupervisor::record_unmount() {
  const ClusterConfig& cluster = node_.options.cluster;
  const Registration admission = last_admission_;
  const std::unique_ptr<BlockClient> device = CO_TRY(co_await BlockClient::connect_to_owner(
      network_, cluster.list_block_servers(), cluster.lease * 3 / 4));
  CO_TRY(co_await device->register_writer(admission));
  const uint64_t address = node_.superblock.get_journal_header_address(admission.slot);
  // The ended session's write of the header may still be in flight.
  for (bool is_written = false; !is_written;) {
    const Bytes sector = CO_TRY(co_await device->read(address, kSectorBytes));
    JournalHeader header = CO_TRY(decode_journal_header(node_.superblock, admission.slot, sector));
    header.has_unmounted = 1;
    const Bytes replacement = encode_journal_header(node_.superblock, admission.slot, header);
    is_written = CO_TRY(
        co_await device->compare_and_write(address, sector, replacement, Durability::kDurable));
  }
  co_return {};
}

Task<> SessionSupervisor::supervise() {
  for (;;) {
    const Result<Error> reason = co_await run_session();
    end_session();
    // Abandoning lets the coordinator reassign the locks before the lease ends.
    co_await PageCache::wait_for_dropped_pages(node_);
    if (node_.membership) {
      node_.membership->abandon((reason ? *reason : reason.error()).to_string(),
                                node_.file_locks.has_locks());
    }
    has_admission_ = false;
    suspension_changed_.notify_all();
    while (is_suspended_) {
      co_await suspension_changed_.wait();
    }
    if (!reason) {
      if (node_.has_rejoined) {
        const Error error{reason.error().code, "it cannot rejoin: " + reason.error().to_string()};
        co_await fail_as_crashed(error);
      }
      permanent_error_ = reason.error();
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
  ready_session_ = nullptr;
  if (session_) {
    session_->close();
    interrupt_calls();
    if (session_->journal) {
      node_.has_rejoined = true;
      previous_tail_ = session_->journal->copy_tail();
    }
  }
  space_manager_.reset();
  session_.reset();
  session_ended_.notify_all();
}

Task<Status> SessionSupervisor::restore_journal(BlockDevice& device) {
  // Until its session has ended, the node can still learn that a record is durable.
  while (session_) {
    co_await session_ended_.wait();
  }
  co_await PageCache::wait_for_dropped_pages(node_);
  const JournalArea area(device, node_.superblock, node_.options.node_id);
  const std::optional<JournalTail> tail = previous_tail_;
  if (tail) {
    CO_TRY(co_await verify_journal_tail(area, *tail));
  }
  co_return co_await trim_journal(device, area.get_slot(), tail.value_or(JournalTail{}));
}

void SessionSupervisor::start_membership_client() {
  const MountOptions& options = node_.options;
  node_.membership = MembershipClient::create(
      network_, options.cluster, options.node_id, replay_journals,
      std::bind_front(&SessionSupervisor::restore_journal, this), node_.incarnation);
  node_.membership->set_array_probe(
      [this] { return session_ ? session_->device->get_round_trip() : Duration::max(); });
  if (RestartRecorder* const recorder = options.restart_recorder) {
    const uint64_t volume_id = node_.superblock.volume_id;
    const uint64_t incarnation = node_.incarnation;
    const auto record_view = [=](RecordVersion version) {
      recorder->record_durable_view({volume_id, incarnation, version});
    };
    record_view(inherited_view_.version);  // Each later process then knows the volume.
    node_.membership->track_durable_record(inherited_view_.version, record_view);
    if (inherited_identity_) {
      inherited_identity_->has_verified_file_locks &= node_.file_locks.has_locks();
    }
    node_.membership->track_identity(inherited_identity_,
                                     std::bind_front(&RestartRecorder::record_identity, recorder));
    if (node_.has_rejoined && !inherited_identity_) {
      // `status` then reports the node until it is admitted.
      node_.membership->abandon("its process has been replaced", /*holds_file_locks=*/false);
    }
  }
}

Task<Status> SessionSupervisor::verify_incarnation(BlockDevice& device,
                                                   const Superblock& superblock) {
  const uint64_t incarnation = decode_incarnation(
      superblock, CO_TRY(co_await device.read(kIncarnationOffset, kSectorBytes)));
  if (!node_.membership) {
    node_.incarnation = superblock.volume_id == inherited_view_.volume_id
                            ? inherited_view_.incarnation
                            : incarnation;
  }
  // The lock servers refuse an earlier incarnation, and the current one may return.
  co_return incarnation > node_.incarnation ? tl::unexpected(make_incarnation_error()) : Status();
}

Task<Result<Superblock>> SessionSupervisor::read_verified_superblock(BlockDevice& device) {
  const Superblock superblock = CO_TRY(co_await read_superblock(device));
  // The error is permanent: this node's heartbeats would keep the other volume from being mounted.
  const uint64_t mounted_id =
      node_.membership ? node_.superblock.volume_id : inherited_view_.volume_id;
  if (mounted_id != 0 && superblock.volume_id != mounted_id) {
    co_return make_error(ESTALE, "the block server serves another volume");
  }
  CO_TRY(co_await verify_incarnation(device, superblock));
  if (previous_tail_) {
    const JournalArea area(device, superblock, node_.options.node_id);
    const Status status = co_await verify_journal_tail(area, *previous_tail_);
    // A restarted process must report its refusal to the lock servers, although it never joins.
    if (!status && status.error().code == EUCLEAN && !node_.membership &&
        superblock.volume_id == inherited_view_.volume_id) {
      node_.superblock = superblock;
      start_membership_client();
    }
    CO_TRY(status);
  }
  co_return superblock;
}

Task<Result<std::unique_ptr<BlockClient>>> SessionSupervisor::connect_to_array() {
  const ClusterConfig& cluster = node_.options.cluster;
  const bool is_first_contact = !node_.membership && !previous_tail_;
  for (Instant log_time = get_time() + cluster.lease;; co_await sleep_for(cluster.lease / 40)) {
    auto device = co_await BlockClient::connect_to_owner(network_, cluster.list_block_servers(),
                                                         cluster.lease * 3 / 4);
    const Result<Superblock> superblock =
        device ? co_await read_verified_superblock(**device) : tl::unexpected(device.error());
    if (superblock) {
      node_.superblock = *superblock;
      co_return device;
    }
    const Error& error = superblock.error();
    const bool is_refusal =
        device ? error.code != ENOTCONN : error.code == EACCES || error.code == EPROTO;
    if ((is_first_contact && is_refusal) || error.code == ESTALE) {
      co_return tl::unexpected(error);
    }
    if (get_time() >= log_time) {
      spdlog::warn("node {} is waiting for the block server at {}: {}", node_.options.node_id,
                   cluster.format_block_servers(), error.to_string());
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
    start_membership_client();
  }
  const Registration admission = CO_TRY(co_await node_.membership->join());
  if (!node_.membership->has_kept_file_locks()) {
    node_.file_locks.expire_locks();
  }
  // The block server has restarted during the join. The failed connection would end the admission.
  if (device->get_boot_id() != admission.boot_id) {
    device = CO_TRY(co_await connect_to_array());
  }
  last_admission_ = admission;
  has_admission_ = true;
  session_ = std::make_unique<Session>(node_, network_, std::move(device), admission);

  SessionEnd end;
  TaskScope watchers;
  watchers.spawn(end.watch(session_->device->wait_for_failure()));
  watchers.spawn(end.watch(session_->locks->wait_for_failure()));
  watchers.spawn(end.watch(wait_for_expulsion(node_.membership->get_view_tracker(), admission)));
  watchers.spawn(end.watch(
      wait_for_slow_handoffs(*session_->locks, *node_.membership, options.cluster.lease)));
  watchers.spawn(end.watch(wait_for_suspension()));
  watchers.spawn(end.watch_for_error(open_session(admission)));
  const Error reason = co_await end.wait();
  // Cancelling open_session destroys guards, which must no longer release their locks.
  session_->close();
  if (std::exchange(ready_session_, nullptr) == nullptr && reason.code == EIO &&
      !node_.has_rejoined) {
    co_return tl::unexpected(reason);
  }
  co_return reason;
}

Task<Status> SessionSupervisor::read_previous_outcome() {
  const SlotOutcome outcome = CO_TRY(
      co_await Journal::read_outcome(*session_->device, node_.superblock, node_.options.node_id));
  const JournalTail& tail = *previous_tail_;
  const std::optional<uint64_t> known_sequence = outcome.find_last_sequence(tail.journal_id);
  const uint64_t last_sequence = known_sequence.value_or(tail.durable_sequence);
  if (!known_sequence && tail.has_records_in_flight) {
    co_await fail_as_crashed({EIO,
                              "its journal header no longer has the result of its last calls, "
                              "because other processes have used its node id"});
  }
  if (last_sequence < tail.durable_sequence) {
    co_await fail_as_crashed(
        {EIO, fmt::format("the replay of its journal did not find the durable records {} to {}",
                          last_sequence + 1, tail.durable_sequence)});
  }
  journal_results_[tail.journal_id] = last_sequence;
  co_return {};
}

// Never returns.
Task<> SessionSupervisor::fail_as_crashed(Error error) {
  fatal_error_count.add();
  spdlog::critical("node {} fails as if it had crashed: {}", node_.options.node_id, error.message);
  if (node_.options.on_fatal_error) {
    node_.options.on_fatal_error(error);
  }
  co_await sleep_until(Instant::max());
}

Task<Status> SessionSupervisor::open_session(Registration admission) {
  Session& session = *session_;
  const uint32_t slot = node_.options.node_id;
  CO_TRY(co_await session.device->register_writer(admission));
  CO_TRY(co_await refresh_geometry(session));
  session.scope.spawn(follow_geometry(session));
  ViewTracker& views = node_.membership->get_view_tracker();
  session.scope.spawn(SizeSubscriber::follow_views(session));
  session.scope.spawn(PermissionSubscriber::follow_views(session));
  session.scope.spawn(session.discarder.discard_continuously());
  if (previous_tail_ && !journal_results_.contains(previous_tail_->journal_id)) {
    CO_TRY(co_await read_previous_outcome());
  }
  if (RestartRecorder* const recorder = node_.options.restart_recorder) {
    const SlotOutcome outcome =
        CO_TRY(co_await Journal::read_outcome(*session.device, node_.superblock, slot));
    recorder->record_journal_outcome(outcome);
  }
  if (const uint64_t journal_id = node_.file_lock_history.get_journal_id(); journal_id != 0) {
    const SlotOutcome outcome =
        CO_TRY(co_await Journal::read_outcome(*session.device, node_.superblock, slot));
    if (outcome.journal_id != journal_id) {
      node_.file_lock_history.clear();
    }
  }
  session.scope.spawn(node_.file_lock_history.follow_views(views));
  // Both locks precede the journal; see join_progress.h.
  co_await start_restoring_references(session);
  LockGuard space_guard = co_await session.locks->acquire(kSpaceResource, LockMode::kShared);
  node_.options.journal.own_previous_id = previous_tail_ ? previous_tail_->journal_id : 0;
  session.journal = CO_TRY(
      co_await Journal::open(*session.device, node_.superblock, slot, node_.options.journal));
  session.confirmation_batcher =
      std::make_unique<ConfirmationBatcher>(*session.device, *session.journal);
  node_.file_lock_history.record_journal_id(session.journal->get_id());
  session.slot_allocator_guard = co_await session.locks->acquire(
      SlotAllocator::get_resource(node_.superblock, slot), LockMode::kExclusive);
  session.slot_allocator = CO_TRY(co_await load_slot_allocator(session, slot));
  space_manager_ = std::make_unique<SpaceManager>(session, std::move(space_guard));
  if (session.locks->get_file_locks().has_locks()) {
    co_await node_.reclaim_file_locks(session);
  }
  node_.file_lock_history.set_baseline(views.get_view(), admission);
  node_.membership->report_reclaimed_file_locks();
  spdlog::info("node {} is serving with generation {}", slot, admission.generation);
  ready_session_ = &session;
  state_changed_.notify_all();
  co_return {};
}

}  // namespace tandemfs
