#pragma once

// Applications' flock and fcntl locks across the cluster. The lock server of a file arbitrates
// every request, also between owners on one node. See journal/file-locks.md.
//
// Invariants:
// - A result is returned only while the node has its lease.
// - The changes that the node has acknowledged are durable before an exclusive lock is lowered,
//   so the next holder sees them even if this node fails.
// - Locks end with the session. The open files through which they were set are then *lost*: they
//   can neither write nor lock until they are closed, and their writes that were not yet durable
//   are never applied again.

#include <map>
#include <set>

#include "fs/types.h"
#include "lock/file_lock_protocol.h"
#include "runtime/task_scope.h"

namespace tandemfs {

class Session;
class SessionSupervisor;
class Transaction;
struct BufferedWrite;

struct FileLockRequest {
  InodeId inode;
  uint64_t handle = 0;
  FileLockKind kind = FileLockKind::kByteRange;
  FileLock lock;
};

class FileLocks {
 public:
  explicit FileLocks(SessionSupervisor& supervisor);

  // Returns a new value for OpenFile::handle.
  uint64_t create_handle();
  // If false, close_descriptor and release_handle have no effect and succeed.
  bool has_lock_state(InodeId inode) const { return files_.contains(inode); }

  // F_GETLK. The process ID of a lock on another node is 0.
  Task<Result<std::optional<FileLock>>> find_conflict(FileLockRequest request);
  // Locks, converts or unlocks. If `interruption` is null, a conflict gives EAGAIN. Otherwise the
  // call waits, and fails with EINTR once that scope is closed, or with EDEADLK. Fails with ENOLCK
  // beyond the limits of file_lock_protocol.h, and with EIO for a lock through a lost handle or an
  // unlock after lost writes.
  Task<Status> set_lock(FileLockRequest request, TaskScope* interruption = nullptr);

  // close of one descriptor: releases the byte-range locks of the calling process. Fails with EIO
  // if the handle's writes were lost.
  Task<Status> close_descriptor(InodeId inode, OpenFile file);
  // The last reference to an open file has gone: releases each owner that has locked only through
  // handles that are now released.
  Task<Status> release_handle(InodeId inode, uint64_t handle);
  // Fails with EIO if `file` is lost.
  Status check_writer(Transaction& transaction, InodeId inode, OpenFile file);

  // Runs `change`, a part of `transaction` that changes the data of `inode`, unless `file` is lost.
  template <typename T>
  Task<Result<T>> guard_change(Transaction& transaction, InodeId inode, OpenFile file,
                               Task<Result<T>> change) {
    return has_lock_state(inode) ? run_guarded_change(transaction, inode, file, std::move(change))
                                 : std::move(change);
  }

  // Fails the waiting calls of set_lock, and later ones, with EINTR.
  void cancel_waits() { waits_.close(); }

 private:
  using OwnerId = std::pair<FileLockKind, uint64_t>;
  using HandlesByOwner = std::map<OwnerId, std::set<uint64_t>>;

  struct File {
    // The owners that hold a lock, and the handles through which they have set one.
    HandlesByOwner holders;
    HandlesByOwner former_holders;  // Their locks ended with a session.
    std::set<uint64_t> lost_handles;
  };

  template <typename T>
  Task<Result<T>> run_guarded_change(Transaction& transaction, InodeId inode, OpenFile file,
                                     Task<Result<T>> change) {
    CO_TRY(check_writer(transaction, inode, file));
    co_return co_await change;
  }

  Status check_repeated_write(Transaction& transaction, const BufferedWrite& write);

  // Runs `work` in the current session, after marking the holders of earlier ones as lost.
  template <typename Work>
  std::invoke_result_t<Work&, Session&> run_in_session(Work work);
  void follow_session(const Session& session);
  bool is_lost(InodeId inode, OpenFile file) const;
  Status check_writes_kept(InodeId inode, uint64_t handle) const;

  Task<Result<FileLockMessage>> send_request(Session& session, FileLockOperation operation,
                                             FileLockRequest request);
  Task<Status> raise_lock(Session& session, FileLockRequest request, TaskScope* interruption);
  Task<> lower_lock(Session& session, FileLockRequest request);
  void record_grant(Session& session, const FileLockRequest& request);
  void erase_file_if_idle(InodeId inode);

  SessionSupervisor& supervisor_;
  uint64_t journal_id_ = 0;  // Identifies the session of the holders.
  std::map<InodeId, File> files_;
  // Those of LocalNode::incomplete_inodes that lost writes together with locks. The next lock on
  // this node makes them usable again, as a holder on any other node would find them.
  std::set<InodeId> inodes_with_lost_writes_;
  // Inodes with a release_handle in progress, whose close has already returned.
  std::multiset<InodeId> releasing_inodes_;
  WaitQueue release_finished_;
  TaskScope waits_;
};

}  // namespace tandemfs
