#include "fs/file_locks.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/scope_exit.hpp>

#include "base/counter.h"
#include "fs/page_cache.h"
#include "fs/session_supervisor.h"
#include "lock/node_file_locks.h"

namespace tandemfs {
namespace {

constexpr Duration kClosingRetryInterval = std::chrono::milliseconds(1);

Counter lost_holder_count("fs.lost_file_lock_holders");
Counter refused_write_count("fs.writes_refused_after_lock_loss");
Counter discarded_write_count("fs.writes_discarded_after_lock_loss");

FileLockKey make_key(const FileLockRequest& request) {
  return {request.inode.number, request.inode.generation, request.kind};
}

const RangeSet& get_held_ranges(const Session& session, const FileLockRequest& request) {
  return session.locks->get_file_locks().get_ranges(make_key(request), request.lock.owner);
}

FileLockRequest make_unlock_request(InodeId inode, std::pair<FileLockKind, uint64_t> owner) {
  return {.inode = inode, .kind = owner.first, .lock = {.owner = owner.second}};
}

// Ends the open write batches, and returns the last record that holds an acknowledged change.
Task<uint64_t> commit_acknowledged_changes(Session& session) {
  std::set<InodeId> batched_inodes;
  for (const BufferedWrite& write : session.node.buffered_writes) {
    if (write.sequence == BufferedWrite::kUncommittedSequence) {
      batched_inodes.insert(write.inode);
    }
  }
  for (const InodeId inode : batched_inodes) {
    co_await session.locks->acquire(get_inode_resource(inode), LockMode::kShared);
  }
  co_return session.last_call_sequence;
}

// An exclusive lock may protect other files, so it waits for the changes to all of them.
Task<> make_changes_durable(Session& session, const FileLockRequest& request) {
  const InodeId inode = request.inode;
  uint64_t sequence = 0;
  if (get_held_ranges(session, request)
          .find_segment(request.lock.range, FileLockType::kExclusive)) {
    std::ignore = co_await run_transaction(session, [inode](Transaction& transaction) {
      return PageCache::write_dirty_pages(transaction, inode);
    });
    sequence = co_await commit_acknowledged_changes(session);
  }
  sequence = std::max(sequence, session.journal->get_dirty_sequence(get_inode_resource(inode)));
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

}  // namespace

FileLocks::FileLocks(SessionSupervisor& supervisor) : supervisor_(supervisor) {
  supervisor.get_node().check_repeated_write =
      std::bind_front(&FileLocks::check_repeated_write, this);
}

template <typename Work>
std::invoke_result_t<Work&, Session&> FileLocks::run_in_session(Work work) {
  return supervisor_.run_in_session([this, work](Session& session) {
    follow_session(session);
    return work(session);
  });
}

void FileLocks::follow_session(const Session& session) {
  if (std::exchange(journal_id_, session.journal->get_id()) == session.journal->get_id()) {
    return;
  }
  for (auto& [inode, file] : files_) {
    if (!file.holders.empty()) {
      spdlog::warn("the file locks on inode {} were lost; their descriptors now fail with EIO",
                   inode.number);
    }
    for (const auto& [owner, handles] : std::exchange(file.holders, {})) {
      lost_holder_count.add();
      file.lost_handles.insert(handles.begin(), handles.end());
      file.former_holders[owner].insert(handles.begin(), handles.end());
    }
  }
}

bool FileLocks::is_lost(InodeId inode, OpenFile file) const {
  const auto state = files_.find(inode);
  return state != files_.end() &&
         (state->second.lost_handles.contains(file.handle) ||
          state->second.former_holders.contains({FileLockKind::kByteRange, file.lock_owner}));
}

Status FileLocks::check_writes_kept(InodeId inode, uint64_t handle) const {
  if (is_lost(inode, {handle}) && inodes_with_lost_writes_.contains(inode)) {
    return make_error(EIO);
  }
  return {};
}

uint64_t FileLocks::create_handle() { return ++supervisor_.get_node().last_file_handle; }

Status FileLocks::check_writer(Transaction& transaction, InodeId inode, OpenFile file) {
  follow_session(transaction.get_session());
  if (is_lost(inode, file)) {
    refused_write_count.add();
    return make_error(EIO);
  }
  return {};
}

Status FileLocks::check_repeated_write(Transaction& transaction, const BufferedWrite& write) {
  follow_session(transaction.get_session());
  if (!is_lost(write.inode, write.file)) {
    return {};
  }
  if (!supervisor_.get_node().incomplete_inodes.contains(write.inode)) {
    inodes_with_lost_writes_.insert(write.inode);
  }
  discarded_write_count.add();
  return make_error(EIO, "its file lock was lost");
}

Task<Result<FileLockMessage>> FileLocks::send_request(Session& session, FileLockOperation operation,
                                                      FileLockRequest request) {
  NodeFileLocks& table = session.locks->get_file_locks();
  if (request.lock.type != FileLockType::kUnlocked && !table.has_request_capacity()) {
    co_return make_error(ENOLCK);
  }
  const Instant retry_deadline = get_time() + kCloseGracePeriod;
  while (true) {
    {
      NodeFileLocks::Request pending(table, operation, make_key(request), request.lock);
      while (!pending.get_reply() || !session.node.membership->has_lease()) {
        co_await pending.wait_for_reply();
        co_await session.node.membership->wait_for_lease();
      }
      const FileLockMessage reply = *pending.get_reply();
      if (reply.operation == FileLockOperation::kSuccess &&
          (operation == FileLockOperation::kTry || operation == FileLockOperation::kWait)) {
        pending.accept_grant();
        record_grant(session, request);
      }
      if (reply.operation != FileLockOperation::kClosingConflict || get_time() >= retry_deadline) {
        co_return reply;
      }
    }
    co_await sleep_for(kClosingRetryInterval);
  }
}

void FileLocks::record_grant(Session& session, const FileLockRequest& request) {
  File& file = files_[request.inode];
  const OwnerId owner{request.kind, request.lock.owner};
  file.holders[owner].insert(request.handle);
  file.former_holders.erase(owner);
  const InodeId inode = request.inode;
  if (inodes_with_lost_writes_.erase(inode) != 0) {
    session.node.incomplete_inodes.erase(inode);
  }
}

Task<Result<std::optional<FileLock>>> FileLocks::find_conflict(FileLockRequest request) {
  while (releasing_inodes_.contains(request.inode)) {
    co_await release_finished_.wait();
  }
  const FileLockMessage reply = CO_TRY(co_await run_in_session(
      [&](Session& session) { return send_request(session, FileLockOperation::kTest, request); }));
  co_return reply.operation == FileLockOperation::kSuccess ? std::nullopt
                                                           : std::optional(reply.lock);
}

Task<Status> FileLocks::set_lock(FileLockRequest request, TaskScope* interruption) {
  const bool is_unlock = request.lock.type == FileLockType::kUnlocked;
  while (!is_unlock && releasing_inodes_.contains(request.inode)) {
    co_await release_finished_.wait();
  }
  const auto apply_request = [&](Session& session) -> Task<Status> {
    const auto segment =
        get_held_ranges(session, request).find_segment(request.lock.range, FileLockType::kShared);
    const bool splits_range = segment && segment->range.start < request.lock.range.start &&
                              segment->range.end > request.lock.range.end;
    if ((!is_unlock || splits_range) && !session.locks->get_file_locks().has_range_capacity()) {
      co_return make_error(ENOLCK);
    }
    if (!is_unlock) {
      CO_TRY(co_await raise_lock(session, request, interruption));
    }
    co_await lower_lock(session, request);
    co_return check_writes_kept(request.inode, request.handle);
  };
  co_return co_await run_in_session([&](Session& session) { return apply_request(session); });
}

Task<Status> FileLocks::raise_lock(Session& session, FileLockRequest request,
                                   TaskScope* interruption) {
  if (is_lost(request.inode, {request.handle})) {
    co_return make_error(EIO);
  }
  const auto held = get_held_ranges(session, request).list_segments(request.lock.range);
  if (std::ranges::all_of(held, [&](const auto& part) { return part.type >= request.lock.type; })) {
    record_grant(session, request);
    co_return {};
  }
  // As on Linux, a flock conversion that finds a conflict gives up the old lock.
  const bool is_conversion =
      request.kind == FileLockKind::kFlock && held.front().type != FileLockType::kUnlocked;
  if (interruption == nullptr || is_conversion) {
    const FileLockMessage reply =
        CO_TRY(co_await send_request(session, FileLockOperation::kTry, request));
    const Status status = convert_to_status(reply);
    if (!status && is_conversion) {
      co_await lower_lock(session,
                          make_unlock_request(request.inode, {request.kind, request.lock.owner}));
    }
    if (status || interruption == nullptr) {
      co_return status;
    }
  }
  const auto wait_for_grant = [&]() -> Task<Result<FileLockMessage>> {
    co_return (co_await waits_.run(send_request(session, FileLockOperation::kWait, request)))
        .value_or(make_error(EINTR));
  };
  const FileLockMessage reply =
      CO_TRY((co_await interruption->run(wait_for_grant())).value_or(make_error(EINTR)));
  co_return convert_to_status(reply);
}

Task<> FileLocks::lower_lock(Session& session, FileLockRequest request) {
  const FileLockType type = request.lock.type;
  const FileLockType next_type =
      type == FileLockType::kUnlocked ? FileLockType::kShared : FileLockType::kExclusive;
  if (type == FileLockType::kExclusive ||
      !get_held_ranges(session, request).find_segment(request.lock.range, next_type)) {
    co_return;
  }
  co_await make_changes_durable(session, request);
  session.locks->get_file_locks().lower_lock(make_key(request), request.lock);
  if (get_held_ranges(session, request).empty()) {
    files_[request.inode].holders.erase({request.kind, request.lock.owner});
    erase_file_if_idle(request.inode);
  }
  // The reply shows that the server has applied the change.
  request.lock.type = FileLockType::kUnlocked;
  std::ignore = co_await send_request(session, FileLockOperation::kTest, request);
}

Task<Status> FileLocks::close_descriptor(InodeId inode, OpenFile file) {
  const auto apply_close = [&](Session& session) -> Task<Status> {
    const OwnerId process{FileLockKind::kByteRange, file.lock_owner};
    co_await lower_lock(session, make_unlock_request(inode, process));
    files_[inode].former_holders.erase(process);
    const HandlesByOwner holders = files_[inode].holders;
    erase_file_if_idle(inode);
    // If this is the last descriptor, the kernel reports that only after close has returned.
    for (const auto& [owner, handles] : holders) {
      if (handles.contains(file.handle)) {
        const FileLockRequest request = make_unlock_request(inode, owner);
        co_await make_changes_durable(session, request);
        CO_TRY(co_await send_request(session, FileLockOperation::kAnnounceClose, request));
      }
    }
    co_return check_writes_kept(inode, file.handle);
  };
  co_return co_await run_in_session([&](Session& session) { return apply_close(session); });
}

Task<Status> FileLocks::release_handle(InodeId inode, uint64_t handle) {
  const auto marker = releasing_inodes_.insert(inode);
  BOOST_SCOPE_EXIT_ALL(&) {
    releasing_inodes_.erase(marker);
    release_finished_.notify_all();
  };
  const auto apply_release = [&](Session& session) -> Task<Status> {
    std::vector<OwnerId> released_owners;
    for (auto& [owner, handles] : files_[inode].holders) {
      if (handles.erase(handle) != 0 && handles.empty()) {
        released_owners.push_back(owner);
      }
    }
    for (const OwnerId& owner : released_owners) {
      co_await lower_lock(session, make_unlock_request(inode, owner));
    }
    File& file = files_[inode];
    file.lost_handles.erase(handle);
    for (auto& [owner, handles] : file.former_holders) {
      handles.erase(handle);
    }
    std::erase_if(file.former_holders, [](const auto& holder) { return holder.second.empty(); });
    erase_file_if_idle(inode);
    co_return {};
  };
  co_return co_await run_in_session([&](Session& session) { return apply_release(session); });
}

void FileLocks::erase_file_if_idle(InodeId inode) {
  const File& file = files_.at(inode);
  if (file.holders.empty() && file.lost_handles.empty()) {
    files_.erase(inode);
  }
}

}  // namespace tandemfs
