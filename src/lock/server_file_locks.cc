#include "lock/server_file_locks.h"

#include <algorithm>
#include <set>

#include "base/counter.h"
#include "base/planted_bug.h"

namespace tandemfs {
namespace {

Counter blocked_request_count("lock.server.file_lock_waits");
Counter deadlock_count("lock.server.file_lock_deadlocks");
Counter comparison_count("lock.server.file_lock_comparisons");

}  // namespace

ServerFileLocks::Holder ServerFileLocks::HolderTable::take_holder(OwnerId owner) {
  for (auto* holders : {&exclusive_holders_, &shared_holders_}) {
    if (auto entry = holders->extract(owner)) {
      return std::move(entry.mapped());
    }
  }
  return {};
}

void ServerFileLocks::HolderTable::put_holder(OwnerId owner, Holder holder) {
  if (!holder.ranges.empty()) {
    auto& holders = holder.ranges.has_exclusive_segment() ? exclusive_holders_ : shared_holders_;
    holders.emplace(owner, std::move(holder));
  }
}

std::vector<ServerFileLocks::OwnerId> ServerFileLocks::HolderTable::list_owners(
    const Slots& slots) const {
  std::vector<OwnerId> owners;
  for (const auto* holders : {&exclusive_holders_, &shared_holders_}) {
    for (const auto& [owner, holder] : *holders) {
      if (slots[owner.first]) {
        owners.push_back(owner);
      }
    }
  }
  return owners;
}

void ServerFileLocks::HolderTable::visit_conflicts(const Request& request,
                                                   const ConflictVisitor& visitor) const {
  const FileLock& lock = request.message.lock;
  if (lock.type == FileLockType::kUnlocked) {
    return;
  }
  const bool is_shared = lock.type == FileLockType::kShared;
  const auto visit_holder = [&](const auto& entry) {
    comparison_count.add();
    const auto& [owner, holder] = entry;
    const auto conflict =
        owner == request.get_owner()
            ? std::nullopt
            : holder.ranges.find_segment(
                  lock.range, is_shared ? FileLockType::kExclusive : FileLockType::kShared);
    return !conflict || visitor(owner, holder, *conflict);
  };
  if (std::ranges::all_of(exclusive_holders_, visit_holder) && !is_shared) {
    std::ignore = std::ranges::all_of(shared_holders_, visit_holder);
  }
}

Status ServerFileLocks::handle_message(uint32_t slot, const FileLockMessage& message) {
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
    change_holder(file, request.get_owner(), [&](Holder& holder) {
      holder.ranges.lower_type(message.lock.range, message.lock.type);
    });
    erase_requests(file, [&](Request& queued) {
      return (queued.get_owner() == request.get_owner() &&
              queued.message.lock.type != FileLockType::kUnlocked &&
              queued.message.lock.range.overlaps(message.lock.range)) ||
             (is_open() && answer_request(file, queued));
    });
  } else if (message.operation == FileLockOperation::kReclaim) {
    answer_reclaim(file, request);
  } else if (!is_open() || !answer_request(file, request)) {
    file.requests.push_back(request);
    ++item_counts_[slot];
  }
  if (file.is_idle()) {
    files_.erase(message.key);
  }
  return {};
}

void ServerFileLocks::replace_holds(uint32_t slot, std::span<const FileLockMessage> holds) {
  if (readmitted_nodes_[slot]) {
    expire_holds(Slots().set(slot));
  }
  for (auto& [key, file] : files_) {
    for (const OwnerId& owner : file.holders.list_owners(Slots().set(slot))) {
      change_holder(file, owner, [](Holder& holder) { holder = {}; });
    }
  }
  for (const FileLockMessage& hold : holds) {
    raise_lock(files_[hold.key], slot, hold.lock);
  }
  unreported_nodes_.reset(slot);
  erase_idle_files();
}

void ServerFileLocks::expire_holds(const Slots& slots) {
  for (auto& entry : files_) {
    File& file = entry.second;
    for (const OwnerId& owner : file.expired_holders.list_owners(slots)) {
      file.expired_holders.take_holder(owner);
    }
    for (const OwnerId& owner : file.holders.list_owners(slots)) {
      change_holder(file, owner, [&](Holder& holder) {
        file.expired_holders.put_holder(owner, std::exchange(holder, {}));
      });
    }
  }
  unreported_nodes_ &= ~slots;
  readmitted_nodes_ &= ~slots;
  erase_idle_files();
}

