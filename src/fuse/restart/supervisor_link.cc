#include "fuse/restart/supervisor_link.h"

#include <algorithm>

namespace tandemfs {
namespace {

constexpr size_t kMaxLockHolderCount = size_t{1} << 20;

}  // namespace

SupervisorLink::SupervisorLink(size_t mount_count)
    : lock_holders_(kMaxLockHolderCount), surviving_holders_(kMaxLockHolderCount) {
  connections.emplace_back();
  while (connections.size() < mount_count) {
    connections.emplace_back(&connections.front());
  }
}

bool SupervisorLink::has_overflowed() const {
  return lock_holders_.has_overflowed() || surviving_holders_.has_overflowed() ||
         std::ranges::any_of(connections, &ConnectionState::has_overflowed);
}

InheritedState SupervisorLink::recover_state() {
  lock_holders_.build_index();
  surviving_holders_.build_index();
  InheritedState state;
  state.durable_view = durable_view_->get_value();
  if (JournalTail tail = journal_tail_->get_value(); tail.journal_id != 0) {
    tail.has_records_in_flight = false;  // record_journal_outcome decides their requests.
    state.journal_tail = tail;
  }
  std::set<uint64_t> file_handles;
  for (size_t index = 0; index < connections.size(); ++index) {
    ConnectionState& connection = connections[index];
    connection.recover_state(is_restart() ? devices[index].get() : kNoDevice);
    connection.append_inherited_state(state);
    for (const HandleRecord* const handle : connection.get_handles().list_records()) {
      if (const NodeRecord* const node = connection.get_nodes().find_record(handle->node);
          node != nullptr && node->is_regular_file) {
        file_handles.insert(handle->handle);
      }
    }
  }
  for (const KeyedLockHolder* const holder : lock_holders_.list_records()) {
    if (!file_handles.contains(holder->handle)) {
      lock_holders_.erase_record(holder->get_key());  // Its RELEASE has been read.
    }
  }
  return state;
}

Status SupervisorLink::check_node_name(std::string_view node_name) {
  if (!is_restart()) {
    node_name.copy(node_name_, kMaxNodeNameBytes);
  } else if (node_name != node_name_) {
    return make_error(ENXIO, "cannot resume the mounts: the block server serves another volume");
  }
  return {};
}

std::vector<LockHolderRecord> SupervisorLink::list_lock_holders() const {
  std::vector<LockHolderRecord> holders;
  for (const LockHolderRecord* const holder : lock_holders_.list_records()) {
    holders.push_back(*holder);
  }
  return holders;
}

bool SupervisorLink::is_predecessor_thread(uint32_t thread_id) const {
  const auto found = predecessors_by_thread_id.find(thread_id);
  return found != predecessors_by_thread_id.end() && found->second->has_thread(thread_id);
}

void SupervisorLink::record_journal_outcome(const JournalOutcome& outcome) {
  for (ConnectionState& connection : connections) {
    connection.record_journal_outcome(outcome);
  }
}

void SupervisorLink::record_lock_holder(const LockHolderRecord& holder) {
  if (KeyedLockHolder* const record = lock_holders_.insert_record({holder})) {
    *record = {holder};
  }
}

void SupervisorLink::erase_lock_holder(const FileLockOwner& owner, uint64_t handle) {
  lock_holders_.erase_record({handle, owner.kind, owner.id});
}

}  // namespace tandemfs
