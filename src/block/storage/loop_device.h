#pragma once

#include <boost/asio/thread_pool.hpp>

#include "block/storage/commit_waiter.h"
#include "block/storage/image_store.h"

namespace tandemfs {

// One event loop's BlockDevice over a shared ImageStore. Writes and cached reads copy memory on the
// loop, other reads and discards on `workers`, and streamed writes on `stream_workers`. The loop
// must outlive the store and the workers' jobs.
class LoopDevice final : public BlockDevice {
 public:
  LoopDevice(EventLoop& loop, ImageStore& store, boost::asio::thread_pool& workers,
             boost::asio::thread_pool& stream_workers)
      : loop_(loop),
        store_(store),
        workers_(workers),
        stream_workers_(stream_workers),
        commit_waiter_(loop, store.get_committer()) {}

  uint64_t get_size() const override { return store_.get_size(); }
  Task<Result<Bytes>> read(uint64_t offset, uint64_t length) override;
  Task<Result<Bytes>> read_uncached(uint64_t offset, uint64_t length) override;
  Task<Result<std::vector<DiskRange>>> list_data_ranges(DiskRange range) override;
  Task<Status> write(uint64_t offset, ByteSpan data, Durability durability) override;
  Task<Status> write_durably_by(uint64_t offset, ByteSpan data, Instant due_time) override;
  Task<Status> write_batch(WriteBatch batch, BatchMode mode, Instant due_time) override;
  Task<Status> flush() override;
  Task<Status> discard(uint64_t offset, uint64_t length) override;
  Task<Status> allocate_range(uint64_t offset, uint64_t length) override;
  Task<Status> extend(uint64_t size) override;

 private:
  Task<Status> run_on_worker(std::function<Status()> job);
  Task<Status> write_streamed(uint64_t offset, ByteSpan data);
  Task<Status> write_buffered(uint64_t offset, ByteSpan data);
  Task<Status> write_as_space_allows(uint64_t offset, ByteSpan data);
  Task<Status> write_batch_when_space_allows(WriteBatch batch);
  // Starts `write` after the earlier ones that have found no space.
  Task<Status> run_in_turn(Task<Status> write);
  // Requests a commit, and waits for it and possibly until `due_time`.
  Task<Status> commit_by(Instant due_time);

  EventLoop& loop_;
  ImageStore& store_;
  boost::asio::thread_pool& workers_;
  boost::asio::thread_pool& stream_workers_;
  CommitWaiter commit_waiter_;
  bool was_commit_late_ = false;  // For the last write that had a due time.
  // The writes that have found the cache or the log full, or such a write ahead of them, take
  // turns.
  uint64_t issued_ticket_count_ = 0;
  uint64_t served_ticket_count_ = 0;
  WaitQueue ticket_waiters_;
  size_t allocation_count_ = 0;  // Of those that are on a worker.
  WaitQueue allocation_waiters_;
};

}  // namespace tandemfs