void ServerFileLocks::drop_requests(const Slots& slots) {
  for (auto& [key, file] : files_) {
    erase_requests(file, [&](const Request& request) { return slots[request.slot]; });
  }
  erase_idle_files();
}

bool ServerFileLocks::is_open() const {
  return unreported_nodes_.none() || is_bug_planted(PlantedBug::kGrantBeforeAllReports);
}

void ServerFileLocks::process_all_requests() {
  if (!is_open()) {
    return;
  }
  for (auto& entry : files_) {
    erase_requests(entry.second,
                   [&](Request& request) { return answer_request(entry.second, request); });
  }
  erase_idle_files();
}

void ServerFileLocks::erase_idle_files() {
  std::erase_if(files_, [](const auto& entry) { return entry.second.is_idle(); });
}

void ServerFileLocks::change_holder(File& file, OwnerId owner,
                                    const std::function<void(Holder&)>& change) {
  Holder holder = file.holders.take_holder(owner);
  item_counts_[owner.first] -= holder.ranges.size();
  change(holder);
  item_counts_[owner.first] += holder.ranges.size();
  file.holders.put_holder(owner, std::move(holder));
}

void ServerFileLocks::raise_lock(File& file, uint32_t slot, const FileLock& lock) {
  change_holder(file, {slot, lock.owner}, [&](Holder& holder) {
    holder.ranges.raise_type(lock.range, lock.type);
    if (lock.process_id != 0) {
      holder.process_id = lock.process_id;
    }
  });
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

void ServerFileLocks::erase_expired_conflicts(File& file, const Request& request) {
  std::vector<OwnerId> owners;
  file.expired_holders.visit_conflicts(request,
                                       [&](OwnerId owner, const Holder&, RangeSet::Segment) {
                                         owners.push_back(owner);
                                         return true;
                                       });
  for (const OwnerId& owner : owners) {
    file.expired_holders.take_holder(owner);
  }
}

void ServerFileLocks::answer_reclaim(File& file, const Request& request) {
  const OwnerId owner = request.get_owner();
  FileLockMessage reply = request.message;
  reply.operation = FileLockOperation::kConflict;
  if (file.expired_holders.contains(owner)) {
    change_holder(file, owner,
                  [&](Holder& holder) { holder = file.expired_holders.take_holder(owner); });
    reply.operation = FileLockOperation::kSuccess;
  }
  send_reply_(request.slot, reply);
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
    file.holders.visit_conflicts(current, [&](OwnerId owner, const Holder&, RangeSet::Segment) {
      if (awaited_owners.insert(owner).second) {
        for (const Request& queued : file.requests) {
          if (queued.is_blocked && queued.get_owner() == owner) {
            unvisited.push_back(&queued);
          }
        }
      }
      return true;
    });
  }
  return awaited_owners.contains(request.get_owner());
}

bool ServerFileLocks::answer_request(File& file, Request& request) {
  const FileLockOperation operation = request.message.operation;
  FileLockMessage reply = request.message;
  reply.operation = FileLockOperation::kSuccess;
  file.holders.visit_conflicts(
      request, [&](OwnerId owner, const Holder& holder, RangeSet::Segment conflict) {
        // A process ID means nothing on another node.
        reply.lock = {.owner = request.message.lock.owner,
                      .range = conflict.range,
                      .process_id = owner.first == request.slot ? holder.process_id : 0,
                      .type = conflict.type};
        reply.operation = get_time() < holder.close_deadline ? FileLockOperation::kClosingConflict
                                                             : FileLockOperation::kConflict;
        return false;
      });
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
    change_holder(file, request.get_owner(),
                  [](Holder& holder) { holder.close_deadline = get_time() + kCloseGracePeriod; });
  } else {
    erase_expired_conflicts(file, request);
    if (operation != FileLockOperation::kTest) {
      raise_lock(file, request.slot, request.message.lock);
    }
  }
  send_reply_(request.slot, reply);
  return true;
}

}  // namespace tandemfs
