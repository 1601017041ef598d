#pragma once

// The file locks that this node has lost through a fence, and the callers that still rely on them.
//
// Programs are written to survive their own crash, and not a revoked lock. The node therefore kills
// each *former holder*, and fails the calls that it still makes. That is the process that set a
// process's lock, and each process that has the open file description of any other lock. A caller
// that may be a former holder, but cannot be identified as one, is not killed and gets EIO. So does
// one that the lock's user may not signal, since any user can pass a description on. Such a
// *surviving holder* gets EIO until it exits, and so do the processes that it starts, while it is
// their ancestor. See
// journal/bugs/44-former-lock-holder.md.

#include <map>
#include <set>

#include "fs/coherence/caller_process.h"
#include "fs/types.h"
#include "lock/file_lock_protocol.h"
#include "runtime/task_scope.h"

namespace tandemfs {

struct FileLockOwner {
  InodeId inode;
  FileLockKind kind = FileLockKind::kByteRange;
  uint64_t id = 0;

  auto operator<=>(const FileLockOwner&) const = default;
  FileLockKey get_key() const { return {inode.number, inode.generation, kind}; }
};

template <typename Value>
bool contains_inode(const std::map<FileLockOwner, Value>& owners, InodeId inode) {
  const auto owner = owners.lower_bound({inode});
  return owner != owners.end() && owner->first.inode == inode;
}

// Who makes a call.
struct Writer {
  uint32_t thread_id = 0;  // As in Credentials.
  uint32_t uid = 0;
  OpenFile file;
};

inline Writer make_writer(const Credentials& caller, OpenFile file = {}) {
  return {caller.thread_id, caller.uid, file};
}

struct ProcessSnapshot {
  // OpenFile::handle of its descriptors of the requested inodes.
  std::set<uint64_t> handles;
  bool has_unknown_handle = false;  // `handles` omits one of those descriptors.
  // It has a descriptor of a file that was locked when an earlier process of the node ended.
  bool has_disconnected_file = false;
  std::set<uint32_t> uids;  // The real and the saved user ID, whose users may signal it.
};

// The processes of the node's machine.
class ProcessInspector {
 public:
  virtual ~ProcessInspector() = default;

  virtual std::set<uint32_t> list_process_ids() const = 0;
  // Returns null if the thread has exited or is not visible.
  virtual std::shared_ptr<CallerProcess> open_process(uint32_t thread_id) = 0;
  // Evaluates to nullopt if the thread has exited or the node may not inspect it.
  virtual Task<std::optional<ProcessSnapshot>> inspect_process(
      uint32_t thread_id, std::set<uint64_t> inode_numbers) = 0;
  // Whether the thread maps one of `inode_numbers`. Evaluates to nullopt if that is unknown.
  virtual Task<std::optional<bool>> has_mapping(uint32_t thread_id,
                                                std::set<uint64_t> inode_numbers) = 0;
};

// Who has set the locks of one owner.
struct FileLockHolder {
  std::set<uint64_t> handles;  // Through which it has set a lock.
  uint32_t uid = 0;
  uint32_t process_id = 0;  // 0 for flock.
  uint32_t thread_id = 0;
};

struct SurvivingHolderRecord {
  uint32_t process_id = 0;
  uint64_t open_ticks = 0;  // As in CallerProcess.

  using Key = std::pair<uint32_t, uint64_t>;
  Key get_key() const { return {process_id, open_ticks}; }
};

// Keeps the surviving holders for the node's later processes.
class SurvivingHolderRecorder {
 public:
  virtual ~SurvivingHolderRecorder() = default;

  virtual void record_surviving_holder(const SurvivingHolderRecord& holder) = 0;
  virtual void erase_surviving_holder(const SurvivingHolderRecord& holder) = 0;
};

class LostFileLocks {
 public:
  void set_process_inspector(ProcessInspector& inspector) { inspector_ = &inspector; }
  void set_restart_recorder(SurvivingHolderRecorder* recorder) { restart_recorder_ = recorder; }
  // For the next mount.
  void set_mount_recorder(SurvivingHolderRecorder& recorder) { mount_recorder_ = &recorder; }
  // Whether ProcessSnapshot::has_disconnected_file may be true for some process.
  void set_has_disconnected_files(bool has_files) { has_disconnected_files_ = has_files; }

  bool empty() const { return locks_.empty(); }
  bool contains(const FileLockOwner& owner) const { return locks_.contains(owner); }
  bool contains(InodeId inode) const { return contains_inode(locks_, inode); }
  bool contains_handle(uint64_t handle) const { return handles_.contains(handle); }

  void add_lock(const FileLockOwner& owner, const FileLockHolder& holder);
  void remove_lock(const FileLockOwner& owner);
  // A request does not say whether its owner is a process. An inspection reports those that are
  // not.
  void record_description_owner(const FileLockOwner& owner);

