#pragma once

// The kernel ends a WRITE after 256 pages or segments, sends the next only after the reply, and
// marks neither. procfs identifies the requests of one call. See journal/split-writes.md.
//
// - The first request of a call of up to kMaxAtomicWriteBytes writes all of it, from the caller's
//   memory. The later ones write nothing.
// - A later request of a longer append must start where the previous one ended.
//
// The call holds i_rwsem throughout, so one SplitWriteRecord for each kernel inode suffices. It is
// stored before the first request's change, so the next process continues the call. No request
// shows the end of a call, so the record outlives it, and only identify_write_call may match it.

#include "fuse/coherence/direct_write.h"
#include "fuse/process/write_call.h"
#include "fuse/restart/connection_state.h"

namespace tandemfs {

// One WRITE.
class SplitWrite {
 public:
  SplitWrite(ConnectionState& connection, const KernelNode& node, DirectWrite& write)
      : connection_(connection), node_(node), write_(write) {}

  // Precedes the write of the request's `data`. Can set DirectWrite::append_offset, or set
  // DirectWrite::data to that of the whole call, which this object owns.
  ReadyOrTask<> prepare_write(ByteSpan data);
  // Whether an earlier request of the call has written `data`.
  bool is_written() const { return is_written_; }
  // Precedes the reply.
  void record_result(const WriteResult& result);

 private:
  Task<> continue_or_begin_call(ByteSpan data, SplitWriteRecord previous);
  ReadyOrTask<> begin_call(ByteSpan data, const SplitWriteRecord& previous);
  bool is_every_split_inspected() const;
  bool needs_inspection(size_t byte_count) const;
  Task<> inspect_first_request(ByteSpan data);
  bool can_write_whole_call(const WriteCall& call) const;

  ConnectionState& connection_;
  const KernelNode& node_;
  DirectWrite& write_;
  SplitWriteRecord record_;  // Its thread_id is 0 unless the call may be split.
  Bytes call_data_;
  bool is_written_ = false;
};

}  // namespace tandemfs
