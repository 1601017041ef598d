#include "lock/server_file_locks.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/counter.h"
#include "base/planted_bug.h"

namespace tandemfs {
namespace {

Counter blocked_request_count("lock.server.file_lock_waits");
Counter rejected_hold_count("lock.server.rejected_expired_holds");
Counter proposal_count("lock.server.file_lock_proposals");
Counter deadlock_count("lock.server.file_lock_deadlocks");

bool are_conflicting(FileLockType held_type, FileLockType requested_type) {
  return requested_type != FileLockType::kUnlocked &&
         std::max(held_type, requested_type) == FileLockType::kExclusive;
}

}  // namespace

void ServerFileLocks::HolderTable::change_holder(OwnerId owner, ByteRange range,
                                                 const HolderChange& change) {
  Holder& holder = holders_[owner];
  // Includes the adjacent segments, which a change can merge or leave as remainders.
  const auto update_indexes = [&](void (SegmentIndex::*update)(const SegmentIndex::Entry&)) {
    ByteRange remainder{std::max<uint64_t>(range.start, 1) - 1, range.end + 1};
    while (const auto segment = holder.ranges.find_segment(remainder, FileLockType::kShared)) {
      (indexes_[segment->type].*update)({segment->range.start, segment->range.end, owner});
      remainder.start = segment->range.end;
    }
  };
  update_indexes(&SegmentIndex::erase);
  change(holder);
  update_indexes(&SegmentIndex::insert);
  if (holder.ranges.empty()) {
    holders_.erase(owner);
  }
}

ServerFileLocks::Holder ServerFileLocks::HolderTable::take_holder(OwnerId owner) {
  Holder result;
  change_holder(owner, {}, [&](Holder& holder) { std::swap(holder, result); });
  return result;
}

std::vector<ServerFileLocks::OwnerId> ServerFileLocks::HolderTable::list_owners(
    const Slots& slots) const {
  std::vector<OwnerId> owners;
  for (const auto& [owner, holder] : holders_) {
    if (slots[owner.first]) {
      owners.push_back(owner);
    }
  }
  return owners;
}

std::optional<ServerFileLocks::Conflict> ServerFileLocks::HolderTable::find_conflict(
    const Request& request) const {
  const FileLock& lock = request.message.lock;
  for (const auto& [type, index] : indexes_) {
    if (!are_conflicting(type, lock.type)) {
      continue;
    }
    if (const auto entry = index.find_overlap(lock.range, request.get_owner())) {
      return Conflict{entry->owner, {entry->get_range(), type}};
    }
  }
  return std::nullopt;
}

bool ServerFileLocks::HolderTable::has_conflict(OwnerId owner, const FileLock& lock) const {
  const FileLockType min_type =
      lock.type == FileLockType::kShared ? FileLockType::kExclusive : FileLockType::kShared;
  return contains(owner) && holders_.at(owner).ranges.find_segment(lock.range, min_type);
}

void ServerFileLocks::HolderTable::visit_new_conflicts(const FileLock& lock, uint64_t search_id,
                                                       const SegmentIndex::Visitor& visitor) const {
  for (const auto& [type, index] : indexes_) {
    if (are_conflicting(type, lock.type)) {
      index.visit_new_overlaps(lock.range, search_id, visitor);
    }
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
  Request request{slot, message, get_time() - Duration(message.age_ns), ++last_sequence_};
  if (message.operation == FileLockOperation::kRetain) {
    bool has_released = false;
    change_holder(file, request.get_owner(), message.lock.range, [&](Holder& holder) {
      has_released =
          std::ranges::any_of(holder.ranges.list_segments(message.lock.range),
                              [&](const auto& part) { return part.type > message.lock.type; });
      holder.ranges.lower_type(message.lock.range, message.lock.type);
    });
    erase_requests(file, [&](Request& queued) {
      const FileLock& lock = queued.message.lock;
      return lock.range.overlaps(message.lock.range) &&
             ((queued.get_owner() == request.get_owner() && lock.type != FileLockType::kUnlocked) ||
              (has_released && is_open() && answer_request(file, queued)));
    });
  } else if (message.operation == FileLockOperation::kConfirmHold) {
    confirm_hold(file, request);
  } else if (message.operation == FileLockOperation::kReclaim) {
    answer_reclaim(file, request);
  } else if (!is_open() || !answer_request(file, request)) {
    const auto predecessor = std::ranges::find_if(
        std::views::reverse(file.requests),
        [&](const Request& queued) { return queued.arrival_time <= request.arrival_time; });
    file.requests.insert(predecessor.base(), request);
    ++item_counts_[slot];
  }
  if (file.is_idle()) {
    files_.erase(message.key);
    contended_files_.erase(message.key);
  }
  return {};
}

void ServerFileLocks::replace_holds(uint32_t slot, std::span<const FileLockMessage> holds) {
  std::set<std::pair<FileLockKey, uint64_t>> reclaimable_owners;
  for (const FileLockMessage& hold : holds) {
    if (hold.lock.type == FileLockType::kUnlocked) {
      reclaimable_owners.emplace(hold.key, hold.lock.owner);
    }
  }
  std::set<std::pair<FileLockKey, uint64_t>> closing_owners;
  for (auto& [key, file] : files_) {
    for (const OwnerId& owner : file.holders.list_owners(Slots().set(slot))) {
      Holder& holder = file.holders.get_holder(owner);
      holder.probed_sequence = 0;  // An outstanding probe may never be answered.
      if (holder.has_announced_close) {
        closing_owners.emplace(key, owner.second);
      }
      // A held lock goes on blocking its waiters until the node has reclaimed it.
      if (!reclaimable_owners.contains({key, owner.second})) {
        change_holder(file, owner, {}, [](Holder& replaced) { replaced = {}; });
      }
    }
    for (const OwnerId& owner : file.expired_holders.list_owners(Slots().set(slot))) {
      if (!reclaimable_owners.contains({key, owner.second})) {
        file.expired_holders.take_holder(owner);
      }
    }
  }
  for (const FileLockMessage& hold : holds) {
    if (hold.lock.type != FileLockType::kUnlocked) {
      File& file = files_[hold.key];
      used_keys_.set(hash_key(hold.key));
      raise_lock(file, slot, hold.lock);
      file.holders.get_holder({slot, hold.lock.owner}).has_announced_close =
          closing_owners.contains({hold.key, hold.lock.owner});
    }
  }
  unreported_nodes_.reset(slot);
  absent_nodes_.reset(slot);
  erase_idle_files();
}

void ServerFileLocks::record_absence(const Slots& slots) {
  unreported_nodes_ &= ~slots;
  absent_nodes_ |= slots;
}

void ServerFileLocks::expire_holds(const Slots& slots) {
  for (auto& entry : files_) {
    File& file = entry.second;
    for (const OwnerId& owner : file.holders.list_owners(slots)) {
      change_holder(file, owner, {}, [&](Holder& holder) {
        holder.probed_sequence = 0;  // An outstanding probe may never be answered.
        file.expired_holders.change_holder(
            owner, {}, [&](Holder& expired) { expired = std::exchange(holder, {}); });
      });
    }
  }
  erase_idle_files();
}

std::vector<std::vector<ExpiredHold>> ServerFileLocks::list_holds() {
  std::vector<std::vector<ExpiredHold>> holds_by_owner;
  const auto add_holds = [&](FileLockKey key, HolderTable& table) {
    for (const OwnerId& owner : table.list_owners(~Slots())) {
      const Holder& holder = table.get_holder(owner);
      std::vector<ExpiredHold>& holds = holds_by_owner.emplace_back();
      for (const auto& [range, type] : holder.ranges.list_segments({})) {
        if (type != FileLockType::kUnlocked) {
          holds.push_back({key, {owner.second, range, holder.process_id, type}, owner.first});
        }
      }
    }
  };
  for (auto& [key, file] : files_) {
    add_holds(key, file.expired_holders);
    add_holds(key, file.holders);
  }
  return holds_by_owner;
}

void ServerFileLocks::raise_expired_lock(File& file, uint32_t slot, const FileLock& lock) {
  file.expired_holders.change_holder({slot, lock.owner}, lock.range, [&](Holder& holder) {
    holder.ranges.raise_type(lock.range, lock.type);
    holder.process_id = lock.process_id;
  });
}

void ServerFileLocks::adopt_expired_holds(std::span<const ExpiredHold> holds) {
  for (const ExpiredHold& hold : holds) {
    if (used_keys_[hash_key(hold.key)]) {
      rejected_hold_count.add();
    } else {
      raise_expired_lock(files_[hold.key], hold.slot, hold.lock);
    }
  }
}

void ServerFileLocks::drop_requests(const Slots& slots) {
  for (auto& [key, file] : files_) {
    erase_requests(file, [&](const Request& request) { return slots[request.slot]; });
  }
  repeat_searches([&](const Request& request) { return slots[request.probed_owner.first]; });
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
  std::erase_if(contended_files_, [this](FileLockKey key) { return !files_.contains(key); });
}

void ServerFileLocks::change_holder(File& file, OwnerId owner, ByteRange range,
                                    const HolderChange& change) {
  file.holders.change_holder(owner, range, [&](Holder& holder) {
    item_counts_[owner.first] -= holder.ranges.size();
    const bool was_empty = holder.ranges.empty();
    change(holder);
    item_counts_[owner.first] += holder.ranges.size();
    if (was_empty && !holder.ranges.empty()) {
      ++held_file_counts_[owner];
    } else if (!was_empty && holder.ranges.empty() && --held_file_counts_.at(owner) == 0) {
      held_file_counts_.erase(owner);
    }
  });
}

void ServerFileLocks::raise_lock(File& file, uint32_t slot, const FileLock& lock) {
  // A record that was adopted after the node's report is obsolete.
  if (file.expired_holders.contains({slot, lock.owner})) {
    file.expired_holders.take_holder({slot, lock.owner});
  }
  change_holder(file, {slot, lock.owner}, lock.range, [&](Holder& holder) {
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
  while (const std::optional<Conflict> conflict = file.expired_holders.find_conflict(request)) {
    file.expired_holders.take_holder(conflict->owner);
  }
}

void ServerFileLocks::answer_reclaim(File& file, const Request& request) {
  const OwnerId owner = request.get_owner();
  FileLockMessage reply = request.message;
  reply.operation = FileLockOperation::kConflict;
  const FileLock first_range{.range = request.message.lock.range, .type = FileLockType::kExclusive};
  if (file.holders.contains(owner)) {
    if (file.holders.has_conflict(owner, first_range)) {
      reply.operation = FileLockOperation::kSuccess;
    }
  } else if (file.expired_holders.has_conflict(owner, first_range)) {
    change_holder(file, owner, {},
                  [&](Holder& holder) { holder = file.expired_holders.take_holder(owner); });
    reply.operation = FileLockOperation::kSuccess;
  }
  send_reply_(request.slot, reply);
}

void ServerFileLocks::confirm_hold(File& file, const Request& confirmation) {
  if (file.holders.contains(confirmation.get_owner())) {
    uint64_t& sequence = file.holders.get_holder(confirmation.get_owner()).confirmed_sequence;
    sequence = std::max(sequence, confirmation.message.request_id);
    erase_requests(file, [&](Request& queued) {
      return queued.state == RequestState::kNew && is_open() && answer_request(file, queued);
    });
  }
  repeat_searches([&](const Request& queued) {
    return queued.probed_owner == confirmation.get_owner() &&
           queued.cycle_sequence <= confirmation.message.request_id;
  });
}

bool ServerFileLocks::verify_hold(FileLockKey key, OwnerId owner, uint64_t sequence) {
  Holder& holder = files_.at(key).holders.get_holder(owner);
  if (holder.confirmed_sequence >= sequence) {
    return true;
  }
  if (holder.probed_sequence < sequence) {
    holder.probed_sequence = last_sequence_;
    send_reply_(owner.first, {.key = key,
                              .lock = {owner.second},
                              .request_id = last_sequence_,
                              .operation = FileLockOperation::kProbe});
  }
  return false;
}

// Takes the files in turn, and lets the event loop poll the network before each search.
Task<> ServerFileLocks::search_for_deadlocks() {
  while (!unsearched_files_.empty()) {
    for (auto key = unsearched_files_.begin(); key != unsearched_files_.end();) {
      co_await sleep_for(Duration::zero());
      key = search_next_request(*key) ? std::next(key) : unsearched_files_.erase(key);
    }
  }
}

bool ServerFileLocks::search_next_request(FileLockKey key) {
  const auto entry = files_.find(key);
  if (entry == files_.end()) {
    return false;
  }
  File& file = entry->second;
  const auto request =
      std::ranges::find(file.requests, RequestState::kAwaitingDeadlockSearch, &Request::state);
  if (request == file.requests.end()) {
    return false;
  }
  const std::vector<const Request*> cycle = find_cycle(*request);
  if (cycle.empty()) {
    request->state = RequestState::kBlocked;
  } else if (verify_cycle(cycle, *request)) {
    deadlock_count.add();
    request->message.operation = FileLockOperation::kDeadlock;
    send_reply_(request->slot, request->message);
    --item_counts_[request->slot];
    file.requests.erase(request);
  }
  return true;
}

const std::set<FileLockKey>& ServerFileLocks::list_contended_files() {
  std::erase_if(contended_files_,
                [this](FileLockKey key) { return files_.at(key).requests.empty(); });
  return contended_files_;
}

std::multimap<ServerFileLocks::OwnerId, const ServerFileLocks::Request*>
ServerFileLocks::list_blocked_requests(FileLockKey key) {
  std::multimap<OwnerId, const Request*> requests;
  for (const FileLockKey other : list_contended_files()) {
    if (other != key && (key.kind != FileLockKind::kByteRange || other.kind != key.kind)) {
      continue;
    }
    for (const Request& queued : files_.at(other).requests) {
      if (queued.state == RequestState::kBlocked) {
        requests.emplace(queued.get_owner(), &queued);
      }
    }
  }
  return requests;
}

// Returns requests of which each waits for the owner of the previous one, and the first for that of
// the last, `request`; or none. Visits each segment and each blocked request at most once.
std::vector<const ServerFileLocks::Request*> ServerFileLocks::find_cycle(const Request& request) {
  auto unreached_requests = list_blocked_requests(request.message.key);
  unreached_requests.erase(request.get_owner());
  // With the index of the request that waits for its owner.
  std::vector<std::pair<const Request*, size_t>> reached_requests = {{&request, SIZE_MAX}};
  ++last_search_id_;
  for (size_t index = 0; index < reached_requests.size(); ++index) {
    const FileLockMessage& message = reached_requests[index].first->message;
    const HolderTable& holders = files_.at(message.key).holders;
    if (index > 0 && holders.has_conflict(request.get_owner(), message.lock)) {
      std::vector<const Request*> cycle;
      for (; index != SIZE_MAX; index = reached_requests[index].second) {
        cycle.push_back(reached_requests[index].first);
      }
      return cycle;
    }
    const auto visit_owner = [&](const SegmentIndex::Entry& entry) {
      while (const auto blocked = unreached_requests.extract(entry.owner)) {
        reached_requests.emplace_back(blocked.mapped(), index);
      }
    };
    holders.visit_new_conflicts(message.lock, last_search_id_, visit_owner);
  }
  return {};
}

bool ServerFileLocks::verify_cycle(std::span<const Request* const> cycle, Request& request) {
  request.cycle_sequence = std::ranges::max(cycle, {}, &Request::sequence)->sequence;
  OwnerId holder = request.get_owner();
  for (const Request* waiter : cycle) {
    if (!verify_hold(waiter->message.key, holder, request.cycle_sequence)) {
      request.state = RequestState::kAwaitingConfirmation;
      request.probed_owner = holder;
    }
    holder = waiter->get_owner();
  }
  return request.state != RequestState::kAwaitingConfirmation;
}

void ServerFileLocks::repeat_searches(const std::function<bool(const Request&)>& predicate) {
  for (const FileLockKey key : list_contended_files()) {
    for (Request& request : files_.at(key).requests) {
      if (request.state == RequestState::kAwaitingConfirmation && predicate(request)) {
        schedule_search(request);
      }
    }
  }
}

void ServerFileLocks::block_request(Request& request) {
  blocked_request_count.add();
  contended_files_.insert(request.message.key);
  if (held_file_counts_.contains(request.get_owner())) {
    schedule_search(request);
  } else {
    request.state = RequestState::kBlocked;
  }
}

void ServerFileLocks::schedule_search(Request& request) {
  request.state = RequestState::kAwaitingDeadlockSearch;
  if (unsearched_files_.empty()) {
    search_scope_.spawn(search_for_deadlocks());
  }
  unsearched_files_.insert(request.message.key);
}

bool ServerFileLocks::answer_request(File& file, Request& request) {
  const FileLockOperation operation = request.message.operation;
  FileLockMessage reply = request.message;
  reply.operation = FileLockOperation::kSuccess;
  const std::optional<Conflict> conflict = file.holders.find_conflict(request);
  if (conflict && operation == FileLockOperation::kWait) {
    if (request.state == RequestState::kNew) {
      block_request(request);
    }
    return false;
  }
  if (conflict) {
    const Holder& holder = file.holders.get_holder(conflict->owner);
    if (holder.has_announced_close && !absent_nodes_[conflict->owner.first] &&
        operation != FileLockOperation::kPropose &&
        !verify_hold(request.message.key, conflict->owner, request.sequence)) {
      return false;
    }
    // A process ID means nothing on another node.
    reply.lock = {.owner = request.message.lock.owner,
                  .range = conflict->segment.range,
                  .process_id = conflict->owner.first == request.slot ? holder.process_id : 0,
                  .type = conflict->segment.type};
    reply.operation = FileLockOperation::kConflict;
  } else if (operation == FileLockOperation::kPropose) {
    proposal_count.add();
    raise_expired_lock(file, request.slot, request.message.lock);
  } else if (operation == FileLockOperation::kAnnounceClose) {
    if (file.holders.contains(request.get_owner())) {
      file.holders.get_holder(request.get_owner()).has_announced_close = true;
    }
  } else {
    used_keys_.set(hash_key(request.message.key));
    erase_expired_conflicts(file, request);
    if (operation != FileLockOperation::kTest) {
      raise_lock(file, request.slot, request.message.lock);
    }
  }
  send_reply_(request.slot, reply);
  return true;
}

}  // namespace tandemfs
