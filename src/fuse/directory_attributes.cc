#include "fuse/directory_attributes.h"

#include <fuse_lowlevel.h>

#include <boost/scope_exit.hpp>

#include "base/counter.h"
#include "fs/attribute_lock.h"
#include "fs/entry_lock.h"

namespace tandemfs {
namespace {

constexpr size_t kMaxEntryCount = 1024;
constexpr Duration kUnusedEntryLifetime = std::chrono::seconds(1);

Counter timeout_count("fuse.cached_attribute_replies");
Counter permission_check_count("fuse.directory_permission_checks");
Counter busy_stat_count("fuse.busy_directory_stats");

}  // namespace

Task<Result<DirectoryAttributes::Reply>> DirectoryAttributes::prepare_reply(
    pid_t thread_id, const KernelNode& node) {
  const Duration timeout = file_system_.get_entry_locks().get_max_timeout();
  const bool may_cache = session_ != nullptr && timeout != Duration::zero();
  if (const auto entry = entries_.find(node.id);
      may_cache && entry != entries_.end() && entry->second.attributes) {
    timeout_count.add();
    entry->second.release_time = get_time() + kUnusedEntryLifetime;
    co_return Reply{*entry->second.attributes, timeout};
  }
  // A LOOKUP ends the timeout, so caching saves nothing if each GETATTR follows one.
  const bool is_repeated = std::exchange(node.has_getattr_since_lookup, true);
  if (file_system_.get_attribute_locks().is_idle(node.inode)) {
    if (may_cache && is_repeated && entries_.size() < kMaxEntryCount &&
        entries_.try_emplace(node.id).second) {
      tasks_.spawn(cache_attributes(node.id, node.inode));
    }
  } else if (co_await detector_.is_checking_permission(thread_id)) {
    permission_check_count.add();
    co_return Reply{CO_TRY(co_await file_system_.get_inode_fields(node.inode))};
  } else {
    busy_stat_count.add();
  }
  co_return Reply{CO_TRY(co_await file_system_.get_attributes(node.inode))};
}

Task<> DirectoryAttributes::cache_attributes(NodeId node, InodeId directory) {
  // The next GETATTR reports the error.
  std::ignore = co_await file_system_.get_attribute_locks().hold_attributes(
      directory, std::bind_front(&DirectoryAttributes::serve_until_unused, this, node));
  entries_.erase(node);
}

Task<> DirectoryAttributes::serve_until_unused(NodeId node, const Attributes& attributes) {
  entries_.at(node) = {attributes, get_time() + kUnusedEntryLifetime};
  BOOST_SCOPE_EXIT_ALL(&) {
    entries_.at(node).attributes.reset();
    fuse_lowlevel_notify_inval_inode(session_, node, /*off=*/-1, /*len=*/0);
  };
  while (get_time() < entries_.at(node).release_time) {
    co_await sleep_until(entries_.at(node).release_time);
  }
}

}  // namespace tandemfs
