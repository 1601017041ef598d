#pragma once

// What a program needs from a node to read the volume beside the cluster; see
// fsck/online/live_volume.h.

#include "fs/coherence/session_provider.h"
#include "fs/locked_range.h"

namespace tandemfs {

// The argument of a broadcast on a slot allocator's lock, at which its node writes all its changes
// home.
inline constexpr uint64_t kWriteHomeNotice = UINT64_MAX - 4;

// Implements LockOwner::handle_broadcast for it.
Task<bool> handle_write_home_notice(BufferContext& session);

class VolumeInspector {
 public:
  explicit VolumeInspector(SessionProvider& sessions) : sessions_(sessions) {}

  const MountOptions& get_options() const { return sessions_.get_node().options; }

  // The address that has admitted the node. The other of a pair may serve a copy.
  Task<Result<Endpoint>> find_block_server();

  // Returns once every change that any node made before the call is at its home location.
  Task<Status> write_all_changes_home();

  // Returns the concatenated ranges from the disk, as of a moment at which the node held all their
  // locks and their changes were at home. An unreadable range is filled with kUnreadableByte.
  // Fails with EINVAL for a misaligned range, or a lock that covers no page. If the first range
  // is a file's inode, a node that answers first stores its buffered writes.
  Task<Result<Bytes>> read_under_locks(std::span<const LockedRange> ranges);

 private:
  SessionProvider& sessions_;
};

}  // namespace tandemfs
