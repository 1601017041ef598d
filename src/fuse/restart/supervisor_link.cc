#include "fuse/restart/supervisor_link.h"

#include <algorithm>

#include "fuse/process/procfs_process.h"
#include "fuse/process/thread_files.h"
#include "fuse/restart/kernel_mount.h"

namespace tandemfs {
namespace {

constexpr size_t kMaxSurvivingHolderCount = size_t{1} << 20;
// A killed process remains only until a successor serves.
constexpr size_t kMaxNodeProcessCount = 1024;

}  // namespace

SupervisorLink::SupervisorLink(size_t mount_count, SupervisorFiles& files)
    : devices(files.devices),
      supervision_socket(files.supervision.child),
      memory_(files.state.get()),
      node_processes_(memory_, kMaxNodeProcessCount),
      surviving_holders_(memory_, kMaxSurvivingHolderCount) {
  connections.emplace_back(memory_, files.listings, files.messages);
  while (connections.size() < mount_count) {
    connections.emplace_back(memory_, &connections.front());
  }
  if (!is_restart()) {
    fields_->layout_hash = memory_.compute_layout_hash();
  }
}

bool SupervisorLink::has_overflowed() const {
  return file_locks_.has_overflowed() || surviving_holders_.has_overflowed() ||
         std::ranges::any_of(connections, &ConnectionState::has_overflowed);
}

bool SupervisorLink::has_ended_connection() const {
  return std::ranges::any_of(devices, has_connection_ended, &FileDescriptor::get);
}

bool SupervisorLink::has_unmounted_connection() const {
  for (size_t index = 0; index < devices.size(); ++index) {
    if (has_connection_ended(devices[index].get()) &&
        !connections[index].get_mount_root().open_mount_point()) {
      return true;
    }
  }
  return false;
}

void SupervisorLink::replace_node_process() {
  node_processes_.build_index();
  for (const ProcessRecord* const record : node_processes_.list_records()) {
    if (const auto process = reopen_process(record->process_id, record->start_ticks)) {
      for (const uint32_t thread_id : process->list_thread_ids()) {
        predecessors_by_thread_id_[thread_id] = process;
      }
    } else {
      node_processes_.erase_record(record->get_key());
    }
  }
  const auto process_id = static_cast<uint32_t>(getpid());
  node_processes_.insert_record({process_id, read_start_ticks(process_id)});
}

InheritedState SupervisorLink::recover_state() {
  surviving_holders_.build_index();
  InheritedState state;
  state.durable_view = fields_->durable_view.get_value();
  // A process drops the kernel's pages before it abandons its admission.
  if (fields_->has_page_caches && fields_->identity.get_value().may_have_lease) {
    record_identity({});  // No later process may end that lease early either.
  }
  record_has_page_caches(false);
  if (const NodeIdentity& identity = fields_->identity.get_value(); identity.join_count != 0) {
    state.identity = identity;
  }
  if (JournalTail tail = fields_->journal_tail.get_value(); tail.journal_id != 0) {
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
          node != nullptr && S_ISREG(node->mode)) {
        file_handles.insert(handle->handle);
      }
    }
  }
  file_locks_.recover_state(file_handles);
  return state;
}

Status SupervisorLink::check_node_name(std::string_view node_name) {
  if (!is_restart()) {
    node_name.copy(fields_->node_name.data(), kMaxNodeNameBytes);
  } else if (node_name != fields_->node_name.data()) {
    return make_error(ENXIO, "cannot resume the mounts: the block server serves another volume");
  }
  return {};
}

bool SupervisorLink::is_predecessor_thread(uint32_t thread_id) const {
  const auto found = predecessors_by_thread_id_.find(thread_id);
  return found != predecessors_by_thread_id_.end() && found->second->has_thread(thread_id);
}

Task<bool> SupervisorLink::wait_for_predecessor_threads() const {
  for (const auto& [thread_id, process] : predecessors_by_thread_id_) {
    if (!co_await wait_until_thread_sleeps(static_cast<pid_t>(thread_id))) {
      co_return false;
    }
  }
  co_return true;
}

void SupervisorLink::record_journal_outcome(const SlotOutcome& outcome) {
  for (ConnectionState& connection : connections) {
    connection.record_journal_outcome(outcome);
  }
}

}  // namespace tandemfs
