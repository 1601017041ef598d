#pragma once

// Lets a sequential writer of a large file continue while its data travels to the array.
//
// A record may map new blocks only once they are durable. Making the journal wait for them would
// delay every other commit of the node. Consecutive writes to holes of one file instead join a
// *batch*: one transaction that stays open, with the inode's lock, until its data is durable. A
// long sequential overwrite does too, by *relocation*: it takes new blocks and frees the old ones.
//
// Invariants:
// - Whatever else uses the file, on any node, waits for that lock, and so ends the batch and
//   then finds all its writes.
// - A write is acknowledged only with a lease, with its space claimed, and as a BufferedWrite.
//   After that the transaction never restarts, which would release the lock.
// - A crash loses a batch whole. Changes to other files that were made later may survive it.
//
// See journal/large-files.md.

#include "fs/session_supervisor.h"

namespace tandemfs {

class WriteBatch;

class WriteBehind {
 public:
  explicit WriteBehind(SessionSupervisor& supervisor) : supervisor_(supervisor) {}

  // Whether a write may end beyond the size from which files use batches.
  bool is_candidate(std::optional<uint64_t> offset, uint64_t length) const;

  // Like write_inode. Returns nullopt, having done nothing, if the write needs a transaction of
  // its own.
  Task<std::optional<WriteResult>> try_write(InodeId inode, std::optional<uint64_t> offset,
                                             ByteSpan data, Writer writer);

  Task<> wait_for_batches();

 private:
  // The end and the length of a file's latest series of consecutive writes.
  struct WriteSeries {
    uint64_t end_offset = 0;
    uint64_t byte_count = 0;
  };

  // Returns the length of the series that precedes this write.
  uint64_t extend_series(InodeId inode, uint64_t offset, uint64_t length);
  Task<> run_batch(Session& session, InodeId inode, std::shared_ptr<WriteBatch> batch);

  SessionSupervisor& supervisor_;
  // A batch belongs to a task of its session, so the end of the session leaves expired entries.
  std::map<InodeId, std::weak_ptr<WriteBatch>> batches_;
  WaitQueue batch_finished_;
  std::map<InodeId, WriteSeries> series_;
  Instant relocation_retry_time_ = Instant::min();
};

}  // namespace tandemfs
