#include "simulation/workloads/kernel_directory_cache.h"

#include "base/counter.h"

namespace tandemfs {
namespace {

// Of the helper thread that ends a timeout.
constexpr Duration kRevocationDelay = std::chrono::milliseconds(3);

Counter entry_hit_count("simulation.cached_entry_hits");

}  // namespace

KernelDirectoryCache::KernelDirectoryCache(FileSystem& file_system)
    : file_system_(file_system), watcher_(file_system.get_move_watcher()) {
  watcher_.add_follower(follower_);
  watcher_.add_entry_cache(*this);
}

KernelDirectoryCache::~KernelDirectoryCache() {
  tasks_.close();
  watcher_.remove_entry_cache(*this);
  watcher_.remove_follower(follower_);
  while (!watches_.empty()) {
    drop_watch(*watches_.begin());
  }
}

Task<Result<Attributes>> KernelDirectoryCache::lookup(InodeId directory, std::string name) {
  const std::pair key(directory, name);
  if (entries_.contains(key)) {
    CO_TRY(co_await get_attributes(directory));  // The permission check.
    if (const auto found = entries_.find(key); found != entries_.end()) {
      entry_hit_count.add();
      file_system_.add_reference(found->second.id);
      co_return found->second;
    }
  }
  const auto may_grant = [&] { return watcher_.has_all_guards() && revoked_directories_.empty(); };
  const bool could_grant = may_grant();
  const uint64_t revocation_count = revocation_count_;
  const Credentials root_user;
  const Attributes attributes = CO_TRY(co_await file_system_.lookup(root_user, directory, name));
  if (attributes.id.is_directory && watches_.insert(attributes.id).second) {
    file_system_.add_reference(attributes.id);
    watcher_.add_watch(attributes.id, /*is_restored=*/false);
  } else if (attributes.id.is_directory && could_grant && may_grant() &&
             revocation_count == revocation_count_) {
    entries_[key] = attributes;
  }
  co_return attributes;
}

Task<Result<Attributes>> KernelDirectoryCache::get_attributes(InodeId inode) {
  const Attributes attributes = CO_TRY(co_await file_system_.get_attributes(inode));
  if (has_unlocked_entries_) {
    co_await wait_for_revocation();
  }
  co_return attributes;
}

void KernelDirectoryCache::start_revocation(InodeId directory) {
  ++revocation_count_;
  if (watches_.contains(directory) && revoked_directories_.insert(directory).second &&
      revoked_directories_.size() == 1) {
    tasks_.spawn(drop_entries());
  }
}

Task<> KernelDirectoryCache::wait_for_revocation() {
  while (!revoked_directories_.empty()) {
    co_await entries_dropped_.wait();
  }
}

void KernelDirectoryCache::handle_lost_locks() {
  ++revocation_count_;
  for (const InodeId directory : watches_) {
    start_revocation(directory);
  }
  has_unlocked_entries_ = !revoked_directories_.empty();
}

Task<> KernelDirectoryCache::drop_entries() {
  co_await sleep_for(kRevocationDelay);
  std::erase_if(entries_,
                [&](const auto& entry) { return revoked_directories_.contains(entry.second.id); });
  for (const InodeId directory : std::exchange(revoked_directories_, {})) {
    drop_watch(directory);
  }
  has_unlocked_entries_ = false;
  entries_dropped_.notify_all();
}

void KernelDirectoryCache::drop_watch(InodeId directory) {
  watches_.erase(directory);
  watcher_.remove_watch(directory);
  file_system_.drop_references(directory, 1);
}

}  // namespace tandemfs
