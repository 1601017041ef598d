#include "fuse/entry_cache.h"

#include <boost/scope_exit.hpp>
#include <ctime>
#include <ranges>

#include "base/counter.h"
#include "fuse/thread_progress.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// A delivery looks a mailbox up three times, and rm -r each directory four times.
constexpr uint32_t kMinLookupCount = 8;
// The timeout is as long as the directory has been busy, so a change never waits much longer.
constexpr Duration kMinTimeout = 4ms;
// A directory that is not looked up within this many maximal timeouts is no longer busy.
constexpr int kIdleTimeoutCount = 2;
constexpr size_t kMaxPendingThreadCount = 256;
constexpr size_t kMaxDepth = 64;
// Each invalidation is a thread of the notifier.
constexpr size_t kMaxInvalidationCount = 32;
// Nearly every thread confirms its reply by a request within this time.
constexpr Duration kConfirmationInterval = 1ms;
// After the kernel has evicted an inode, a thread may block for memory while it processes a reply.
// It is taken to wait for a lock instead only after this time.
constexpr Duration kMaxAllocationTime = 2s;

Counter timeout_count("fuse.cached_entry_replies");
Counter procfs_confirmation_count("fuse.replies_confirmed_by_procfs");
Counter expiry_wait_count("fuse.waits_for_entry_expiry");

