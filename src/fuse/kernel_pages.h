#pragma once

// The PageCache of each node whose pages or size the kernel uses without asking, from the first
// such use until the node's last RELEASE.

#include <boost/unordered/unordered_flat_map.hpp>

#include "fs/file_system.h"
#include "fs/page_cache.h"
#include "fuse/notifier.h"

namespace tandemfs {

class KernelPages {
 public:
  KernelPages(FileSystem& file_system, NodeTable& nodes, Notifier& notifier);
  KernelPages(const KernelPages&) = delete;
  KernelPages& operator=(const KernelPages&) = delete;
  ~KernelPages();

  // The value of OpenFile::kernel_inode_id, which is unique among the mounts of the process.
  uint64_t get_kernel_inode_id(NodeId node) const;

  // The result is valid while the node is open.
  PageCache* find_cache(NodeId node);
  PageCache& find_or_create_cache(NodeId node);
  // Serves a READ that fills the page cache.
  Task<Result<Bytes>> read_pages(NodeId node, uint64_t offset, uint64_t length);
  // Precedes a reply with the attributes of `node`. The kernel ignores the size in a reply that an
  // invalidation has crossed, and a mapping of the size that stat returned would then fault.
  Task<> prepare_size_reply(NodeId node, uint64_t size);

  void record_entry_size(NodeId node, uint64_t size);

  // Makes the pages that mappings have dirtied durable.
  Task<> sync_dirty_pages();

  void record_open(NodeId node, int open_flags);
  void record_release(NodeId node, int open_flags);

 private:
  class CachedInode;

  Task<> publish_size(NodeId node, uint64_t size);

  FileSystem& file_system_;
  NodeTable& nodes_;
  Notifier& notifier_;
  boost::unordered_flat_map<NodeId, std::unique_ptr<CachedInode>> inodes_;
};

}  // namespace tandemfs
