#pragma once

// Lets the kernel use the attributes of quiet directories without a request, while the node trusts
// its lease. ACLs have no timeout and are never cached. See journal/directory-cache.md.
//
// An invalidation ends any timeout at once, and makes the kernel discard the replies to all earlier
// requests, however late their callers run. So any GETATTR of a period may get a timeout. A period
// ends with an invalidation, before its locks leave (fs/coherence/attribute_period.h). The notifier
// process sends another one before the lease ends, in case this process is paused or dead.

#include <linux/fuse.h>

#include <boost/noncopyable.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "fs/coherence/attribute_period.h"
#include "fs/node/file_system.h"
#include "fuse/coherence/size_channel.h"
#include "fuse/nodes/notifier.h"
#include "fuse/process/coarse_clock.h"

namespace tandemfs {

class AttributeCache : boost::noncopyable {
 public:
  using TimePoint = CoarseClock::time_point;

  AttributeCache(FileSystem& file_system, const NodeTable& nodes, Notifier& notifier,
                 SizeChannel& channel)
      : file_system_(file_system), nodes_(nodes), notifier_(notifier), channel_(channel) {}

  // Precedes each period. Nothing is cached while it is unset.
  std::function<void(NodeId)> on_period_start;

  // Whether a directory's `attributes` have the fields that FileSystem::get_inode_fields omits.
  static bool is_complete(const Attributes& attributes) { return attributes.size != 0; }

  // Returns 0 outside a period. The kernel may cache what the node has read within one.
  uint64_t get_period_id(NodeId id) const;
  // Directly precedes the reply to a GETATTR of a directory, and returns its timeout. `period_id`
  // is from before the read of `attributes`, or 0 if that GETATTR must be repeated.
  Duration grant_timeout(NodeId id, const Attributes& attributes, uint64_t period_id);
  // Follows a LOOKUP, whose reply ends the timeout of the directory `id`.
  void record_lookup(NodeId id) { usages_.erase(id); }
  // Follows a LOOKUP in `parent` that has found no directory.
  void record_file_lookup(NodeId parent);
  // Precedes each reply that has no current link count, size and times of the directory `id`. A
  // stat that has found the cache valid may yet read them from the kernel's inode.
  void insert_cached_fields(NodeId id, fuse_attr& reply) const;

  // Returns until when the kernel may have checked the permissions of `id` without a request.
  TimePoint get_end_time(NodeId id) const;
  // Ends the period of `id`, and starts no other until the kernel has forgotten it.
  void exclude_directory(NodeId id);
  void end_period(NodeId id);
  void record_forget(NodeId id);

 private:
  struct Directory {
    uint64_t period_id = 0;
    Instant expiry;
    bool has_task = false;
    bool is_excluded = false;
    bool has_expired = false;  // The latest period was not ended by a change.
    TimePoint end_time = TimePoint::min();
    TimePoint next_fetch_time;
    std::optional<Attributes> attributes;  // The latest that had a timeout.
  };
  // The GETATTR requests of a directory since its last change or lookup.
  struct Usage {
    int64_t change_time_ns = 0;
    TimePoint start_time;
    uint32_t count = 0;
    bool has_started_period = false;
    uint32_t incomplete_count = 0;  // Since the last lookup of a file in it.
  };

  void count_request(NodeId id, const Attributes& attributes);
  Task<> fetch_times(InodeId inode);
  Task<> run_period(NodeId id, InodeId inode);
  Task<> allow_timeouts(NodeId id, AttributePeriod period);

  FileSystem& file_system_;
  const NodeTable& nodes_;
  Notifier& notifier_;
  SizeChannel& channel_;
  boost::unordered_flat_map<NodeId, Directory> directories_;  // That have had a task.
  boost::unordered_flat_map<NodeId, Usage> usages_;
  TimePoint usage_end_time_;
  uint64_t last_period_id_ = 0;
  TaskScope tasks_;
};

}  // namespace tandemfs
