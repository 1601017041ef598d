#include "fs/coherence/file_locks.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/scope_exit.hpp>

#include "base/counter.h"
#include "format/incarnation.h"
#include "fs/coherence/session_provider.h"
#include "lock/node_file_locks.h"

namespace tandemfs {
namespace {

constexpr size_t kReclaimBatchSize = 1024;
// For each batch. Outlasts the recovery of a node that is asked.
constexpr int kProposalTimeoutLeases = 2;

Counter lost_holder_count("fs.lost_file_lock_holders");
Counter inherited_holder_count("fs.inherited_file_lock_holders");
Counter reclaimed_holder_count("fs.reclaimed_file_lock_holders");
Counter confirmed_proposal_count("fs.confirmed_file_lock_proposals");
Counter visited_holder_count("fs.file_lock_holders_visited_at_close");

FileLockOwner get_owner(const FileLockRequest& request) {
  return {request.inode, request.kind, request.lock.owner};
}

const RangeSet& get_held_ranges(const CoherenceContext& session, const FileLockRequest& request) {
  return session.locks->get_file_locks().get_ranges(get_owner(request).get_key(),
                                                    request.lock.owner);
}

FileLockRequest make_unlock_request(const FileLockOwner& owner) {
  return {.inode = owner.inode, .kind = owner.kind, .lock = {.owner = owner.id}};
}

bool is_expired(const CoherenceContext& session, const FileLockOwner& owner) {
  return session.locks->get_file_locks().is_expired(owner.get_key(), owner.id);
}

// Runs the tasks concurrently.
Task<> run_for_each_owner(std::span<const FileLockOwner> owners,
                          std::function<Task<>(FileLockOwner)> create_task) {
  TaskScope tasks;
  for (const FileLockOwner& owner : owners) {
    tasks.spawn(create_task(owner));
  }
  co_await tasks.join();
}

// An exclusive lock may protect other files, so it waits for the changes to all of them.
Task<> make_changes_durable(CoherenceContext& session, const FileLockRequest& request) {
  const InodeId inode = request.inode;
  const bool is_exclusive = get_held_ranges(session, request)
                                .find_segment(request.lock.range, FileLockType::kExclusive)
                                .has_value();
  const uint64_t sequence =
      std::max(is_exclusive ? session.last_call_sequence : 0,
               session.journal->get_dirty_sequence(get_inode_resource(inode)));
  if (sequence > session.journal->get_durable_sequence()) {
    co_await session.journal->wait_until_durable(sequence);
  }
}

Status convert_to_status(const FileLockMessage& reply) {
  if (reply.operation == FileLockOperation::kSuccess) {
    return {};
  }
  return make_error(reply.operation == FileLockOperation::kDeadlock ? EDEADLK : EAGAIN);
}

bool is_success(const Result<FileLockMessage>& reply) {
  return reply && reply->operation == FileLockOperation::kSuccess;
}

bool is_use_recorded(const CoherenceContext& session, const FileLockRequest& request) {
  return session.file_lock_usage.is_recorded(session.node.membership->get_view_tracker().get_view(),
                                             get_owner(request).get_key(), request.lock.type);
}

Task<> record_use(CoherenceContext& session, const FileLockRequest& request) {
  return session.file_lock_usage.record_use(
      session, session.node.membership->get_view_tracker().get_view(), get_owner(request).get_key(),
      request.lock.type, session.node.file_lock_history.get_obsolete_version());
}

Task<> wait_forever() { co_await sleep_until(Instant::max()); }

// Closes `target` once `delay` has passed and `source` is closed.
Task<> forward_interruption(TaskScope& source, TaskScope& target, Duration delay) {
  co_await sleep_for(delay);
  co_await source.run(wait_forever());
  target.close();
}

}  // namespace

FileLocks::FileLocks(SessionProvider& sessions)
    : sessions_(sessions), lost_locks_(sessions.get_node().lost_file_locks) {
  LocalNode& node = sessions.get_node();
  lost_locks_.set_restart_recorder(node.options.restart_recorder);
  node.reclaim_file_locks = std::bind_front(&FileLocks::reclaim_locks, this);
  node.file_locks.set_success_handler([&node](const FileLockMessage& request) {
    node.file_lock_history.record_success(node.membership->get_view_tracker().get_view(), request);
  });
  node.file_locks.set_probe_handler(
      [this](const FileLockMessage& probe) { waits_.spawn(answer_probe(probe)); });
  if (node.options.restart_recorder != nullptr) {
    store_ = &node.options.restart_recorder->get_file_lock_store();
    node.file_lock_history.track_baseline(store_->get_baseline(),
                                          std::bind_front(&FileLockStore::record_baseline, store_));
    inherit_locks();
  }
}

void FileLocks::inherit_locks() {
  NodeFileLocks& table = sessions_.get_node().file_locks;
  std::map<std::pair<FileLockKey, uint64_t>, std::vector<FileLockRange>> ranges_by_owner;
  const std::vector<FileLockRange> ranges = store_->list_ranges();
  for (const FileLockRange& range : ranges) {
    ranges_by_owner[{range.key, range.owner}].push_back(range);
  }
  std::set<FileLockOwner> lost_owners;
  for (const auto& [owner, handle, uid, process_id, thread_id, is_lost] : store_->list_holders()) {
    if (!ranges_by_owner.contains({owner.get_key(), owner.id})) {
      store_->erase_holder(owner, handle);  // Its first lock or its last unlock was in progress.
      continue;
    }
    Holder& holder = holders_[owner];
    holder.handles.insert(handle);
    holder.uid = uid;
    holder.process_id = process_id;
    holder.thread_id = thread_id;
    holder.wait_for_releases = std::bind_front(&FileLocks::wait_for_inherited_releases, this);
    owners_by_handle_.emplace(handle, owner);
    if (is_lost) {
      lost_owners.insert(owner);
    }
  }
  for (const auto& [owner, holder] : holders_) {
    const bool is_lost = lost_owners.contains(owner);
    for (const FileLockRange& range : ranges_by_owner.at({owner.get_key(), owner.id})) {
      table.restore_lock(range.key,
                         {owner.id, {range.start, range.end}, holder.process_id, range.type},
                         /*is_expired=*/is_lost);
    }
    if (is_lost) {
      record_loss(owner);
    }
  }
  inherited_holder_count.add(holders_.size());
  table.attach_recorder(*store_, ranges);
}

Task<> FileLocks::wait_for_inherited_releases() { co_await has_inherited_releases_.wait(); }

void FileLocks::store_holder(const FileLockOwner& owner, uint64_t handle, bool is_lost) {
  if (store_ != nullptr) {
    const Holder& holder = holders_.at(owner);
    store_->record_holder(
        {owner, handle, holder.uid, holder.process_id, holder.thread_id, is_lost});
  }
}

void FileLocks::store_loss(const FileLockOwner& owner, bool is_lost) {
  for (const uint64_t handle : holders_.at(owner).handles) {
    store_holder(owner, handle, is_lost);
  }
}

void FileLocks::record_loss(const FileLockOwner& owner) {
  const Holder& holder = holders_.at(owner);
  if (!lost_locks_.contains(owner.inode)) {
    spdlog::warn("user {} lost a file lock on inode {}", holder.uid, owner.inode.number);
  }
  lost_holder_count.add();
  store_loss(owner, /*is_lost=*/true);
  lost_locks_.add_lock(owner, holder);
}

std::string FileLocks::get_node_name() const {
  const LocalNode& node = sessions_.get_node();
  return fmt::format("{}.{}", make_public_volume_name(node.superblock, node.incarnation),
                     node.options.node_id);
}

uint64_t FileLocks::create_handle() { return ++sessions_.get_node().last_file_handle; }

// holders_ does not change meanwhile, because the session serves no call yet.
Task<> FileLocks::reclaim_locks(CoherenceContext& session) {
  std::vector<FileLockOwner> owners;
  for (const auto& [owner, holder] : holders_) {
    if (is_expired(session, owner) && !lost_locks_.contains(owner)) {
      owners.push_back(owner);
    }
  }
  bool may_propose = true;
  for (std::span<const FileLockOwner> remaining_owners = owners; !remaining_owners.empty();) {
    const size_t count = std::min(remaining_owners.size(), kReclaimBatchSize);
    may_propose &= co_await reclaim_batch(session, remaining_owners.first(count), may_propose);
    remaining_owners = remaining_owners.subspan(count);
  }
  co_await lost_locks_.terminate_former_holders(session.node.options.cluster.lease);
}

Task<bool> FileLocks::reclaim_batch(CoherenceContext& session,
                                    std::span<const FileLockOwner> owners, bool may_propose) {
  const View& view = session.node.membership->get_view_tracker().get_view();
  const auto reclaim = std::bind_front(&FileLocks::reclaim_lock, this, std::ref(session));
  co_await run_for_each_owner(owners, reclaim);
  std::vector<FileLockOwner> proposed_owners;
  for (const FileLockOwner& owner : owners) {
    if (may_propose && is_expired(session, owner) &&
        session.node.file_lock_history.has_shard_changed(view, owner.get_key())) {
      proposed_owners.push_back(owner);
    }
  }
  std::vector<FileLockOwner> confirmed_owners;
  bool is_finished = true;
  if (!proposed_owners.empty()) {
    is_finished =
        (co_await run_with_timeout(propose_locks(session, proposed_owners, confirmed_owners),
                                   kProposalTimeoutLeases * session.node.options.cluster.lease))
            .has_value();
    co_await run_for_each_owner(confirmed_owners, reclaim);
  }
  for (const FileLockOwner& owner : owners) {
    if (is_expired(session, owner)) {
      record_loss(owner);
    }
  }
  co_return is_finished || !confirmed_owners.empty();
}

Task<> FileLocks::reclaim_lock(CoherenceContext& session, FileLockOwner owner) {
  // The server's record proves nothing if an interrupted rejoin has proposed it.
  if (holders_.at(owner).has_unconfirmed_proposal) {
    co_return;
  }
  // A record that was erased between two proposals lacks the first range.
  FileLockRequest request = make_unlock_request(owner);
  request.lock.range =
      get_held_ranges(session, request).find_segment({}, FileLockType::kShared).value().range;
  if (is_success(co_await send_request(session, FileLockOperation::kReclaim, request))) {
    reclaimed_holder_count.add();
  }
}

Task<> FileLocks::propose_locks(CoherenceContext& session, std::span<const FileLockOwner> owners,
                                std::vector<FileLockOwner>& confirmed_owners) {
  std::vector<FileLockOwner> recorded_owners;
  const auto propose = [&](FileLockOwner owner) -> Task<> {
    holders_.at(owner).has_unconfirmed_proposal = true;
    store_loss(owner, /*is_lost=*/true);
    if (co_await propose_ranges(session, owner)) {
      recorded_owners.push_back(owner);
    }
  };
  co_await run_for_each_owner(owners, propose);
  // The servers' records cover the time since the proposals, and this read the time before.
  const FileLockHistory& history = session.node.file_lock_history;
  const FileLockHistory::UsageBySlot usage = co_await history.read_usage(session);
  const auto confirm = [&](FileLockOwner owner) -> Task<> {
    const RangeSet& ranges = get_held_ranges(session, make_unlock_request(owner));
    if (co_await history.confirm_unused(session, usage, owner.get_key(), ranges)) {
      confirmed_proposal_count.add();
      holders_.at(owner).has_unconfirmed_proposal = false;
      store_loss(owner, /*is_lost=*/false);
      confirmed_owners.push_back(owner);
    }
  };
  co_await run_for_each_owner(recorded_owners, confirm);
}

Task<bool> FileLocks::propose_ranges(CoherenceContext& session, FileLockOwner owner) {
  const View& view = session.node.membership->get_view_tracker().get_view();
  const uint32_t shard_index = owner.get_key().get_shard_index();
  const ShardEntry shard = view.shards[shard_index];
  FileLockRequest request = make_unlock_request(owner);
  const auto segments = get_held_ranges(session, request).list_segments({});
  for (const auto& [range, type] : segments) {
    request.lock = {owner.id, range, holders_.at(owner).process_id, type};
    if (type != FileLockType::kUnlocked &&
        !is_success(co_await send_request(session, FileLockOperation::kPropose, request))) {
      co_return false;
    }
  }
  // A server that has started meanwhile would have only some of the ranges.
  co_return view.shards[shard_index] == shard;
}

Task<Result<FileLockMessage>> FileLocks::send_request(CoherenceContext& session,
                                                      FileLockOperation operation,
                                                      FileLockRequest request, Instant start_time) {
  NodeFileLocks& table = session.locks->get_file_locks();
  if (request.lock.type != FileLockType::kUnlocked && !table.has_request_capacity()) {
    co_return make_error(ENOLCK);
  }
  NodeFileLocks::Request pending(table, operation, get_owner(request).get_key(), request.lock,
                                 start_time);
  const auto is_grant = [&] {
    return pending.get_reply()->operation == FileLockOperation::kSuccess &&
           (operation == FileLockOperation::kTry || operation == FileLockOperation::kWait);
  };
  while (true) {
    if (!pending.get_reply() || !session.node.membership->has_lease()) {
      co_await pending.wait_for_reply();
      co_await session.node.membership->wait_for_lease();
    } else if (is_grant() && !is_use_recorded(session, request)) {
      co_await record_use(session, request);  // Meanwhile the grant blocks every proposal.
    } else {
      break;
    }
  }
  const FileLockMessage reply = *pending.get_reply();
  if (is_grant()) {
    CO_TRY(record_grant(request));
    pending.accept_grant();
  } else if (reply.operation == FileLockOperation::kSuccess &&
             operation == FileLockOperation::kReclaim) {
    pending.accept_grant();
  }
  co_return reply;
}

Status FileLocks::record_grant(const FileLockRequest& request) {
  if (recorder_ != nullptr) {
    if (const Status status = recorder_->record_holder(get_owner(request), request.thread_id);
        !status) {
      spdlog::error("refusing a file lock: {}", status.error().to_string());
      return make_error(ENOLCK);
    }
    recorder_->record_locker(get_owner(request), request.thread_id);
  }
  Holder& holder = holders_[get_owner(request)];
  holder.handles.insert(request.handle);
  holder.uid = request.uid;
  holder.process_id = request.lock.process_id;
  holder.thread_id = request.thread_id;
  owners_by_handle_.emplace(request.handle, get_owner(request));
  store_holder(get_owner(request), request.handle, lost_locks_.contains(get_owner(request)));
  return {};
}

void FileLocks::erase_holder_handle(const FileLockOwner& owner, uint64_t handle) {
  owners_by_handle_.erase({handle, owner});
  if (store_ != nullptr) {
    store_->erase_holder(owner, handle);
  }
}

void FileLocks::erase_holder(const FileLockOwner& owner) {
  if (const auto holder = holders_.extract(owner)) {
    for (const uint64_t handle : holder.mapped().handles) {
      erase_holder_handle(owner, handle);
    }
    lost_locks_.remove_lock(owner);
    if (recorder_ != nullptr) {
      recorder_->erase_holder(owner);
    }
  }
}

std::vector<FileLockOwner> FileLocks::list_owners(uint64_t handle) const {
  std::vector<FileLockOwner> owners;
  for (auto entry = owners_by_handle_.lower_bound({handle, {}});
       entry != owners_by_handle_.end() && entry->first == handle; ++entry) {
    visited_holder_count.add();
    owners.push_back(entry->second);
  }
  return owners;
}

Task<Result<std::optional<FileLock>>> FileLocks::find_conflict(FileLockRequest request) {
  co_await wait_for_running_releases(request.inode);
  if (request.lock.type == FileLockType::kUnlocked) {
    co_return co_await sessions_.run_in_session(
        [&](CoherenceContext& session) { return find_own_lock(session, request); });
  }
  const auto test_lock = [&](CoherenceContext& session) -> Task<Result<FileLockMessage>> {
    co_await session.confirm_admission();
    // A reply that finds the file free blocks no proposal, so its record precedes the request.
    const View& view = session.node.membership->get_view_tracker().get_view();
    while (true) {
      while (!is_use_recorded(session, request)) {
        co_await record_use(session, request);
      }
      const ViewVersion version = get_view_version(view);
      const auto reply = co_await send_request(session, FileLockOperation::kTest, request);
      if (!is_success(reply) || get_view_version(view) == version) {
        co_return reply;
      }
    }
  };
  const FileLockMessage reply = CO_TRY(co_await sessions_.run_in_session(test_lock));
  co_return reply.operation == FileLockOperation::kSuccess ? std::nullopt
                                                           : std::optional(reply.lock);
}

Task<Result<std::optional<FileLock>>> FileLocks::find_own_lock(CoherenceContext& session,
                                                               FileLockRequest request) {
  co_await session.confirm_admission();
  CO_TRY(co_await check_caller(request));
  co_await session.node.membership->wait_for_lease();
  const auto segment =
      get_held_ranges(session, request).find_segment(request.lock.range, FileLockType::kShared);
  if (!segment) {
    co_return std::optional<FileLock>();
  }
  co_return std::optional(FileLock{.range = segment->range, .type = segment->type});
}

Task<Status> FileLocks::check_caller(FileLockRequest request) {
  return lost_locks_.check_call(
      {request.thread_id, request.uid, {request.handle, request.lock.owner}});
}

Task<Status> FileLocks::set_lock(FileLockRequest request, TaskScope* interruption) {
  const bool is_unlock = request.lock.type == FileLockType::kUnlocked;
  if (!is_unlock) {
    CO_TRY((co_await waits_.run(raise_lock(request, interruption))).value_or(make_error(ENOTCONN)));
  }
  const auto apply_lowering = [&](CoherenceContext& session) -> Task<Status> {
    CO_TRY(co_await check_caller(request));
    const auto segment =
        get_held_ranges(session, request).find_segment(request.lock.range, FileLockType::kShared);
    const bool splits_range = segment && segment->range.start < request.lock.range.start &&
                              segment->range.end > request.lock.range.end;
    if (is_unlock && splits_range && !session.locks->get_file_locks().has_range_capacity()) {
      co_return make_error(ENOLCK);
    }
    co_await lower_lock(session, request);
    co_return {};
  };
  co_return co_await sessions_.run_in_session(apply_lowering);
}

// As on a local disk, a signal interrupts only a call that has to wait.
Task<Status> FileLocks::raise_lock(FileLockRequest request, TaskScope* interruption) {
  const Instant start_time = get_time();
  const auto run_request = [&](FileLockOperation operation, TaskScope& scope) -> Task<Status> {
    const auto work = [&](CoherenceContext& session) {
      return request_lock(session, operation, request, start_time);
    };
    co_return (co_await scope.run(sessions_.run_in_session(work))).value_or(make_error(EINTR));
  };
  TaskScope try_scope;
  TaskScope timer_scope;
  if (interruption != nullptr) {
    timer_scope.spawn(
        forward_interruption(*interruption, try_scope, sessions_.get_node().options.cluster.lease));
  }
  const Status status = co_await run_request(FileLockOperation::kTry, try_scope);
  if (status || status.error().code != EAGAIN || interruption == nullptr) {
    co_return status;
  }
  co_return co_await run_request(FileLockOperation::kWait, *interruption);
}

Task<Status> FileLocks::request_lock(CoherenceContext& session, FileLockOperation operation,
                                     FileLockRequest request, Instant start_time) {
  co_await session.confirm_admission();
  // A new description can have the owner ID of one that is being released.
  co_await wait_for_running_releases(request.inode);
  CO_TRY(co_await check_caller(request));
  if (!session.locks->get_file_locks().has_range_capacity()) {
    co_return make_error(ENOLCK);
  }
  const auto held = get_held_ranges(session, request).list_segments(request.lock.range);
  if (std::ranges::all_of(held, [&](const auto& part) { return part.type >= request.lock.type; })) {
    CO_TRY(record_grant(request));
    co_await session.node.membership->wait_for_lease();
    co_return {};
  }
  const Status status =
      convert_to_status(CO_TRY(co_await send_request(session, operation, request, start_time)));
  // As on Linux, a flock conversion that finds a conflict gives up the old lock.
  if (!status && request.kind == FileLockKind::kFlock) {
    co_await lower_lock(session, make_unlock_request(get_owner(request)));
  }
  co_return status;
}

Task<> FileLocks::wait_for_running_releases(InodeId inode) {
  while (releasing_inodes_.contains(inode)) {
    co_await release_finished_.wait();
  }
}

// The server's conflict stands unless a close that has returned releases the owner.
Task<> FileLocks::answer_probe(FileLockMessage probe) {
  const InodeId inode{.number = probe.key.inode_number, .generation = probe.key.generation};
  if (const auto holder = holders_.find({inode, probe.key.kind, probe.lock.owner});
      holder != holders_.end() && holder->second.wait_for_releases) {
    const std::function<Task<>()> wait_for_releases = holder->second.wait_for_releases;
    co_await wait_for_releases();
  }
  co_await wait_for_running_releases(inode);
  std::ignore = co_await sessions_.run_in_session([&](CoherenceContext& session) -> Task<Status> {
    session.locks->get_file_locks().answer_probe(probe);
    co_return {};
  });
}

Task<> FileLocks::lower_lock(CoherenceContext& session, FileLockRequest request) {
  const FileLockType type = request.lock.type;
  const FileLockType next_type =
      type == FileLockType::kUnlocked ? FileLockType::kShared : FileLockType::kExclusive;
  if (type == FileLockType::kExclusive ||
      !get_held_ranges(session, request).find_segment(request.lock.range, next_type)) {
    co_return;
  }
  const FileLockOwner owner = get_owner(request);
  co_await make_changes_durable(session, request);
  // An unlock must not hide that the lock has been lost.
  co_await session.confirm_admission();
  co_await session.node.membership->wait_for_lease();
  session.locks->get_file_locks().lower_lock(owner.get_key(), request.lock);
  if (get_held_ranges(session, request).empty()) {
    erase_holder(owner);
  }
  // The reply shows that the server has applied the change.
  request.lock.type = FileLockType::kUnlocked;
  std::ignore = co_await send_request(session, FileLockOperation::kTest, request);
}

bool FileLocks::may_close_between_sessions(uint64_t handle) const {
  const LocalNode& node = sessions_.get_node();
  // node.file_locks is empty while a session exists.
  return node.file_locks.has_locks() && !lost_locks_.contains_handle(handle);
}

Task<Status> FileLocks::close_descriptor(InodeId inode, Writer closer,
                                         std::function<Task<>()> wait_for_releases) {
  const OpenFile file = closer.file;
  const FileLockOwner process{inode, FileLockKind::kByteRange, file.lock_owner};
  const auto next_owner = owners_by_handle_.lower_bound({file.handle, {}});
  if (!holders_.contains(process) &&
      (next_owner == owners_by_handle_.end() || next_owner->first != file.handle)) {
    co_return {};
  }
  // The closer may be giving up a description, whose release the node may never receive.
  if (recorder_ != nullptr) {
    for (const FileLockOwner& owner : list_owners(file.handle)) {
      recorder_->erase_locker(owner, closer.thread_id);
    }
  }
  const auto marker = lost_locks_.closing_descriptors.emplace(closer.thread_id, file.handle);
  BOOST_SCOPE_EXIT_ALL(&) { lost_locks_.closing_descriptors.erase(marker); };
  if (lost_locks_.contains_handle(file.handle)) {
    lost_locks_.terminate_closing_holder(closer.thread_id);
  }
  const auto apply_close = [&](CoherenceContext& session) -> Task<Status> {
    co_await lower_lock(session, make_unlock_request(process));
    // If this is the last descriptor, the kernel reports that only after close has returned.
    for (const FileLockOwner& owner : list_owners(file.handle)) {
      const FileLockRequest request = make_unlock_request(owner);
      if (const auto holder = holders_.find(owner); holder != holders_.end()) {
        holder->second.wait_for_releases = wait_for_releases;
      }
      co_await make_changes_durable(session, request);
      CO_TRY(co_await send_request(session, FileLockOperation::kAnnounceClose, request));
    }
    co_return {};
  };
  if (CoherenceContext* const session = sessions_.find_session()) {
    if (const auto status = co_await session->scope.run(apply_close(*session))) {
      co_return *status;
    }
  }
  // A child that has inherited the descriptor may be the one that starts the block server.
  if (!holders_.contains(process) && may_close_between_sessions(file.handle)) {
    co_return {};
  }
  co_return co_await sessions_.run_in_session(apply_close);
}

std::vector<FileLockOwner> FileLocks::detach_handle(uint64_t handle) {
  std::vector<FileLockOwner> owners = list_owners(handle);
  std::erase_if(owners, [&](const FileLockOwner& owner) {
    std::set<uint64_t>& handles = holders_.at(owner).handles;
    if (handles.size() == 1) {
      return false;
    }
    handles.erase(handle);
    erase_holder_handle(owner, handle);
    return true;
  });
  return owners;
}

Task<Status> FileLocks::release_handle(InodeId inode, uint64_t handle) {
  if (may_close_between_sessions(handle)) {
    for (const FileLockOwner& owner : detach_handle(handle)) {
      sessions_.get_node().file_locks.lower_lock(owner.get_key(), {.owner = owner.id});
      erase_holder(owner);
    }
    co_return {};
  }
  const auto marker = releasing_inodes_.insert(inode);
  BOOST_SCOPE_EXIT_ALL(&) {
    releasing_inodes_.erase(marker);
    release_finished_.notify_all();
  };
  const auto apply_release = [&](CoherenceContext& session) -> Task<Status> {
    for (const FileLockOwner& owner : detach_handle(handle)) {
      // The caller's next change may already have arrived.
      lost_locks_.remove_lock(owner);
      co_await lower_lock(session, make_unlock_request(owner));
    }
    co_return {};
  };
  co_return co_await sessions_.run_in_session(apply_release);
}

}  // namespace tandemfs
