#pragma once

// A model of a kernel that caches the entries of directories, and of the node's part in
// fuse/names/entry_cache.h. It caches whatever the protocol permits, and its entries never expire.

#include <map>
#include <set>

#include "fs/coherence/move_watcher.h"
#include "fs/node/file_system.h"

namespace tandemfs {

class KernelDirectoryCache final : DirectoryEntryCache {
 public:
  explicit KernelDirectoryCache(FileSystem& file_system);
  KernelDirectoryCache(const KernelDirectoryCache&) = delete;
  KernelDirectoryCache& operator=(const KernelDirectoryCache&) = delete;
  ~KernelDirectoryCache() override;

  // These two have the contracts of FileSystem's.
  Task<Result<Attributes>> lookup(InodeId directory, std::string name);
  Task<Result<Attributes>> get_attributes(InodeId inode);

 private:
  void start_revocation(InodeId directory) override;
  Task<> wait_for_revocation() override;
  void handle_lost_locks() override;

  Task<> drop_entries();
  void drop_watch(InodeId directory);

  FileSystem& file_system_;
  MoveWatcher& watcher_;
  const MoveWatcher::Follower follower_ = [](InodeId) -> Task<> { co_return; };
  std::set<InodeId> watches_;  // Each has a reference.
  std::map<std::pair<InodeId, std::string>, Attributes> entries_;
  uint64_t revocation_count_ = 0;
  std::set<InodeId> revoked_directories_;
  bool has_unlocked_entries_ = false;
  WaitQueue entries_dropped_;
  TaskScope tasks_;
};

}  // namespace tandemfs