  // Kills the former holders. The search continues in the background once no process that it has
  // yet to see has been inspected for `timeout`, because the inspection of a process in execve
  // waits for its closes.
  Task<> terminate_former_holders(Duration timeout);
  // Kills the thread's process if closing_descriptors shows that it is a former holder.
  void terminate_closing_holder(uint32_t thread_id);
  // Sends SIGKILL, and fails each pending or later call of the process.
  void terminate_process(const std::shared_ptr<CallerProcess>& process);
  // Fails each call of the process, and of its later descendants.
  void add_surviving_holder(const std::shared_ptr<CallerProcess>& process);
  // The same for a known `record`. `process` is null if it has exited or is not visible.
  void add_surviving_holder(const SurvivingHolderRecord& record,
                            const std::shared_ptr<CallerProcess>& process);

  // If false, check_call succeeds.
  bool must_check_calls() const {
    return !empty() || has_disconnected_files_ || !refused_threads_.empty() ||
           !surviving_holders_.empty();
  }
  // Fails with EIO if `caller` may be a former holder.
  Task<Status> check_call(Writer caller);

  // The kernel does not report mmap. The thread that stands for a mapping through `writer.file` is
  // the last one that has read a page through it.
  void record_page_read(InodeId inode, const Writer& writer);
  void erase_page_reader(InodeId inode, uint64_t handle) { page_readers_.erase({inode, handle}); }

  // The thread and the handle of each close of a locked file that is in progress.
  std::multiset<std::pair<uint32_t, uint64_t>> closing_descriptors;

 private:
  enum class Relation : uint8_t { kUnrelated, kUnknown, kPossibleHolder, kFormerHolder };

  struct Lock {
    FileLockHolder holder;
    bool is_of_description = false;
    // The locker has no descriptor of the lock, which is therefore not known to be a process's.
    bool is_detached_from_locker = false;
  };
  struct SurvivingHolder {
    SurvivingHolderRecord record;
    std::shared_ptr<CallerProcess> process;  // Can be null.
  };
  struct CachedRelation {
    uint32_t thread_id = 0;
    Relation relation = Relation::kUnknown;
    uint64_t loss_count = 0;
    Instant expiry = Instant::min();
  };

  Task<> scan_processes();
  // Returns the IDs of the former holders among `process_ids`.
  Task<std::set<uint32_t>> inspect_processes(std::set<uint32_t> process_ids);
  // These two kill a former holder that they find.
  Task<Relation> classify_writer(Writer writer);
  Task<Relation> inspect_caller(Writer caller);
  Relation classify_process(const CallerProcess& process, const ProcessSnapshot& snapshot) const;
  Task<Relation> classify_mappings(const CallerProcess& process, uint32_t thread_id,
                                   ProcessSnapshot snapshot);
  bool may_be_unidentified_holder(const CallerProcess& process,
                                  const std::optional<ProcessSnapshot>& snapshot,
                                  bool is_scanning) const;
  bool may_be_former_holder(uint32_t uid) const;
  bool is_descendant_of_surviving_holder(const CallerProcess& process) const;
  void start_exit_polling();
  void refuse_calls(const std::shared_ptr<CallerProcess>& process);
  bool is_refused(uint32_t thread_id) const;
  Task<> erase_exited_threads();
  void erase_exited_holders();

  ProcessInspector* inspector_ = nullptr;
  SurvivingHolderRecorder* restart_recorder_ = nullptr;
  SurvivingHolderRecorder* mount_recorder_ = nullptr;
  bool has_disconnected_files_ = false;
  std::map<FileLockOwner, Lock> locks_;
  // Indexes of locks_.
  std::multiset<uint64_t> handles_;
  std::multiset<uint64_t> owner_ids_;
  std::multiset<uint32_t> uids_;
  uint64_t loss_count_ = 0;
  std::map<std::pair<InodeId, uint64_t>, uint32_t> page_readers_;  // By inode and open handle.
  // Direct-mapped by thread ID. It holds only kUnrelated and kUnknown.
  std::array<CachedRelation, 1024> cached_relations_;
  // By thread ID. erase_exited_threads runs unless it and surviving_holders_ are empty.
  std::map<uint32_t, std::shared_ptr<CallerProcess>> refused_threads_;
  std::map<SurvivingHolderRecord::Key, SurvivingHolder> surviving_holders_;
  uint64_t found_holder_count_ = 0;
  uint64_t scanned_process_count_ = 0;
  uint64_t finished_pass_count_ = 0;
  size_t running_scan_count_ = 0;
  TaskScope scan_scope_;
  TaskScope cleanup_scope_;
};

}  // namespace tandemfs
