#pragma once

// Keeps what the kernel caches of an open file coherent with the cluster. Mappings, and on some
// kernels splice and sendfile, use cached pages and a cached size without any request.
//
// Two cluster locks of the inode cover them. Both are below every other lock, and neither is held
// by anything that the kernel's invalidation waits for. See journal/page-cache.md.
//
// - The page lock is held while the kernel may have pages: shared, or exclusive if a mapping could
//   dirty them. Before it leaves, the kernel writes the dirty pages back and drops all. A change of
//   the data takes it in kSharedWrite, unless it comes through the exclusive holder's kernel inode.
// - The size lock is held while the kernel's size is current. A change that has extended the file
//   takes it before it returns, and the holders raise their kernels' sizes before they release it.
//   If that needs a wait, the change is durable first.
//
// A change needs neither lock while no other node, and no other kernel inode, knows the file.

#include "base/bytes.h"
#include "fs/types.h"
#include "lock/range_set.h"
#include "runtime/task_scope.h"

namespace tandemfs {

class LockGuard;
class Session;
class SessionSupervisor;
class Transaction;
struct Inode;

// One of the kernel's inodes. A file has one for each name and mount.
class KernelInode {
 public:
  virtual ~KernelInode() = default;

  // Writes back and drops the pages. Waits for each read that fills one of them.
  virtual Task<> drop_pages(ByteRange range) = 0;
  // Raises the kernel's size if it is smaller. Returns in a bounded time.
  virtual Task<> publish_size(uint64_t size) = 0;
  // All pages are dropped at `expiry`, even if this process is paused.
  virtual Task<> set_page_expiry(Instant expiry) = 0;
};

// The state of a change of file data, which outlives its transaction.
struct DataChange {
  OpenFile file;
  bool is_batched = false;  // A batch declines the writes that would need an announcement.
  bool must_announce_growth = false;
};

// Destroy it only when the kernel inode is no longer open. Its next open drops the pages.
class PageCache {
 public:
  // `kernel_inode_id` is the value of OpenFile::kernel_inode_id in changes through `kernel`.
  PageCache(SessionSupervisor& supervisor, InodeId inode, KernelInode& kernel,
            uint64_t kernel_inode_id);
  PageCache(const PageCache&) = delete;
  PageCache& operator=(const PageCache&) = delete;
  ~PageCache();

  // Runs `read`, which fills the pages of `range`. `may_be_dirtied` says whether the kernel
  // inode is open for both reading and writing.
  Task<Result<Bytes>> run_fill(ByteRange range, bool may_be_dirtied, Task<Result<Bytes>> read);
  // Precedes an open for both reading and writing.
  Task<> prepare_for_dirty_pages();
  // From now on the kernel's size follows other nodes' changes: before they return for the next
  // few, and then with a delay of 100 ms until the next call.
  void record_size_use();
  // Follows an append, whose offset the kernel took from its size.
  void record_append(bool had_current_size);
  // Calls record_size_use, and waits until the kernel's size is current.
  Task<Status> watch_size();
  // Runs the write of dirty pages, which the page lock waits for.
  Task<Result<WriteResult>> run_write_back(Task<Result<WriteResult>> write);

  // Precedes each change of the data or size of `inode`, which the transaction holds exclusively.
  // Fails with EIO for dirty pages that outlived their lock, if the file has changed since.
  static Task<Status> prepare_change(Transaction& transaction, const Inode& inode,
                                     uint64_t end_offset);
  // Whether a kernel inode of this node has pages of `inode`, or is about to.
  static bool may_have_pages(const Session& session, InodeId inode);
  // Follows a change that has set DataChange::must_announce_growth.
  static Task<Status> announce_growth(Session& session, InodeId inode, uint64_t kernel_inode_id);
  // Makes this node's kernel inodes of `inode` write their dirty pages. It skips the kernel inode
  // `clean_kernel_inode_id`.
  static Task<Status> write_dirty_pages(Transaction& transaction, InodeId inode,
                                        uint64_t clean_kernel_inode_id = 0);

 private:
  // A read that waits for the page lock, and keeps its pages locked in the kernel meanwhile.
  struct WaitingFill : ListHook {
    ByteRange range;
    Event is_admitted;
  };

  static std::vector<PageCache*> find_caches(const Session& session, InodeId inode);

  Task<> run_until_refused(Task<Status> (PageCache::*work)(Session&));
  Task<Status> hold_page_lock(Session& session);
  Task<> wait_until_page_lock_is_needed(const LockGuard& guard);
  void admit_fills(ByteRange range);
  Task<> drop_all_pages();
  Task<> drop_range(ByteRange range);
  Task<> drop_pages_of_ended_session();

  Task<Status> hold_size_lock(Session& session);
  Task<> publish_size(Session& session);

  SessionSupervisor& supervisor_;
  const InodeId inode_;
  KernelInode& kernel_;
  const uint64_t kernel_inode_id_;

  LockMode page_mode_ = LockMode::kNone;
  bool may_be_dirtied_ = false;
  bool is_acquiring_ = false;
  bool is_dropping_ = false;  // No fill is admitted unless the kernel's invalidation waits for it.
  RangeSet filled_ranges_;    // A superset of the kernel's pages.
  IntrusiveList<WaitingFill> waiting_fills_;
  Event has_finished_fill_;
  size_t write_back_count_ = 0;
  // The inode's data_change_count if only this kernel inode has changed it since the page lock.
  uint64_t expected_change_count_ = 0;

  LockMode size_mode_ = LockMode::kNone;
  bool is_size_watched_ = false;
  bool has_extended_file_ = false;
  uint32_t size_credit_count_ = 0;
  Instant concurrent_appends_end_ = Instant::min();
  WaitQueue size_credit_added_;

  Status status_;  // An error once the node has been refused for good.
  WaitQueue state_changed_;
  TaskScope tasks_;
};

}  // namespace tandemfs
