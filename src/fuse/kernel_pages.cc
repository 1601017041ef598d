#include "fuse/kernel_pages.h"

#include <fcntl.h>
#include <unistd.h>

#include <bit>

namespace tandemfs {
namespace {

// The kernel raises its size first, and then waits for the last page, whose READ may wait for this.
constexpr Duration kSizeExtensionTimeout = std::chrono::milliseconds(20);

bool is_read_write(int open_flags) { return (open_flags & O_ACCMODE) == O_RDWR; }

}  // namespace

class KernelPages::CachedInode final : public KernelInode {
 public:
  CachedInode(KernelPages& pages, NodeId node)
      : pages_(pages),
        node_(node),
        cache_(pages.file_system_.create_page_cache(pages.nodes_.get_node(node).inode, *this,
                                                    pages.get_kernel_inode_id(node))) {}

  PageCache& get_cache() { return *cache_; }

  Task<> drop_pages(ByteRange range) override {
    return pages_.notifier_.drop_pages(node_, range.start, range.end - range.start);
  }
  Task<> publish_size(uint64_t size) override { return pages_.publish_size(node_, size); }
  Task<> set_page_expiry(Instant expiry) override {
    return pages_.notifier_.set_page_expiry(node_, expiry);
  }

 private:
  KernelPages& pages_;
  NodeId node_;
  std::unique_ptr<PageCache> cache_;
};

KernelPages::KernelPages(FileSystem& file_system, NodeTable& nodes, Notifier& notifier)
    : file_system_(file_system), nodes_(nodes), notifier_(notifier) {}

KernelPages::~KernelPages() = default;

uint64_t KernelPages::get_kernel_inode_id(NodeId node) const {
  return std::bit_cast<uintptr_t>(&nodes_.get_node(node));
}

PageCache* KernelPages::find_cache(NodeId node) {
  const auto found = inodes_.find(node);
  return found == inodes_.end() ? nullptr : &found->second->get_cache();
}

PageCache& KernelPages::find_or_create_cache(NodeId node) {
  std::unique_ptr<CachedInode>& inode = inodes_[node];
  if (!inode) {
    inode = std::make_unique<CachedInode>(*this, node);
  }
  return inode->get_cache();
}

Task<Result<Bytes>> KernelPages::read_pages(NodeId node, uint64_t offset, uint64_t length) {
  if (!notifier_.is_running()) {
    co_return make_error(EIO);
  }
  const KernelNode& kernel_node = nodes_.get_node(node);
  const auto page_bytes = static_cast<uint64_t>(getpagesize());
  const ByteRange range{offset - offset % page_bytes,
                        divide_rounding_up(offset + length, page_bytes) * page_bytes};
  co_return co_await find_or_create_cache(node).run_fill(
      range, kernel_node.read_write_open_count != 0,
      file_system_.read(kernel_node.inode, offset, length));
}

Task<> KernelPages::sync_dirty_pages() {
  std::vector<InodeId> inodes;
  for (const auto& [node, inode] : inodes_) {
    inodes.push_back(nodes_.get_node(node).inode);
  }
  for (const InodeId inode : inodes) {
    std::ignore = co_await file_system_.sync(inode);
  }
}

Task<> KernelPages::prepare_size_reply(NodeId node, uint64_t size) {
  if (inodes_.contains(node)) {
    co_await publish_size(node, size);
  }
  nodes_.get_node(node).kernel_size = size;
}

void KernelPages::record_entry_size(NodeId node, uint64_t size) {
  uint64_t& kernel_size = nodes_.get_node(node).kernel_size;
  kernel_size = inodes_.contains(node) ? std::min(kernel_size, size) : size;
}

Task<> KernelPages::publish_size(NodeId node, uint64_t size) {
  if (size > nodes_.get_node(node).kernel_size) {
    co_await run_with_timeout(notifier_.extend_size(node, size), kSizeExtensionTimeout);
  }
  nodes_.get_node(node).kernel_size = size;
}

void KernelPages::record_open(NodeId node, int open_flags) {
  const KernelNode& kernel_node = nodes_.get_node(node);
  ++kernel_node.open_count;
  kernel_node.read_write_open_count += is_read_write(open_flags) ? 1 : 0;
}

void KernelPages::record_release(NodeId node, int open_flags) {
  const KernelNode& kernel_node = nodes_.get_node(node);
  kernel_node.read_write_open_count -= is_read_write(open_flags) ? 1 : 0;
  if (--kernel_node.open_count == 0) {
    inodes_.erase(node);
  }
}

}  // namespace tandemfs
