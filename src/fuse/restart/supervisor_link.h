#pragma once

// What a node process inherits from its supervisor (supervisor.h).

#include <atomic>
#include <deque>

#include "fuse/restart/connection_state.h"
#include "fuse/restart/double_buffer.h"
#include "fuse/restart/shared_file_locks.h"
#include "fuse/restart/supervisor_files.h"
#include "fuse/restart/supervisor_message.h"

namespace tandemfs {

// A node that crashes this often may be crashed by the requests that it inherits.
inline constexpr size_t kMaxCrashCount = 5;

// The supervisor asks the node process to exit for a reload.
enum class ExitRequest : uint8_t { kNone, kWithoutFileLocks, kForced, kAccepted };

class SupervisorLink final : public RestartRecorder {
 public:
  SupervisorLink(size_t mount_count, SupervisorFiles& files);

  // Whether the mounts exist, and an earlier process has served them.
  bool is_restart() const { return !devices.empty(); }
  bool has_overflowed() const;
  // If false, another build has written the state, and no other function may be called.
  bool has_known_layout() const { return fields_->layout_hash == memory_.compute_layout_hash(); }
  // The supervisor also writes a byte to `message_socket` for each request. The node process
  // accepts one, and the supervisor withdraws it, by a compare-and-exchange.
  std::atomic<ExitRequest>& get_exit_request() { return fields_->exit_request; }
  // These two ignore the mounts that this process has resumed.
  bool has_ended_connection() const;
  bool has_unmounted_connection() const;
  // Each node process calls these two first. The first one finds the earlier processes that remain.
  void replace_node_process();
  InheritedState recover_state();
  // Its volume id is 0 until a node process has connected to the block server.
  DurableView get_durable_view() const { return fields_->durable_view.get_value(); }
  // Fails if an earlier process had another `node_name`, which identifies the volume.
  Status check_node_name(std::string_view node_name);
  // Whether the thread belongs to an earlier process. It cannot exit before its request has a
  // reply.
  bool is_predecessor_thread(uint32_t thread_id) const;
  // Returns when no such thread can still apply a reply of its own process, such as the timeout of
  // an entry. Returns false if the kernel cannot show that.
  Task<bool> wait_for_predecessor_threads() const;

  // The number of processes that have started since one last began to serve requests.
  size_t get_failed_start_count() const { return fields_->failed_start_count; }
  void record_start() { ++fields_->failed_start_count; }
  void record_successful_start() { fields_->failed_start_count = 0; }

  // Makes the supervisor close its devices, and start no other process.
  void end_supervision() const { send_supervisor_message(message_socket.get(), kNoDevice); }

  void record_journal_outcome(const SlotOutcome& outcome) override;
  void record_journal_tail(const JournalTail& tail) override {
    fields_->journal_tail.store_value(tail);
  }
  void record_durable_view(const DurableView& view) override {
    fields_->durable_view.store_value(view);
  }
  void record_identity(const NodeIdentity& identity) override {
    fields_->identity.store_value(identity);
  }
  void record_has_page_caches(bool has_page_caches) override {
    fields_->has_page_caches = has_page_caches;
  }
  SharedFileLocks& get_file_lock_store() override { return file_locks_; }
  void record_surviving_holder(const SurvivingHolderRecord& holder) override {
    surviving_holders_.insert_record(holder);
  }
  void erase_surviving_holder(const SurvivingHolderRecord& holder) override {
    surviving_holders_.erase_record(holder.get_key());
  }
  std::vector<SurvivingHolderRecord*> list_surviving_holders() const {
    return surviving_holders_.list_records();
  }

  // These two are in the order of the mount points.
  std::deque<ConnectionState> connections;
  std::vector<FileDescriptor>& devices;
  FileDescriptor message_socket;
  // Reports a hangup once no further process will serve the connections.
  const FileDescriptor& supervision_socket;
  // If true, a request that has run in each of the crashed processes fails instead of running
  // again, since it may be the cause.
  bool is_crash_loop = false;

 private:
  struct ProcessRecord {
    uint32_t process_id = 0;
    uint64_t start_ticks = 0;

    std::pair<uint32_t, uint64_t> get_key() const { return {process_id, start_ticks}; }
  };

  static constexpr size_t kMaxNodeNameBytes = 63;

  struct Fields {
    uint64_t layout_hash;  // It is the first field in every build.
    std::atomic<ExitRequest> exit_request;
    DoubleBuffer<JournalTail> journal_tail;
    DoubleBuffer<DurableView> durable_view;
    DoubleBuffer<NodeIdentity> identity;  // Its join_count is 0 if there is none.
    std::atomic<bool> has_page_caches;
    size_t failed_start_count;
    std::array<char, kMaxNodeNameBytes + 1> node_name;
  };

  SharedMemory memory_;
  Fields* fields_ = memory_.map_array<Fields>(1);
  SharedTable<ProcessRecord> node_processes_;
  std::map<uint32_t, std::shared_ptr<CallerProcess>> predecessors_by_thread_id_;
  SharedFileLocks file_locks_{memory_};
  SharedTable<SurvivingHolderRecord> surviving_holders_;
};

}  // namespace tandemfs
