#pragma once

// Keeps the kernel's pages of an open file coherent with the cluster. Mappings, and on some kernels
// splice and sendfile, use them without any request. See journal/page-cache.md.
//
// No page is ever dirty, because the kernel refuses shared mappings.
//
// - The page lock is held shared while the kernel may have pages. It is below every other lock, and
//   nothing that an invalidation waits for needs it. The pages are dropped before it leaves, and
//   when the session or the lease ends.
// - A change of the data takes that lock in kSharedWrite, unless no other node or kernel inode
// knows
//   the file.
// - A change through the holder's own kernel inode runs only while the pages of its range are
//   dropped. Their fills wait for its commit.

#include "base/bytes.h"
#include "fs/coherence/data_change_state.h"
#include "lock/range_set.h"
#include "runtime/task_scope.h"

namespace tandemfs {

class LockGuard;
struct CoherenceContext;
class SessionProvider;
class Transaction;
struct Inode;
class Transaction;
struct Inode;
struct LocalNode;

ByteRange round_to_pages(ByteRange range);

// One of the kernel's inodes. A file has one for each name and mount.
class KernelInode {
 public:
  virtual ~KernelInode() = default;

  // Drops the pages. Waits for each read that fills one of them.
  virtual Task<> drop_pages(ByteRange range) = 0;
  // All pages are dropped at `expiry`, even if this process is paused.
  virtual Task<> set_page_expiry(Instant expiry) = 0;
};

// Destroy it only when the kernel inode is no longer open. Its next open drops the pages.
class PageCache {
 public:
  // `kernel_inode_id` is the value of OpenFile::kernel_inode_id in changes through `kernel`.
  PageCache(SessionProvider& sessions, InodeId inode, KernelInode& kernel,
            uint64_t kernel_inode_id);
  PageCache(const PageCache&) = delete;
  PageCache& operator=(const PageCache&) = delete;
  ~PageCache();

  // Runs `read`, which fills the pages of `range`.
  Task<Result<Bytes>> run_fill(ByteRange range, Task<Result<Bytes>> read);
  // Whether an invalidation may be waiting for a running fill.
  bool is_dropping_pages() const { return is_dropping_; }

  // The part of prepare_data_change for pages.
  static Status prepare_change(Transaction& transaction, const Inode& inode, ByteRange range);
  // Follows the end of a session, and precedes whatever lets its locks be reassigned early. An
  // invalidation that may be waiting for the next session is awaited only for a short time.
  static Task<> wait_for_dropped_pages(const LocalNode& node);

 private:
  friend class FillBarrier;

  // A read that waits for the page lock, and keeps its pages locked in the kernel meanwhile.
  struct WaitingFill : ListHook {
    ByteRange range;
    Event is_admitted;
  };

  static std::span<PageCache* const> find_caches(const LocalNode& node, InodeId inode);
  static PageCache* find_cache(const LocalNode& node, InodeId inode, OpenFile file);

  Task<> run_page_lock();
  Task<Status> hold_page_lock(CoherenceContext& session);
  Task<> serve_barriers(const LockGuard& guard);
  void admit_fills();
  void admit_fills_if(const std::function<bool(ByteRange)>& predicate);
  bool may_have_filled(ByteRange range) const;
  void limit_filled_ranges();
  Task<> drop_filled_pages(ByteRange range);
  Task<> drop_range(ByteRange range);
  Task<> drop_pages_of_ended_session();

  Status prepare_own_change(Transaction& transaction, ByteRange range);
  Task<Status> wait_until_dropped(ByteRange range);

  SessionProvider& sessions_;
  const InodeId inode_;
  KernelInode& kernel_;
  const uint64_t kernel_inode_id_;

  bool has_page_lock_ = false;
  bool is_dropping_ = false;  // No fill is admitted unless the kernel's invalidation waits for it.
  RangeSet filled_ranges_;    // A superset of the kernel's pages.
  IntrusiveList<WaitingFill> waiting_fills_;
  Event has_finished_fill_;
  size_t fill_count_ = 0;
  IntrusiveList<FillBarrier> barriers_;

  Status status_;  // An error once the node has been refused for good.
  WaitQueue state_changed_;
  TaskScope tasks_;
};

}  // namespace tandemfs
