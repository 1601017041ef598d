#pragma once

// The file locks that this node has lost through a fence, and the callers that still rely on them.
//
// A lock may protect any file by convention, so each change by a *former holder* fails until the
// lock is unlocked or closed. A former holder is a process that has an open file description
// through which a lost lock was set. Requests name only a thread, so while a lock is lost a
// ProcessInspector lists the descriptions of each caller. If it cannot, the user ID decides. See
// journal/lost-file-locks.md.

#include <map>
#include <set>

#include "fs/types.h"
#include "lock/file_lock_protocol.h"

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

// Who makes a change.
struct Writer {
  uint32_t thread_id = 0;  // As in Credentials.
  uint32_t uid = 0;
  OpenFile file;
};

inline Writer make_writer(const Credentials& caller, OpenFile file = {}) {
  return {caller.thread_id, caller.uid, file};
}

struct ProcessSnapshot {
  std::set<uint32_t> thread_ids;
  // OpenFile::handle of its descriptors of the requested inodes.
  std::set<uint64_t> handles;
  bool has_unknown_handle = false;  // `handles` omits one of those descriptors.
  bool has_descriptors = true;      // False for a kernel thread, and for a process that is exiting.
};

// Evaluates to nullopt if the thread has exited or the node may not inspect it.
using ProcessInspector = std::function<Task<std::optional<ProcessSnapshot>>(
    uint32_t thread_id, std::set<uint64_t> inode_numbers)>;

class LostFileLocks {
 public:
  void set_process_inspector(ProcessInspector inspector) { inspector_ = std::move(inspector); }

  bool empty() const { return locks_.empty(); }
  bool contains(const FileLockOwner& owner) const { return locks_.contains(owner); }
  bool contains(InodeId inode) const { return contains_inode(locks_, inode); }
  bool contains_handle(uint64_t handle) const { return handles_.contains(handle); }

  // `owner` has set its locks through `handles`, as the user `uid`.
  void add_lock(const FileLockOwner& owner, const std::set<uint64_t>& handles, uint32_t uid);
  void remove_lock(const FileLockOwner& owner);

  // Runs `change`, or fails with EIO for a former holder. `inode` matters only for a write-back.
  // Call it in the session that runs `change`.
  template <typename T>
  Task<Result<T>> guard_change(Writer writer, InodeId inode, Task<Result<T>> change) {
    return empty() ? std::move(change) : run_guarded_change(writer, inode, std::move(change));
  }

  // For a call that is in progress.
  Task<bool> is_call_by_former_holder(Writer writer);
  // For a write that returned before the fence. Its process may since have exited, or have begun to
  // close the lock.
  Task<bool> is_write_by_former_holder(Writer writer);
  // Whether a former holder may have a writable mapping of `inode`.
  Task<bool> is_mapped_by_former_holder(InodeId inode);

  // The kernel reports neither mmap nor which process has dirtied a page. The threads that stand
  // for a mapping through `writer.file` are its opener and the last one that has read a page
  // through it.
  void record_open(InodeId inode, const Writer& writer, int open_flags);
  void record_page_read(InodeId inode, const Writer& writer);
  void erase_page_users(InodeId inode, uint64_t handle) { page_users_.erase({inode, handle}); }

  // The thread and the handle of each close of a locked file that is in progress.
  std::multiset<std::pair<uint32_t, uint64_t>> closing_descriptors;

 private:
  enum class Relation : uint8_t { kUnrelated, kFormerHolder, kUnknown, kWithoutDescriptors };

  struct Lock {
    std::set<uint64_t> handles;
    uint32_t uid = 0;
  };
  struct PageUsers {
    std::optional<Writer> read_write_opener;
    std::optional<Writer> last_reader;
  };
  struct CachedRelation {
    uint32_t thread_id = 0;
    Relation relation = Relation::kUnknown;
    uint64_t loss_count = 0;
    Instant expiry = Instant::min();
  };

  template <typename T>
  Task<Result<T>> run_guarded_change(Writer writer, InodeId inode, Task<Result<T>> change) {
    CO_TRY(co_await check_change(writer, inode));
    co_return co_await change;
  }

  Task<Status> check_change(Writer writer, InodeId inode);
  Task<Relation> classify_writer(Writer writer);
  Relation classify_process(const ProcessSnapshot& process, uint32_t uid) const;
  bool may_be_former_holder(uint32_t uid) const;

  ProcessInspector inspector_;
  std::map<FileLockOwner, Lock> locks_;
  // Indexes of locks_.
  std::multiset<uint64_t> handles_;
  std::multiset<uint64_t> owner_ids_;
  std::multiset<uint32_t> uids_;
  uint64_t loss_count_ = 0;
  std::map<std::pair<InodeId, uint64_t>, PageUsers> page_users_;  // By inode and open handle.
  // Direct-mapped by thread ID. It never holds kFormerHolder, which a close ends at once.
  std::array<CachedRelation, 1024> cached_relations_;
};

}  // namespace tandemfs
