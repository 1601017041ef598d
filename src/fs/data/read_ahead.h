#pragma once

// Reads ahead of sequential readers, so that a read does not wait for a round trip to the array.
//
// Prefetched data needs no lock and no invalidation. Its addresses and checksums are taken under
// the inode's lock, and it is used under that lock only if InodeFields::data_change_count is still
// the same: no block can then have been overwritten or freed in between.

#include <deque>
#include <list>

#include "base/result.h"
#include "fs/types.h"
#include "runtime/wait.h"

namespace tandemfs {

class Transaction;
struct Inode;
struct BlockRange;
struct BufferContext;

// Belongs to one session, because a lost transaction's change count may be used again.
class ReadAhead {
 public:
  // Like read_file_data.
  Result<Bytes> read_data(Transaction& transaction, const Inode& inode, uint64_t offset,
                          uint64_t length);

 private:
  // Whole blocks of a file.
  struct Range {
    uint64_t offset = 0;
    uint64_t end_offset = 0;
    Result<Bytes> content;
    Event is_loaded;
  };

  // One sequential reader.
  struct ReadStream {
    InodeId inode;
    uint64_t data_change_count = 0;
    uint64_t start_offset = 0;
    uint64_t next_offset = 0;
    std::deque<std::shared_ptr<Range>> ranges;  // Consecutive; the first includes next_offset.
  };

  static Status request_ranges(Transaction& transaction, const Inode& inode, ReadStream& stream,
                               uint64_t length);
  // Reads `length` bytes from the one stream of `current`, and keeps it if the file continues.
  // `range` maps those bytes, in case the stream has no valid ranges.
  Task<Result<Bytes>> advance_stream(BufferContext& session, std::list<ReadStream> current,
                                     BlockRange range, uint64_t length, uint64_t file_size);
  static Task<Result<Bytes>> consume_ranges(ReadStream& stream, uint64_t length);

  std::list<ReadStream> streams_;  // The most recently used is first. Omits those in use.
};

}  // namespace tandemfs
