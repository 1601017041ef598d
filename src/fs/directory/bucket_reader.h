#pragma once

// Reads the buckets of a directory in hash order, many at a time. Each result is the state of its
// hash range at some moment after the reader was created, provided that the node still has its
// lease afterwards.
//
// The buckets of a small directory are locked shared, so that they are cached for the lookups and
// listings that follow. Those of a large or shared directory are read as snapshots, which delay no
// writer and displace nothing from the lock cache. Contention splits a nearly empty
// directory into thousands of buckets; a repeated listing of one asks the lock servers which of
// them are empty, and reads only the others. See journal/listings.md.

#include <deque>

#include "fs/directory/directory.h"

namespace tandemfs {

class BucketReader {
 public:
  BucketReader(DirectoryContext& session, const Inode& directory, const DirectoryNode& root);

  // Makes read_bucket return the real page of each empty bucket too. Call it first.
  void include_empty_buckets() { is_sparse_ = false; }

  // Returns a bucket that covers `hash`. The first call passes 0, and each later one the hash after
  // the previous bucket.
  Task<Result<DirectoryNode>> read_bucket(uint64_t hash);

 private:
  struct PendingBucket {
    DirectoryChild child;
    std::optional<Result<DirectoryNode>> result;
  };

  // Plans the whole scan, with each run of empty buckets as one that has been read.
  Task<Status> skip_empty_buckets();
  void count_bucket(const DirectoryNode& bucket);
  Task<Status> fill_window();
  Task<> fetch_bucket(PendingBucket& pending);
  Task<Result<DirectoryNode>> read_locked_bucket(uint64_t hash);
  // Returns nullopt unless the page is a bucket of the directory.
  Task<std::optional<DirectoryNode>> read_snapshot(ResourceId resource);

  DirectoryContext& session_;
  InodeId directory_;
  bool uses_snapshots_ = false;
  bool is_sparse_ = false;
  uint64_t bucket_count_ = 0;
  uint64_t empty_bucket_count_ = 0;
  std::deque<PendingBucket> unrequested_;  // From the last index page that was read.
  uint64_t next_index_hash_ = 0;           // The first hash after those children.
  std::deque<PendingBucket> window_;
  // Grows by one with each bucket, so the first buckets do not queue behind the rest.
  size_t max_window_size_ = 32;
  WaitQueue front_completed_;
  TaskScope scope_;
};

}  // namespace tandemfs
