#pragma once

// Answers GETATTR of directories, which the kernel sends for each permission check and each stat.
//
// - An idle directory's attributes get a timeout, which ends long before the lease. They are
//   invalidated before their locks leave. That notification takes no kernel lock, and also makes
//   the kernel discard every reply that a caller has yet to process.
// - The times of a directory that is being changed cost round trips or a flush. They are omitted,
//   as from a LOOKUP, if procfs shows that the request is a permission check.
//
// See journal/kernel-permissions.md.

#include <boost/unordered/unordered_flat_map.hpp>

#include "fs/file_system.h"
#include "fuse/node_table.h"
#include "fuse/permission_check_detector.h"
#include "runtime/task_scope.h"

struct fuse_session;

namespace tandemfs {

class DirectoryAttributes {
 public:
  struct Reply {
    Attributes attributes;
    Duration timeout{};
  };

  explicit DirectoryAttributes(FileSystem& file_system) : file_system_(file_system) {}

  // `session` must outlive this object.
  void enable_caching(fuse_session* session) { session_ = session; }

  // A reply with a timeout must be sent without a suspension.
  Task<Result<Reply>> prepare_reply(pid_t thread_id, const KernelNode& node);

 private:
  struct CacheEntry {
    std::optional<Attributes> attributes;  // Set while their locks are held.
    Instant release_time;
  };

  Task<> cache_attributes(NodeId node, InodeId directory);
  Task<> serve_until_unused(NodeId node, const Attributes& attributes);

  FileSystem& file_system_;
  fuse_session* session_ = nullptr;
  PermissionCheckDetector detector_;
  boost::unordered_flat_map<NodeId, CacheEntry> entries_;
  TaskScope tasks_;
};

}  // namespace tandemfs
