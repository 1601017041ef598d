#include "lock/server_file_locks.h"

#include <set>

#include "base/counter.h"

namespace tandemfs {
namespace {

Counter blocked_request_count("lock.server.file_lock_waits");
Counter deadlock_count("lock.server.file_lock_deadlocks");

}  // namespace

Status ServerFileLocks::handle_message(uint32_t slot, const FileLockMessage& message,
                                       bool is_shard_open) {
  if (message.operation == FileLockOperation::kReport ||
      message.operation >= FileLockOperation::kSuccess) {
    return make_error(EPROTO, "unexpected file lock operation from a node");
  }
  if (item_counts_[slot] > kMaxFileLockItemCount) {
    return make_error(EPROTO, "the node exceeds its limit of file locks and requests");
  }
  File& file = files_[message.key];
  Request request{slot, message};
  if (message.operation == FileLockOperation::kRetain) {
    change_ranges(file, slot, message.lock, &RangeSet::lower_type);
    erase_requests(file, [&](Request& queued) {
      return (queued.get_owner() == request.get_owner() &&
              queued.message.lock.type != FileLockType::kUnlocked &&
              queued.message.lock.range.overlaps(message.lock.range)) ||
             (is_shard_open && answer_request(file, queued));
    });
  } else if (!is_shard_open || !answer_request(file, request)) {
    file.requests.push_back(request);
    ++item_counts_[slot];
  }
  if (file.holders.empty() && file.requests.empty()) {
    files_.erase(message.key);
  }
  return {};
}

void ServerFileLocks::replace_holds(uint32_t slot, std::span<const FileLockMessage> holds) {
  drop_holds(Slots().set(slot));
  for (const FileLockMessage& hold : holds) {
    change_ranges(files_[hold.key], slot, hold.lock, &RangeSet::raise_type);
  }
}

void ServerFileLocks::drop_holds(const Slots& slots) {
  for (auto& [key, file] : files_) {
    std::erase_if(file.holders, [&](const auto& entry) {
      const uint32_t slot = entry.first.first;
      item_counts_[slot] -= slots[slot] ? entry.second.ranges.size() : 0;
      return slots[slot];
    });
  }
  erase_idle_files();
}

void ServerFileLocks::drop_requests(const Slots& slots) {
  for (auto& [key, file] : files_) {
    erase_requests(file, [&](const Request& request) { return slots[request.slot]; });
  }
  erase_idle_files();
}

void ServerFileLocks::process_all_requests() {
  for (auto& entry : files_) {
    erase_requests(entry.second,
                   [&](Request& request) { return answer_request(entry.second, request); });
  }
  erase_idle_files();
}

void ServerFileLocks::erase_idle_files() {
  std::erase_if(files_, [](const auto& entry) {
    return entry.second.holders.empty() && entry.second.requests.empty();
  });
}

void ServerFileLocks::change_ranges(File& file, uint32_t slot, const FileLock& lock,
                                    void (RangeSet::*change)(ByteRange, FileLockType)) {
  Holder& holder = file.holders[{slot, lock.owner}];
  item_counts_[slot] -= holder.ranges.size();
  (holder.ranges.*change)(lock.range, lock.type);
  item_counts_[slot] += holder.ranges.size();
  if (lock.process_id != 0) {
    holder.process_id = lock.process_id;
  }
  if (holder.ranges.empty()) {
    file.holders.erase({slot, lock.owner});
  }
}

void ServerFileLocks::erase_requests(File& file, const std::function<bool(Request&)>& predicate) {
  for (auto request = file.requests.begin(); request != file.requests.end();) {
    if (predicate(*request)) {
      --item_counts_[request->slot];
      request = file.requests.erase(request);
    } else {
      ++request;
    }
  }
}

std::optional<RangeSet::Segment> ServerFileLocks::find_conflict(const Request& request,
                                                                OwnerId owner,
                                                                const Holder& holder) {
  const FileLock& lock = request.message.lock;
  if (owner == request.get_owner() || lock.type == FileLockType::kUnlocked) {
    return std::nullopt;
  }
  return holder.ranges.find_segment(lock.range, lock.type == FileLockType::kShared
                                                    ? FileLockType::kExclusive
                                                    : FileLockType::kShared);
}

// Whether an owner that `request` waits for waits, directly or not, for the request's owner.
bool ServerFileLocks::closes_cycle(const File& file, const Request& request) {
  if (!file.holders.contains(request.get_owner())) {
    return false;
  }
  std::set<OwnerId> awaited_owners;
  std::vector<const Request*> unvisited = {&request};
  while (!unvisited.empty() && !awaited_owners.contains(request.get_owner())) {
    const Request& current = *unvisited.back();
    unvisited.pop_back();
    for (const auto& [owner, holder] : file.holders) {
      if (!find_conflict(current, owner, holder) || !awaited_owners.insert(owner).second) {
        continue;
      }
      for (const Request& queued : file.requests) {
        if (queued.is_blocked && queued.get_owner() == owner) {
          unvisited.push_back(&queued);
        }
      }
    }
  }
  return awaited_owners.contains(request.get_owner());
}

bool ServerFileLocks::answer_request(File& file, Request& request) {
  const FileLockOperation operation = request.message.operation;
  FileLockMessage reply = request.message;
  reply.operation = FileLockOperation::kSuccess;
  for (const auto& [owner, holder] : file.holders) {
    if (const auto conflict = find_conflict(request, owner, holder)) {
      // A process ID means nothing on another node.
      reply.lock = {.owner = request.message.lock.owner,
                    .range = conflict->range,
                    .process_id = owner.first == request.slot ? holder.process_id : 0,
                    .type = conflict->type};
      reply.operation = get_time() < holder.close_deadline ? FileLockOperation::kClosingConflict
                                                           : FileLockOperation::kConflict;
      break;
    }
  }
  if (reply.operation != FileLockOperation::kSuccess) {
    if (operation == FileLockOperation::kWait) {
      if (request.is_blocked || !closes_cycle(file, request)) {
        blocked_request_count.add(std::exchange(request.is_blocked, true) ? 0 : 1);
        return false;
      }
      deadlock_count.add();
      reply.operation = FileLockOperation::kDeadlock;
    }
  } else if (operation == FileLockOperation::kAnnounceClose) {
    if (const auto holder = file.holders.find(request.get_owner()); holder != file.holders.end()) {
      holder->second.close_deadline = get_time() + kCloseGracePeriod;
    }
  } else if (operation != FileLockOperation::kTest) {
    change_ranges(file, request.slot, request.message.lock, &RangeSet::raise_type);
  }
  send_reply_(request.slot, reply);
  return true;
}

}  // namespace tandemfs
