#pragma once

#include "fs/optimization_options.h"
#include "fs/types.h"
#include "journal/journal.h"
#include "lock/lock_client.h"
#include "membership/messages.h"

namespace tandemfs {

class RestartRecorder;

// The latest view record that a coordinator has reported as durable.
struct DurableView {
  uint64_t volume_id = 0;
  uint64_t incarnation = 0;
  RecordVersion version;
};

// What the previous process of the node has recorded; see restart_state.h.
struct InheritedState {
  std::vector<std::pair<InodeId, uint64_t>> reference_counts;
  uint64_t last_file_handle = 0;
  std::optional<JournalTail> journal_tail;  // Ends with the last record known to be durable.
  DurableView durable_view;
  // nullopt if the kernel may have pages that are dropped only when that process's lease ends.
  std::optional<NodeIdentity> identity;
};

inline constexpr Duration kDefaultDiscardDelay = std::chrono::seconds(10);

struct MountOptions {
  ClusterConfig cluster;
  uint32_t node_id = 0;
  std::string key_file;  // An absolute path, for VolumeInspector.
  LockClient::Options locks;
  Journal::Options journal;
  OptimizationOptions optimizations;
  // A review gives each time slice of a directory between one and two times this many bytes of
  // entries. That is about 3,000 buckets, at which 40,000 deliveries a second rarely collide.
  uint64_t min_slice_bytes = 8 * kMebibyte;
  // Freed space that stays unused for this long is discarded. nullopt: never.
  std::optional<Duration> discard_delay = kDefaultDiscardDelay;
  // Stores a file that is written in small pieces in one flush for each MiB, instead of one for
  // each write. It is off by default because such a write is not durable when it returns. Turn it
  // on if the programs use fsync or close. See write_buffers.h and journal/buffered-writes.md.
  bool buffers_writes = false;
  // Called when an inode that this node references has lost its last link. Its space returns
  // once the references are dropped. Must not call the filesystem.
  std::function<void(InodeId)> on_inode_unlinked;
  // Whether a referenced inode is open, after every close that has returned. A shortage of space
  // does not wait for the references of such an inode. If unset, every referenced inode is open.
  std::function<Task<bool>(InodeId)> is_inode_open;
  // Called if the result of a call in progress cannot be determined, or the volume has lost a
  // durable record. The node then answers nothing more, and its process must end as in a crash.
  std::function<void(const Error&)> on_fatal_error;
  RestartRecorder* restart_recorder = nullptr;
  std::optional<InheritedState> inherited_state;
};

}  // namespace tandemfs
