#pragma once

// The setting buffered_writes: appends to a new file return before they are stored. See
// journal/buffered-writes.md.
//
// The create sets kInodeFlagBuffered, and the transaction that stores the last bytes clears it. Any
// other call that loads an inode with that flag, on any node, first has its buffer finished. If the
// flag is still set then, the data is gone, and the call replaces it with kInodeFlagDataLost. So a
// buffer holds no lock, and neither a fence nor a crash needs a recovery step.

#include <map>
#include <set>

#include "fs/coherence/session_provider.h"

namespace tandemfs {

class WriteBuffers {
 public:
  // Data is sent to the array after this long at most. A buffer that gets none for as long ends.
  static constexpr Duration kMaxAge = std::chrono::seconds(1);
  // A file has one batch in progress while the next one grows to this size, plus one write.
  static constexpr uint64_t kBatchBytes = kMebibyte;
  static constexpr uint64_t kMaxTotalBytes = 32 * kMebibyte;

  explicit WriteBuffers(SessionProvider& sessions);
  WriteBuffers(const WriteBuffers&) = delete;
  WriteBuffers& operator=(const WriteBuffers&) = delete;

  // Whether this process has the setting, also while a reload suspends it.
  bool is_enabled() const { return is_enabled_; }

  // Follows the commit of a create that has set kInodeFlagBuffered.
  void add_file(InodeId inode);
  // For an open file that the node's previous process has created, and may have had a buffer for.
  void restore_file(InodeId inode);
  // Follows the last close of the descriptor that has created `inode`.
  void release_file(InodeId inode);

  // Whether `inode` has a buffer that is unfinished or has failed.
  bool has_buffer(InodeId inode) const { return !buffers_.empty() && buffers_.contains(inode); }
  // Whether finish_file has anything to do.
  bool must_finish(InodeId inode) const {
    return has_buffer(inode) || (!restored_inodes_.empty() && restored_inodes_.contains(inode));
  }

  // Returns the new size of the file, or the error that has lost the buffer's data. Unless `offset`
  // is nullopt or the file's size, it finishes the buffer instead and returns nullopt.
  Task<Result<std::optional<uint64_t>>> append_data(const Credentials& caller, InodeId inode,
                                                    std::optional<uint64_t> offset, ByteSpan data,
                                                    OpenFile file);
  // Waits until all data so far is durable or lost, and keeps the buffer.
  Task<> flush_data(InodeId inode);

  // Makes all data durable and ends the buffer. Fails if data has been lost.
  Task<Status> finish_file(InodeId inode);
  Task<> finish_all_files();
  // Implements LockOwner::handle_broadcast.
  Task<> finish_for_other_node(ResourceId resource);

 private:
  struct Buffer {
    InodeId inode;
    Credentials writer;  // Only the IDs, since the call has ended.
    OpenFile file;
    Bytes data;  // It ends at `size`. No transaction has it yet.
    uint64_t size = 0;
    uint64_t requested_size = 0;  // Someone waits until `durable_size` has reached it.
    uint64_t durable_size = 0;
    bool is_finishing = false;
    bool is_released = false;
    std::optional<Status> result;
    WaitQueue state_changed;
  };
  struct Inquiry {
    Status result;
    Event is_finished;
  };

  Task<> run_buffer(std::shared_ptr<Buffer> buffer);
  Task<Status> store_batch(Buffer& buffer, ByteSpan batch, bool is_last);
  static Task<Status> finish_buffer(std::shared_ptr<Buffer> buffer);
  static void request_flush(Buffer& buffer);
  // Implements NodeContext::end_write_buffering.
  Task<Status> end_buffering(InodeId inode);
  Task<> run_inquiry(InodeId inode, std::shared_ptr<Inquiry> inquiry);

  SessionProvider& sessions_;
  const bool is_enabled_ = sessions_.get_node().options.buffers_writes;
  std::map<InodeId, std::shared_ptr<Buffer>> buffers_;
  std::map<InodeId, std::shared_ptr<Inquiry>> inquiries_;
  std::set<InodeId> restored_inodes_;
  uint64_t total_bytes_ = 0;
  WaitQueue batch_ended_;
  TaskScope tasks_;
};

}  // namespace tandemfs
