#pragma once

// The PageCache of each node of which the kernel has pages, from the first fill until the node's
// last RELEASE.

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>

#include "fs/coherence/page_cache.h"
#include "fs/node/file_system.h"
#include "fuse/nodes/notifier.h"

namespace tandemfs {

class KernelPages {
 public:
  KernelPages(FileSystem& file_system, NodeTable& nodes, Notifier& notifier);
  KernelPages(const KernelPages&) = delete;
  KernelPages& operator=(const KernelPages&) = delete;
  ~KernelPages();

  void attach_to_device(int device) { device_ = device; }

  // The result is valid while the node is open.
  PageCache* find_cache(NodeId node);
  // Serves a READ that fills the page cache.
  Task<Result<Bytes>> read_pages(NodeId node, uint64_t offset, uint64_t length);
  // Requires that no READ is served any more. A READ that the kernel has queued can block it.
  Task<> drop_all_pages();
  // Returns when the requests that the kernel has queued for `node` have been read.
  Task<> wait_for_queued_requests(NodeId node);
  // The same for all requests, FORGET included. It needs no node of a regular file for a marker.
  Task<> wait_for_all_queued_requests();
  // These two enclose a READ that fills the page cache, up to its reply.
  using FillId = std::pair<uint64_t, uint64_t>;  // The handle and a sequence number.
  FillId begin_fill(uint64_t handle);
  void end_fill(FillId id);
  // Returns when the RELEASE has been read, if the last close of `handle` has returned.
  Task<> wait_for_release(NodeId node, uint64_t handle);
  // Handles NOTIFY_REPLY.
  void record_marker(uint64_t marker_id);

  void record_open(NodeId node);
  void record_release(NodeId node);

 private:
  class CachedInode;

  PageCache& find_or_create_cache(NodeId node);

  FileSystem& file_system_;
  NodeTable& nodes_;
  Notifier& notifier_;
  int device_ = -1;
  // An earlier process of the node may have left markers in the queue.
  const uint64_t marker_id_ = generate_random();
  uint64_t sent_marker_count_ = 0;
  uint64_t received_marker_count_ = 0;
  // By marker number. A single queue would wake the waiter of every mapped file for each marker.
  std::map<uint64_t, WaitQueue> marker_waiters_;
  uint64_t started_fill_count_ = 0;
  std::set<FillId> running_fills_;
  WaitQueue fill_finished_;
  boost::unordered_flat_map<NodeId, std::unique_ptr<CachedInode>> inodes_;
};

}  // namespace tandemfs
