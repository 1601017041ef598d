#pragma once

// Keeps the kernel's pages of an open file coherent with the cluster. Mappings, and on some kernels
// splice and sendfile, use them without any request. See journal/page-cache.md.
//
// A dirty page is written back whole, so no page may be older than a change of its bytes:
//
// - The page lock is held while the kernel may have pages: shared, or exclusive if a mapping could
//   dirty them. It is below every other lock, and nothing that an invalidation waits for needs it.
//   Before it leaves, the kernel writes the dirty pages back and drops all. A change of the data
//   takes it in kSharedWrite, unless it comes through the exclusive holder's kernel inode, or no
//   other node or kernel inode knows the file.
// - A change through the holder's own kernel inode runs only while the pages of its range are
//   dropped. Their fills wait for its commit.
// - The page lock ends with the session. Its exclusive holder therefore also holds the dirty-page
//   lock, a file lock that a live node keeps through server faults, until its pages are written.
//   Every other use of the data of a file with reads_need_page_lock waits for that lock.
// - A page that has outlived both locks is written only if the inode's change count shows no change
//   other than this kernel inode's that have returned.

#include "base/bytes.h"
#include "fs/data_change.h"
#include "lock/range_set.h"
#include "runtime/task_scope.h"

namespace tandemfs {

class LockGuard;
class Session;
class SessionSupervisor;
class Transaction;
struct Inode;
struct LocalNode;

ByteRange round_to_pages(ByteRange range);

// One of the kernel's inodes. A file has one for each name and mount.
class KernelInode {
 public:
  virtual ~KernelInode() = default;

  // Drops the pages. Waits for each read that fills one of them, and until each write-back that the
  // kernel has started has reached PageCache::run_write_back.
  virtual Task<> drop_pages(ByteRange range) = 0;
  // All pages are dropped at `expiry`, even if this process is paused.
  virtual Task<> set_page_expiry(Instant expiry) = 0;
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
  // Whether an invalidation may be waiting for a running fill.
  bool is_dropping_pages() const { return is_dropping_; }
  // Precedes an open for both reading and writing.
  Task<> prepare_for_dirty_pages();
  // Runs the write of dirty pages, which the page lock waits for.
  Task<Result<WriteResult>> run_write_back(Task<Result<WriteResult>> write);
  // Follows a failed write-back through `handle`. If that handle has lost a write, makes the fsync
  // and close of each of `writer_handles` fail too, and returns true.
  bool report_lost_stores(uint64_t handle, std::span<const uint64_t> writer_handles);
  // Makes later calls through `writer_handles` fail, and so the rename and link of the file.
  void record_lost_stores(std::span<const uint64_t> writer_handles);

  // The part of prepare_data_change for pages. Fails with EIO for dirty pages that outlived their
  // lock, if the file has changed since.
  static Task<Status> prepare_change(Transaction& transaction, const Inode& inode, ByteRange range);
  // Follows a change that no fence can undo unnoticed.
  static void confirm_change(const LocalNode& node, const DataChange& change);
  // Makes every other kernel inode of the cluster write its dirty pages.
  static Task<Status> prepare_read(Transaction& transaction, InodeId inode, OpenFile file);
  // Whether a kernel inode of this node has pages of `inode`, or is about to.
  static bool may_have_pages(const Session& session, InodeId inode);
  // Follows the end of a session, and precedes whatever lets its locks be reassigned early. An
  // invalidation that may be waiting for the next session is awaited only for a short time.
  static Task<> wait_for_dropped_pages(const LocalNode& node);
  // Makes this node's kernel inodes of `inode` write their dirty pages. It skips the kernel inode
  // `clean_kernel_inode_id`.
  static Task<Status> write_dirty_pages(Transaction& transaction, InodeId inode,
                                        uint64_t clean_kernel_inode_id = 0);

 private:
  friend class FillBarrier;

  // A read that waits for the page lock, and keeps its pages locked in the kernel meanwhile.
  struct WaitingFill : ListHook {
    ByteRange range;
    Event is_admitted;
  };

  static std::span<PageCache* const> find_caches(const LocalNode& node, InodeId inode);
  static PageCache* find_cache(const LocalNode& node, InodeId inode, OpenFile file);

  // Restarts `transaction` if another kernel inode than that of `file` has the dirty-page lock.
  static Task<Status> check_dirty_page_lock(Transaction& transaction, InodeId inode, OpenFile file);
  bool has_dirty_page_lock() const;
  void release_dirty_page_lock();

  Task<> run_page_lock();
  // Follows the grant of the page lock in `mode`. Returns false if another kernel inode has the
  // dirty-page lock, and may need the page lock for its write-back.
  Task<bool> prepare_fills(Session& session, LockMode mode);
  Task<Status> hold_page_lock(Session& session);
  Task<> serve_barriers(const LockGuard& guard);
  void admit_fills();
  void admit_fills_if(const std::function<bool(ByteRange)>& predicate);
  bool may_have_filled(ByteRange range) const;
  void limit_filled_ranges();
  Task<> drop_filled_pages(ByteRange range);
  Task<> drop_range(ByteRange range);
  Task<> drop_pages_of_ended_session();

  Status prepare_own_change(Transaction& transaction, const Inode& inode, ByteRange range);
  Task<Status> wait_until_dropped(ByteRange range);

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
  size_t fill_count_ = 0;
  size_t write_back_count_ = 0;
  IntrusiveList<FillBarrier> barriers_;
  // The inode's data_change_count if only this kernel inode has changed it since the page lock.
  uint64_t expected_change_count_ = 0;
  // The same without the changes that a fence could undo. Another node's change would then reach
  // their count.
  uint64_t confirmed_change_count_ = 0;

  Status status_;  // An error once the node has been refused for good.
  WaitQueue state_changed_;
  TaskScope tasks_;
};

}  // namespace tandemfs
