#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>

#include "fs/coherence/file_lock_history.h"
#include "fs/coherence/lost_file_locks.h"
#include "fs/directory/listing_pacer.h"
#include "fs/node/file_system.h"
#include "fs/transaction/reference_table.h"
#include "lock/node_file_locks.h"
#include "membership/membership_client.h"

namespace tandemfs {

class PageCache;
class PermissionSubscriber;
class Session;
class SizeSubscriber;

// The state of a node that survives the loss of its admission.
struct LocalNode {
  MountOptions options;
  // Its chunk_count is the addressable one; see volume_growth.h.
  Superblock superblock;
  uint64_t incarnation = 0;  // Of the volume. It is constant once `membership` exists.
  uint64_t allocatable_chunk_count = 0;
  std::unique_ptr<MembershipClient> membership;
  ReferenceTable references;
  NodeFileLocks file_locks;  // Between sessions. A session's lock client has them meanwhile.
  LostFileLocks lost_file_locks;
  FileLockHistory file_lock_history;
  // The step of a rejoin that FileLocks provides.
  std::function<Task<>(Session&)> reclaim_file_locks;
  ListingPacer listing_pacer;
  uint64_t last_file_handle = 0;  // See OpenFile::handle.
  std::map<InodeId, std::vector<PageCache*>> page_caches;
  boost::unordered_flat_map<ResourceId, boost::container::small_vector<SizeSubscriber*, 1>>
      size_subscribers;
  std::vector<PermissionSubscriber*> permission_subscribers;
  // Whether a referenced inode may have been freed while this node was not a member.
  bool has_rejoined = false;
};

}  // namespace tandemfs