Duration read_clock(clockid_t clock, int (*read)(clockid_t, timespec*) = clock_gettime) {
  timespec time{};
  read(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// The kernel rounds `timeout` up to a tick, and accepts the entry throughout the last tick.
Duration compute_expiry(Duration timeout) {
  return read_clock(CLOCK_MONOTONIC) + timeout +
         2 * read_clock(CLOCK_MONOTONIC_COARSE, clock_getres);
}

// The coarse clock advances with jiffies, so it also stops while their update is late.
Duration get_remaining_time(Duration expiry) { return expiry - read_clock(CLOCK_MONOTONIC_COARSE); }

}  // namespace

EntryCache::Directory* EntryCache::find_directory(NodeId id) const {
  const auto found = directories_.find(id);
  return found == directories_.end() ? nullptr : found->second.get();
}

Duration EntryCache::choose_timeout(pid_t thread_id, NodeId id, const Attributes& attributes,
                                    Instant start_time) {
  const KernelNode& node = nodes_.get_node(id);
  // Callers outside the daemon's PID namespace can neither confirm a reply nor be restarted.
  is_enabled_ = is_enabled_ && thread_id != 0 && notifier_.is_running();
  const Duration max_timeout = is_enabled_ ? locks_.get_max_timeout() : Duration::zero();
  Directory* const directory = find_directory(id);
  if (directory != nullptr && directory->is_ending) {
    if (thread_id != 0 && directory->pending_threads.empty() && may_be_followed(*directory)) {
      pending_replies_[thread_id] = {id, /*has_timeout=*/false};
    }
    return {};
  }
  if (max_timeout == Duration::zero() || !record_use(node, max_timeout)) {
    return {};
  }
  if (directory == nullptr) {
    request_locks(id);
    return {};
  }
  if (node.parent != directory->entry.parent || !has_current_locks(*directory) ||
      directory->lock->get_snapshot()->time >= start_time) {
    return {};
  }
  if (directory->pending_threads.size() >= kMaxPendingThreadCount) {
    end_directory(*directory);
    return {};
  }
  timeout_count.add();
  directory->entry.name = node.name;
  directory->entry.change_time_ns = attributes.change_time_ns;
  directory->timeout = std::min(
      max_timeout, std::max({directory->timeout, kMinTimeout, get_time() - node.busy_start_time}));
  directory->pending_threads.insert(thread_id);
  pending_replies_[thread_id] = {id, /*has_timeout=*/true};
  return directory->timeout;
}

// Returns whether the directory is busy. One that has had a timeout stays so.
bool EntryCache::record_use(const KernelNode& node, Duration max_timeout) {
  const Instant now = get_time();
  if (now - kIdleTimeoutCount * max_timeout > std::exchange(node.last_lookup_time, now)) {
    node.busy_lookup_count = 0;
  }
  if (node.busy_lookup_count == 0) {
    node.busy_start_time = now;
  }
  node.busy_lookup_count = std::min(node.busy_lookup_count + 1, kMinLookupCount);
  const Directory* const directory = find_directory(node.id);
  return node.busy_lookup_count == kMinLookupCount ||
         (directory != nullptr && directory->had_timeout());
}

// Requests those of the directory and its ancestors, unless it is unlinked or one is ending.
void EntryCache::request_locks(NodeId id) {
  std::vector<const KernelNode*> missing_nodes;
  for (; id != 0 && !directories_.contains(id); id = missing_nodes.back()->parent) {
    const KernelNode* const node = nodes_.find_node(id);
    if (node == nullptr || node->parent != node->dentry_parent ||
        missing_nodes.size() == kMaxDepth) {
      return;
    }
    missing_nodes.push_back(node);
  }
  if (id != 0 && find_directory(id)->is_ending) {
    return;
  }
  for (const KernelNode* node : std::views::reverse(missing_nodes)) {
    const auto directory = std::make_shared<Directory>();
    directory->entry = {node->id, node->inode, node->parent, node->name};
    directory->lock =
        locks_.request_lock(node->inode, [this, &ended = *directory] { end_directory(ended); });
    directories_[node->id] = directory;
    if (Directory* parent = find_directory(node->parent)) {
      parent->children.insert(node->id);
    }
  }
}

// Requires a directory that is not ending, and then neither is any ancestor.
bool EntryCache::has_current_locks(const Directory& directory) const {
  const auto& snapshot = directory.lock->get_snapshot();
  if (!snapshot || directory.entry.node == kRootNodeId) {
    return snapshot.has_value();
  }
  const Directory& parent = *find_directory(directory.entry.parent);
  return nodes_.get_node(directory.entry.node).dentry_parent == parent.entry.node &&
         snapshot->parent_number == parent.entry.inode.number && has_current_locks(parent);
}

bool EntryCache::may_be_followed(const Directory& directory) {
  return !directory.pending_threads.empty() ||
         get_remaining_time(directory.expiry) > Duration::zero();
}

void EntryCache::confirm_reply(pid_t thread_id) {
  const auto found = pending_replies_.find(thread_id);
  if (found == pending_replies_.end()) {
    return;
  }
  const PendingReply reply = found->second;
  pending_replies_.erase(found);
  Directory& directory = *find_directory(reply.node);
  directory.pending_threads.erase(thread_id);
  // A reply without a timeout is recorded only if it follows all those with one.
  directory.expiry = reply.has_timeout ? compute_expiry(directory.timeout) : KernelTime();
  directory.changed.notify_all();
}

void EntryCache::record_forget(NodeId id) {
  Directory* const directory = find_directory(id);
  if (directory == nullptr) {
    return;
  }
  directory->last_eviction_time = get_time();
  if (nodes_.find_node(id) == nullptr) {
    while (!directory->pending_threads.empty()) {
      confirm_reply(*directory->pending_threads.begin());
    }
    directory->expiry = {};
    directory->is_drained = true;
    directory->changed.notify_all();
    end_directory(*directory);
  }
}

bool EntryCache::stop_caching(EntryName entry) {
  bool was_cached = false;
  if (!directories_.empty()) {
    for (const NodeId id : nodes_.find_nodes_of_entry(entry)) {
      if (Directory* directory = find_directory(id)) {
        const bool is_valid = may_be_followed(*directory);
        was_cached = was_cached || (is_valid && !directory->is_ending);
        directory->is_drained = directory->is_drained || !is_valid;
        directory->changed.notify_all();
        end_directory(*directory);
      }
    }
  }
  return was_cached;
}

Task<> EntryCache::wait_for_release(EntryName entry) {
  for (const NodeId id : nodes_.find_nodes_of_entry(entry)) {
    if (const auto found = directories_.find(id); found != directories_.end()) {
      const std::shared_ptr<Directory> directory = found->second;
      while (directory->is_ending && directory->lock) {
        co_await directory->changed.wait();
      }
    }
  }
}

Task<bool> EntryCache::drain_entry(NodeId id, Duration timeout) {
  const auto found = directories_.find(id);
  if (found == directories_.end()) {
    co_return true;
  }
  const std::shared_ptr<Directory> directory = found->second;
  end_directory(*directory);
  const Instant deadline = get_time() + timeout;
  while (directory->is_usable_by_rename() && co_await directory->changed.wait_until(deadline)) {
  }
  co_return !directory->is_usable_by_rename();
}

void EntryCache::end_directory(Directory& directory) {
  if (!std::exchange(directory.is_ending, true)) {
    tasks_.spawn(release_directory(directory));
    for (const NodeId child : directory.children) {
      end_directory(*find_directory(child));
    }
  }
}

void EntryCache::mark_unprotected(const Directory& directory) {
  if (directory.is_usable_by_rename()) {
    unprotected_nodes_.insert(directory.entry.node);
  }
  for (const NodeId child : directory.children) {
    mark_unprotected(*find_directory(child));
  }
}

Task<> EntryCache::release_directory(Directory& directory) {
  const NodeId id = directory.entry.node;
  while (!directory.pending_threads.empty()) {
    co_await confirm_by_procfs(directory, *directory.pending_threads.begin());
  }
  TaskScope invalidation;
  if (directory.is_usable_by_rename()) {
    invalidation.spawn(invalidate_entry(directory));
  }
  co_await wait_for_expiry(id);
  for (const NodeId child : std::set(directory.children)) {
    co_await wait_for_expiry(child);
  }
  if (directory.had_timeout() && !locks_.has_lease()) {
    on_lock_lost(directory.entry);
  }
  directory.lock.reset();
  mark_unprotected(directory);
  directory.changed.notify_all();
  while (directory.is_usable_by_rename()) {
    co_await directory.changed.wait();
  }
  unprotected_nodes_.erase(id);
  // A descendant can become unprotected, or doubtful, only through a chain of these objects.
  while (!directory.children.empty()) {
    co_await directory.changed.wait();
  }
  if (Directory* parent = find_directory(directory.entry.parent)) {
    parent->children.erase(id);
    parent->changed.notify_all();
  }
  if (const KernelNode* node = nodes_.find_node(id)) {
    node->busy_lookup_count = 0;
  }
  erase_if(pending_replies_, [&](const auto& reply) { return reply.second.node == id; });
  invalidation.close();
  directories_.erase(id);
}

Task<> EntryCache::confirm_by_procfs(Directory& directory, pid_t thread_id) {
  ThreadProgress progress(thread_id);
  while (directory.pending_threads.contains(thread_id)) {
    if (!co_await directory.changed.wait_for(kConfirmationInterval) &&
        directory.pending_threads.contains(thread_id) &&
        progress.has_processed_reply(
            /*may_allocate=*/get_time() - kMaxAllocationTime < directory.last_eviction_time)) {
      procfs_confirmation_count.add();
      confirm_reply(thread_id);
    }
  }
}

Task<> EntryCache::invalidate_entry(Directory& directory) {
  while (invalidation_count_ >= kMaxInvalidationCount) {
    co_await invalidation_finished_.wait();
  }
  ++invalidation_count_;
  BOOST_SCOPE_EXIT_ALL(&) {
    --invalidation_count_;
    invalidation_finished_.notify_all();
  };
  // An unhashed dentry is not found, and keeps its timeout.
  if (co_await notifier_.expire_entry(directory.entry.parent, directory.entry.name)) {
    directory.expiry = {};
  }
  directory.is_drained = true;
  directory.changed.notify_all();
}

Task<> EntryCache::wait_for_expiry(NodeId id) {
  const auto found = directories_.find(id);
  if (found == directories_.end()) {
    co_return;
  }
  const std::shared_ptr<Directory> directory = found->second;
  while (may_be_followed(*directory)) {
    co_await directory->changed.wait_for(
        std::max(get_remaining_time(directory->expiry), kConfirmationInterval));
    expiry_wait_count.add(!may_be_followed(*directory) && directory->expiry != KernelTime() ? 1
                                                                                            : 0);
  }
}

std::vector<EntryCache::Entry> EntryCache::list_doubtful_ancestors(NodeId directory) const {
  std::vector<Entry> entries;
  if (directories_.empty()) {
    return entries;
  }
  bool is_doubtful = false;
  const KernelNode* node = nodes_.find_node(directory);
  for (size_t depth = 0; node != nullptr && depth < NodeTable::kMaxDepth; ++depth) {
    const Directory* const cached = find_directory(node->id);
    if (is_doubtful && cached != nullptr && cached->is_usable_by_rename()) {
      entries.push_back(cached->entry);
    }
    const KernelNode* const parent = nodes_.find_node(node->dentry_parent);
    if (!is_doubtful && parent != nullptr) {
      if (cached != nullptr && cached->had_timeout() && !cached->is_ending) {
        break;  // Invariant 2.
      }
      is_doubtful = locks_.find_cached_parent(node->inode) != parent->inode.number;
    }
    node = parent;
  }
  return entries;
}

std::vector<EntryCache::Entry> EntryCache::list_unprotected_entries() const {
  std::vector<Entry> entries;
  for (const NodeId id : unprotected_nodes_) {
    if (const Directory* directory = find_directory(id); !directory->is_drained) {
      entries.push_back(directory->entry);
    }
  }
  return entries;
}

}  // namespace tandemfs
