// The part of NodeLockTable that sends and answers broadcasts.

#include "lock/node_lock_table.h"

namespace tandemfs {

Task<bool> NodeLockTable::broadcast(ResourceId resource, uint64_t argument) {
  const uint64_t sequence = ++last_query_id_;
  LockEntry* entry = find_entry(resource);
  if (entry != nullptr && entry->mode == LockMode::kExclusive) {
    if (!entry->may_have_subscribers()) {
      co_return false;
    }
    entry->first_broadcast_sequence = std::min(entry->first_broadcast_sequence, sequence);
  }
  const SharedBytes reply =
      co_await run_query(LockFrameType::kBroadcastQuery, resource, get_struct_bytes(argument));
  entry = find_entry(resource);
  const bool has_subscriber = ByteReader(*reply).read_struct<uint64_t>() != 0;
  if (entry != nullptr && entry->first_broadcast_sequence <= sequence && !has_subscriber) {
    entry->has_no_subscriber = true;
  }
  co_return has_subscriber;
}

Task<> NodeLockTable::broadcast_to_all_holders(ResourceId resource, uint64_t argument) {
  const LockEntry* const entry = find_entry(resource);
  if (entry == nullptr || entry->mode != LockMode::kExclusive || !entry->is_sole_holder) {
    co_await run_query(LockFrameType::kBroadcastQuery, resource, get_struct_bytes(argument));
  }
}

Task<bool> NodeLockTable::broadcast_message(ResourceId resource, ByteSpan message) {
  CHECK(message.size() > sizeof(uint64_t) && message.size() <= kMaxBroadcastMessageBytes);
  const SharedBytes reply = co_await run_query(LockFrameType::kBroadcastQuery, resource, message);
  co_return ByteReader(*reply).read_struct<uint64_t>() != 0;
}

Task<> NodeLockTable::answer_broadcast(ResourceId resource, uint64_t id, Bytes argument) {
  Task<bool> handler =
      argument.size() == sizeof(uint64_t)
          ? owner_.handle_broadcast(resource, *ByteReader(argument).read_struct<uint64_t>())
          : owner_.handle_broadcast_message(resource, std::move(argument));
  const bool is_subscriber = co_await handler;
  send_message(LockFrameType::kBroadcastAnswer, {resource},
               get_struct_bytes(BroadcastTail{id, is_subscriber ? 1U : 0U}));
}

}  // namespace tandemfs
