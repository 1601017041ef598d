#pragma once

// Applications' flock and fcntl locks across the cluster. The lock server of a file arbitrates
// every request, also between owners on one node. See journal/file-locks.md.
//
// Invariants:
// - A result is returned only while the node has its lease.
// - The journaled writes to a file are durable before any lock on it is lowered, and all journaled
//   changes before an exclusive one is, so a fence cannot make those calls run after the unlock.
// - Before a session serves a call, each lock of the earlier sessions has been
//   kept, reclaimed or recorded as lost (lost_file_locks.h). A lost lock stays in the tables,
//   unknown to its server, until it is closed. The same holds for the locks of the node's earlier
//   processes (file_lock_store.h).

#include <map>
#include <set>

#include "fs/coherence/restart_state.h"
#include "runtime/task_scope.h"

namespace tandemfs {

struct CoherenceContext;
class SessionProvider;

struct FileLockRequest {
  InodeId inode;
  uint64_t handle = 0;
  FileLockKind kind = FileLockKind::kByteRange;
  FileLock lock;
  uint32_t uid = 0;
  uint32_t thread_id = 0;  // As in Credentials.
};

// Keeps a list of the node's holders that outlives its process.
class FileLockRecorder {
 public:
  virtual ~FileLockRecorder() = default;

  // Succeeds without effect if `owner` is recorded.
  virtual Status record_holder(const FileLockOwner& owner, uint32_t thread_id) = 0;
  virtual void erase_holder(const FileLockOwner& owner) = 0;
  // The thread is setting a lock of the recorded `owner`. Its process counts as a holder until
  // erase_holder or erase_locker, even if it closes the file after the node's process has ended.
  virtual void record_locker(const FileLockOwner& owner, uint32_t thread_id) = 0;
  virtual void erase_locker(const FileLockOwner& owner, uint32_t thread_id) = 0;
};

class FileLocks {
 public:
  explicit FileLocks(SessionProvider& sessions);

  // Returns a new value for OpenFile::handle.
  uint64_t create_handle();
  // If false, close_descriptor and release_handle have no effect and succeed.
  bool has_lock_state(InodeId inode) const { return contains_inode(holders_, inode); }

  // F_GETLK. The process ID of a lock on another node is 0. With kUnlocked, which only
  // F_OFD_GETLK permits, it returns the owner's first lock in the range.
  Task<Result<std::optional<FileLock>>> find_conflict(FileLockRequest request);
  // Locks, converts or unlocks. If `interruption` is null, a conflict gives EAGAIN. Otherwise the
  // call waits, and fails with EINTR once that scope is closed, or with EDEADLK. Until a conflict
  // is known or a lease has passed, that scope has no effect. Fails with ENOLCK beyond the limits
  // of file_lock_protocol.h, and with EIO for a former holder.
  Task<Status> set_lock(FileLockRequest request, TaskScope* interruption = nullptr);

  // close of one descriptor: releases the byte-range locks of the calling process. If it is the
  // last one, release_handle follows after close has returned. `wait_for_releases` returns once
  // that has begun for each close that has returned. It may be called until cancel_waits.
  Task<Status> close_descriptor(InodeId inode, Writer closer,
                                std::function<Task<>()> wait_for_releases);
  // The last reference to an open file has gone: releases each owner that has locked only through
  // handles that are now released.
  Task<Status> release_handle(InodeId inode, uint64_t handle);

  // The release_handle of each close that an earlier process has answered has begun. Until then,
  // this process confirms none of that one's locks to a server that knows of a close.
  void record_inherited_releases() { has_inherited_releases_.set(); }
  bool has_holder(const FileLockOwner& owner) const { return holders_.contains(owner); }
  LostFileLocks& get_lost_locks() { return lost_locks_; }
  void set_recorder(FileLockRecorder& recorder) { recorder_ = &recorder; }
  // Identifies the volume and the node.
  std::string get_node_name() const;

  // Fails the waiting calls of set_lock, and later ones, with ENOTCONN. The kernel would turn EINTR
  // into ERESTARTSYS, which reaches a caller that has no pending signal.
  void cancel_waits() { waits_.close(); }

 private:
  struct Holder : FileLockHolder {
    std::function<Task<>()> wait_for_releases;  // Of its latest close_descriptor.
    bool has_unconfirmed_proposal = false;
  };

  void inherit_locks();
  Task<> wait_for_inherited_releases();
  // Updates the owner's records for the node's next process.
  void store_holder(const FileLockOwner& owner, uint64_t handle, bool is_lost);
  void store_loss(const FileLockOwner& owner, bool is_lost);
  void record_loss(const FileLockOwner& owner);
  Task<> reclaim_locks(CoherenceContext& session);
  // Returns false if its proposals have timed out, and none has been confirmed.
  Task<bool> reclaim_batch(CoherenceContext& session, std::span<const FileLockOwner> owners,
                           bool may_propose);
  Task<> reclaim_lock(CoherenceContext& session, FileLockOwner owner);
  // Gives the servers new records of the owners' expired locks, and appends each owner whose record
  // is valid to `confirmed_owners`.
  Task<> propose_locks(CoherenceContext& session, std::span<const FileLockOwner> owners,
                       std::vector<FileLockOwner>& confirmed_owners);
  // Returns whether one server has recorded all the owner's ranges.
  Task<bool> propose_ranges(CoherenceContext& session, FileLockOwner owner);

  Task<Result<FileLockMessage>> send_request(CoherenceContext& session, FileLockOperation operation,
                                             FileLockRequest request,
                                             Instant start_time = get_time());
  Task<Status> check_caller(FileLockRequest request);
  Task<Status> raise_lock(FileLockRequest request, TaskScope* interruption);
  Task<Result<std::optional<FileLock>>> find_own_lock(CoherenceContext& session,
                                                      FileLockRequest request);
  Task<Status> request_lock(CoherenceContext& session, FileLockOperation operation,
                            FileLockRequest request, Instant start_time);
  Task<> wait_for_running_releases(InodeId inode);
  Task<> answer_probe(FileLockMessage probe);
  Task<> lower_lock(CoherenceContext& session, FileLockRequest request);
  Status record_grant(const FileLockRequest& request);
  void erase_holder(const FileLockOwner& owner);
  void erase_holder_handle(const FileLockOwner& owner, uint64_t handle);
  std::vector<FileLockOwner> list_owners(uint64_t handle) const;
  // Removes `handle` from the owners that have another one, and returns the others.
  std::vector<FileLockOwner> detach_handle(uint64_t handle);
  // Whether the node has no session, and the close has no pages to write.
  bool may_close_between_sessions(uint64_t handle) const;

  SessionProvider& sessions_;
  LostFileLocks& lost_locks_;
  FileLockRecorder* recorder_ = nullptr;
  FileLockStore* store_ = nullptr;  // Null if the process can have no successor.
  Event has_inherited_releases_;
  std::map<FileLockOwner, Holder> holders_;
  std::set<std::pair<uint64_t, FileLockOwner>> owners_by_handle_;
  // Inodes with a release_handle in progress, whose close has already returned.
  std::multiset<InodeId> releasing_inodes_;
  WaitQueue release_finished_;
  TaskScope waits_;
};

}  // namespace tandemfs
