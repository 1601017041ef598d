#include "fuse/coherence/kernel_pages.h"

#include <poll.h>

#include "base/counter.h"
#include "fuse/protocol/notifications.h"

namespace tandemfs {
namespace {

// Elapses only once the daemon has stopped reading requests.
constexpr Duration kMarkerTimeout = std::chrono::seconds(1);

Counter marker_wait_count("fuse.marker_waits");

}  // namespace

class KernelPages::CachedInode final : public KernelInode {
 public:
  CachedInode(KernelPages& pages, NodeId node)
      : pages_(pages),
        node_(node),
        cache_(pages.file_system_.create_page_cache(
            pages.nodes_.get_node(node).inode, *this,
            pages.nodes_.get_node(node).get_kernel_inode_id())) {}

  PageCache& get_cache() { return *cache_; }

  Task<> drop_pages(ByteRange range) override {
    pages_.nodes_.get_node(node_).link_count_history.record_asynchronous_change();
    return pages_.notifier_.drop_pages(node_, range.start, range.end - range.start);
  }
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
  const KernelNode& kernel_node = nodes_.get_node(node);
  co_return co_await find_or_create_cache(node).run_fill(
      round_to_pages({offset, offset + length}),
      file_system_.read(kernel_node.inode, offset, length));
}

Task<> KernelPages::drop_all_pages() {
  std::vector<NodeId> cached_nodes;
  cached_nodes.reserve(inodes_.size());
  for (const auto& entry : inodes_) {
    cached_nodes.push_back(entry.first);
  }
  // An expiry also reaches the pages after one that a queued READ has locked.
  for (const NodeId node : cached_nodes) {
    co_await notifier_.set_page_expiry(node, get_time());
  }
  for (const NodeId node : cached_nodes) {
    co_await notifier_.drop_pages(node, 0, ByteRange::kMaxEnd);
  }
}

// The reply to an empty retrieval is queued behind the other requests.
Task<> KernelPages::wait_for_queued_requests(NodeId node) {
  if (write_notification(device_, FUSE_NOTIFY_RETRIEVE,
                         fuse_notify_retrieve_out{.notify_unique = marker_id_, .nodeid = node})) {
    const uint64_t marker_count = ++sent_marker_count_;
    while (received_marker_count_ < marker_count) {
      const uint64_t previous_count = received_marker_count_;
      marker_wait_count.add();
      co_await marker_waiters_[marker_count].wait_for(kMarkerTimeout);
      if (received_marker_count_ == previous_count) {
        break;
      }
    }
  }
}

KernelPages::FillId KernelPages::begin_fill(uint64_t handle) {
  return *running_fills_.emplace(handle, ++started_fill_count_).first;
}

void KernelPages::end_fill(FillId id) {
  running_fills_.erase(id);
  fill_finished_.notify_all();
}

// Readahead outlives its caller's close. The kernel queues the RELEASE with its last reply.
Task<> KernelPages::wait_for_release(NodeId node, uint64_t handle) {
  co_await wait_for_queued_requests(node);
  const FillId last_id{handle, started_fill_count_};
  while (running_fills_.lower_bound({handle, 0}) != running_fills_.upper_bound(last_id)) {
    co_await fill_finished_.wait();
  }
  co_await wait_for_queued_requests(node);
}

Task<> KernelPages::wait_for_all_queued_requests() {
  // A queue that is never empty loses several of its oldest requests in each iteration.
  constexpr int kMaxIterationCount = 4096;
  pollfd device{.fd = device_, .events = POLLIN};
  for (int count = 0;
       count < kMaxIterationCount && poll(&device, 1, 0) == 1 && device.revents == POLLIN;
       ++count) {
    co_await sleep_for(Duration::zero());
  }
}

void KernelPages::record_marker(uint64_t marker_id) {
  if (marker_id != marker_id_) {
    return;
  }
  if (const auto waiter = marker_waiters_.extract(++received_marker_count_)) {
    waiter.mapped().notify_all();
  }
}

void KernelPages::record_open(NodeId node) { ++nodes_.get_node(node).open_count; }

void KernelPages::record_release(NodeId node) {
  if (--nodes_.get_node(node).open_count == 0) {
    inodes_.erase(node);
  }
}

}  // namespace tandemfs
