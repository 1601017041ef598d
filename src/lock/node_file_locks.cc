#include "lock/node_file_locks.h"

#include <algorithm>

#include "base/counter.h"

namespace tandemfs {
namespace {

Counter sent_message_count("lock.client.file_lock_messages");
Counter repeated_request_count("lock.client.repeated_file_lock_requests");

bool is_conflict_test(const FileLockMessage& request) {
  return request.operation == FileLockOperation::kTest &&
         request.lock.type != FileLockType::kUnlocked;
}

}  // namespace

NodeFileLocks::Request::Request(NodeFileLocks& table, FileLockOperation operation, FileLockKey key,
                                FileLock lock, Instant start_time)
    : table_(table),
      message_{.key = key, .lock = lock, .operation = operation},
      start_time_(start_time) {
  ++table_.request_count_;
  if (is_conflict_test(message_)) {
    table_.tested_keys_.insert(key);
  }
  send_with_new_id();
}

NodeFileLocks::Request::~Request() {
  const FileLockKey key = message_.key;
  --table_.request_count_;
  if (is_conflict_test(message_)) {
    table_.tested_keys_.erase(table_.tested_keys_.find(key));
  }
  table_.shards_[key.get_shard_index()].requests.erase(
      {{key, message_.lock.owner}, message_.request_id});
  const bool may_be_granted = (message_.operation == FileLockOperation::kTry ||
                               message_.operation == FileLockOperation::kWait) &&
                              (!reply_ || reply_->operation == FileLockOperation::kSuccess);
  if (may_be_granted && !is_accepted_) {
    table_.publish_range(key, message_.lock.owner, message_.lock.range);
  }
}

Task<> NodeFileLocks::Request::wait_for_reply() {
  while (!reply_) {
    co_await reply_waiters_.wait();
  }
}

void NodeFileLocks::Request::accept_grant() {
  is_accepted_ = true;
  const FileLockKey key = message_.key;
  if (message_.operation != FileLockOperation::kReclaim) {
    table_.change_ranges(key, message_.lock, &RangeSet::raise_type);
    return;
  }
  table_.shards_[key.get_shard_index()].holders.at({key, message_.lock.owner}).is_expired = false;
  // The restored record is stronger if the server missed an unlock.
  table_.publish_range(key, message_.lock.owner, {});
}

void NodeFileLocks::Request::send_with_new_id() {
  auto& requests = table_.shards_[message_.key.get_shard_index()].requests;
  const OwnerId owner{message_.key, message_.lock.owner};
  repeated_request_count.add(requests.erase({owner, message_.request_id}));
  message_.age_ns = (get_time() - start_time_).count();
  message_.request_id = ++table_.last_request_id_;
  requests.emplace(std::pair(owner, message_.request_id), this);
  reply_.reset();
  table_.send_message(message_);
}

const NodeFileLocks::Holder& NodeFileLocks::get_holder(FileLockKey key, uint64_t owner) const {
  static const Holder kNoHolder;
  const auto& holders = shards_[key.get_shard_index()].holders;
  const auto holder = holders.find({key, owner});
  return holder == holders.end() ? kNoHolder : holder->second;
}

const RangeSet& NodeFileLocks::get_ranges(FileLockKey key, uint64_t owner) const {
  return get_holder(key, owner).ranges;
}

bool NodeFileLocks::is_expired(FileLockKey key, uint64_t owner) const {
  return get_holder(key, owner).is_expired;
}

void NodeFileLocks::expire_locks() {
  for (Shard& shard : shards_) {
    for (auto& [owner, holder] : shard.holders) {
      holder.is_expired = true;
    }
  }
}

void NodeFileLocks::lower_lock(FileLockKey key, const FileLock& lock) {
  change_ranges(key, lock, &RangeSet::lower_type);
  publish_range(key, lock.owner, lock.range);
}

void NodeFileLocks::change_ranges(FileLockKey key, const FileLock& lock,
                                  void (RangeSet::*change)(ByteRange, FileLockType)) {
  auto& holders = shards_[key.get_shard_index()].holders;
  Holder& holder = holders[{key, lock.owner}];
  std::vector<FileLockRange> old_ranges;
  if (recorder_ != nullptr) {
    append_ranges(key, lock.owner, lock.range, old_ranges);
    // One record makes a grant atomic, although it may fill several gaps.
    if (change == &RangeSet::raise_type) {
      recorder_->record_range(old_ranges.emplace_back(
          FileLockRange{key, lock.owner, lock.range.start, lock.range.end, lock.type}));
    }
  }
  range_count_ -= holder.ranges.size();
  (holder.ranges.*change)(lock.range, lock.type);
  range_count_ += holder.ranges.size();
  if (recorder_ != nullptr) {
    std::vector<FileLockRange> new_ranges;
    append_ranges(key, lock.owner, lock.range, new_ranges);
    replace_recorded_ranges(old_ranges, new_ranges);
  }
  if (lock.process_id != 0) {
    holder.process_id = lock.process_id;
  }
  if (holder.ranges.empty()) {
    holders.erase({key, lock.owner});
  }
}

void NodeFileLocks::append_ranges(FileLockKey key, uint64_t owner, ByteRange range,
                                  std::vector<FileLockRange>& ranges) const {
  const RangeSet& held_ranges = get_ranges(key, owner);
  ByteRange remainder{std::max<uint64_t>(range.start, 1) - 1, range.end + 1};
  while (const auto segment = held_ranges.find_segment(remainder, FileLockType::kShared)) {
    ranges.push_back({key, owner, segment->range.start, segment->range.end, segment->type});
    remainder.start = segment->range.end;
  }
}

void NodeFileLocks::replace_recorded_ranges(std::span<const FileLockRange> old_ranges,
                                            std::span<const FileLockRange> new_ranges) {
  for (const FileLockRange& range : new_ranges) {
    recorder_->record_range(range);
  }
  for (const FileLockRange& range : old_ranges) {
    if (!std::ranges::binary_search(new_ranges, range)) {
      recorder_->erase_range(range);
    }
  }
}

void NodeFileLocks::restore_lock(FileLockKey key, const FileLock& lock, bool is_expired) {
  change_ranges(key, lock, &RangeSet::raise_type);
  shards_[key.get_shard_index()].holders.at({key, lock.owner}).is_expired = is_expired;
}

void NodeFileLocks::attach_recorder(RangeRecorder& recorder,
                                    std::span<const FileLockRange> recorded_ranges) {
  recorder_ = &recorder;
  std::vector<FileLockRange> ranges;
  for (const Shard& shard : shards_) {
    for (const auto& [owner, holder] : shard.holders) {
      append_ranges(owner.first, owner.second, {}, ranges);
    }
  }
  std::ranges::sort(ranges);
  replace_recorded_ranges(recorded_ranges, ranges);
}

void NodeFileLocks::publish_range(FileLockKey key, uint64_t owner, ByteRange range) {
  const auto& requests = shards_[key.get_shard_index()].requests;
  std::vector<Request*> overlapping_requests;
  // The range grows to include those requests, because their old ids may have been granted.
  for (bool has_grown = true; std::exchange(has_grown, false);) {
    overlapping_requests.clear();
    std::for_each(requests.lower_bound({{key, owner}, 0}),
                  requests.upper_bound({{key, owner}, UINT64_MAX}), [&](const auto& entry) {
                    const FileLock& lock = entry.second->message_.lock;
                    if (lock.type != FileLockType::kUnlocked && lock.range.overlaps(range)) {
                      const ByteRange hull{std::min(range.start, lock.range.start),
                                           std::max(range.end, lock.range.end)};
                      has_grown |= std::exchange(range, hull) != hull;
                      overlapping_requests.push_back(entry.second);
                    }
                  });
  }
  // A range that is unlocked wholly takes one message, however many locks it had.
  for (const auto& [part, type] : get_ranges(key, owner).list_segments(range)) {
    send_message({.key = key,
                  .lock = {.owner = owner, .range = part, .type = type},
                  .operation = FileLockOperation::kRetain});
  }
  for (Request* request : overlapping_requests) {
    request->send_with_new_id();
  }
}

bool NodeFileLocks::attach_shard(uint32_t shard_index, Stream& stream, uint32_t epoch) {
  Shard& shard = shards_[shard_index];
  if (shard.stream == &stream && shard.epoch == epoch) {
    return false;
  }
  shard.stream = &stream;
  shard.epoch = epoch;
  for (const auto& [owner, holder] : shard.holders) {
    if (holder.is_expired) {
      send_message(
          {.key = owner.first, .lock = {owner.second}, .operation = FileLockOperation::kReport});
      continue;
    }
    for (const auto& [range, type] : holder.ranges.list_segments({})) {
      if (type != FileLockType::kUnlocked) {
        send_message({.key = owner.first,
                      .lock = {owner.second, range, holder.process_id, type},
                      .operation = FileLockOperation::kReport});
      }
    }
  }
  return true;
}

void NodeFileLocks::repeat_requests(uint32_t shard_index) {
  std::map<uint64_t, Request*> requests_by_id;
  for (const auto& [id, request] : shards_[shard_index].requests) {
    requests_by_id.emplace(id.second, request);
  }
  for (const auto& [id, request] : requests_by_id) {
    request->send_with_new_id();
  }
}

void NodeFileLocks::close() {
  for (Shard& shard : shards_) {
    shard.stream = nullptr;
  }
}

Status NodeFileLocks::handle_reply(const Stream& stream, const FileLockMessage& reply) {
  if (reply.operation < FileLockOperation::kSuccess) {
    return make_error(EPROTO, "unexpected file lock operation from a lock server");
  }
  const Shard& shard = shards_[reply.key.get_shard_index()];
  if (shard.stream != &stream || shard.epoch != reply.shard_epoch) {
    return {};
  }
  const auto request = shard.requests.find({{reply.key, reply.lock.owner}, reply.request_id});
  if (reply.operation == FileLockOperation::kProbe) {
    handle_probe_(reply);
  } else if (request != shard.requests.end()) {
    if (reply.operation == FileLockOperation::kSuccess) {
      handle_success_(request->second->message_);
    }
    request->second->reply_ = reply;
    request->second->reply_waiters_.notify_all();
  }
  return {};
}

void NodeFileLocks::answer_probe(FileLockMessage probe) {
  if (shards_[probe.key.get_shard_index()].epoch == probe.shard_epoch) {
    probe.operation = FileLockOperation::kConfirmHold;
    send_message(probe);
  }
}

void NodeFileLocks::send_message(FileLockMessage message) {
  const Shard& shard = shards_[message.key.get_shard_index()];
  if (shard.stream != nullptr) {
    sent_message_count.add();
    message.shard_epoch = shard.epoch;
    send_lock_frame(*shard.stream, LockFrameType::kFileLock, get_struct_bytes(message));
  }
}

}  // namespace tandemfs
