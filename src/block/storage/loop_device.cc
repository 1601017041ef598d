#include "block/storage/loop_device.h"

#include <boost/asio/post.hpp>
#include <future>

#include "base/counter.h"

namespace tandemfs {
namespace {

Counter worker_read_counter("block.storage.worker_reads");
Counter late_commit_counter("block.storage.writes_beyond_flush_latency");

// Longer reads would keep the loop from its other connections.
constexpr uint64_t kMaxInlineReadBytes = 256 * kKibibyte;

// For each loop. Allocations are serial and wait for the image's writes, so a burst of them would
// otherwise occupy every worker, and stop uncached reads.
constexpr size_t kMaxAllocationCount = 2;

}  // namespace

Task<Status> LoopDevice::run_on_worker(std::function<Status()> job) {
  const auto completion = std::make_shared<Completion>();
  boost::asio::post(workers_, [job = std::move(job), callback = create_completion_callback(
                                                         loop_, completion)] { callback(job()); });
  co_await completion->event.wait();
  co_return completion->status;
}

Task<Result<Bytes>> LoopDevice::read(uint64_t offset, uint64_t length) {
  Bytes data(length);
  if (length <= kMaxInlineReadBytes && store_.read_if_cached(offset, data)) {
    store_.erase_reserved_ranges(offset, data);
    co_return std::move(data);
  }
  worker_read_counter.add();
  const auto buffer = std::make_shared<Bytes>(std::move(data));
  CO_TRY(co_await run_on_worker(
      [&store = store_, offset, buffer] { return store.read(offset, *buffer); }));
  store_.erase_reserved_ranges(offset, *buffer);
  co_return std::move(*buffer);
}

Task<Result<Bytes>> LoopDevice::read_uncached(uint64_t offset, uint64_t length) {
  const auto buffer = std::make_shared<Bytes>(length);
  CO_TRY(co_await run_on_worker(
      [&store = store_, offset, buffer] { return store.read_uncached(offset, *buffer); }));
  store_.erase_reserved_ranges(offset, *buffer);
  co_return std::move(*buffer);
}

Task<Result<std::vector<DiskRange>>> LoopDevice::list_data_ranges(DiskRange range) {
  const auto ranges = std::make_shared<std::vector<DiskRange>>();
  CO_TRY(co_await run_on_worker([&store = store_, range, ranges] {
    *ranges = store.list_data_ranges(range);
    return store.check_no_sync_failed();
  }));
  co_return std::move(*ranges);
}

Task<Status> LoopDevice::write_streamed(uint64_t offset, ByteSpan data) {
  // The job reads the caller's data. Only the server's stop cancels this coroutine, and then waits.
  const auto job_end = std::make_shared<std::promise<void>>();
  const struct JobGuard {
    std::future<void> job_end;
    ~JobGuard() { job_end.wait(); }
  } guard{job_end->get_future()};
  const auto completion = std::make_shared<Completion>();
  boost::asio::post(stream_workers_, [&store = store_, offset, data, job_end,
                                      callback = create_completion_callback(loop_, completion)] {
    store.write_streamed(offset, data, callback);
    job_end->set_value();
  });
  co_await completion->event.wait();
  CO_TRY(Status(completion->status));
  co_return co_await flush();
}

Task<Status> LoopDevice::write(uint64_t offset, ByteSpan data, Durability durability) {
  if (durability == Durability::kVolatile) {
    return write_buffered(offset, data);
  }
  if (durability == Durability::kStreamed) {
    return write_streamed(offset, data);
  }
  return write_durably_by(offset, data, Instant::min());
}

Task<Status> LoopDevice::write_durably_by(uint64_t offset, ByteSpan data, Instant due_time) {
  CO_TRY(co_await write_buffered(offset, data));
  co_return co_await commit_by(due_time);
}

Task<Status> LoopDevice::commit_by(Instant due_time) {
  const uint64_t commit_number = commit_waiter_.request_commit();
  const bool is_due_later = get_iteration_time() < due_time;
  // The loop wakes once if it waits first for the later of the two events.
  if (is_due_later && !was_commit_late_) {
    co_await sleep_until(due_time);
    if (store_.get_committer().has_succeeded(commit_number)) {
      co_return Status();
    }
  }
  const Status status = co_await commit_waiter_.wait_for_commit(commit_number);
  if (is_due_later) {
    was_commit_late_ = get_iteration_time() > due_time;
    late_commit_counter.add(was_commit_late_ ? 1 : 0);
  }
  co_return status;
}

Task<Status> LoopDevice::write_batch(WriteBatch batch, BatchMode mode, Instant due_time) {
  if (served_ticket_count_ != issued_ticket_count_ || !CO_TRY(store_.try_write_batch(batch))) {
    CO_TRY(co_await run_in_turn(write_batch_when_space_allows(batch)));
  }
  co_return mode == BatchMode::kDurable ? co_await commit_by(due_time) : Status();
}

Task<Status> LoopDevice::write_batch_when_space_allows(WriteBatch batch) {
  for (bool is_first_try = true; !CO_TRY(store_.try_write_batch(batch)); is_first_try = false) {
    if (!is_first_try) {
      co_await sleep_for(kSpacePollInterval);
    }
    CO_TRY(co_await flush());
  }
  co_return Status();
}

Task<Status> LoopDevice::write_buffered(uint64_t offset, ByteSpan data) {
  size_t done = 0;
  if (served_ticket_count_ == issued_ticket_count_) {
    done = CO_TRY(store_.write_some(offset, data));
  }
  if (done == data.size()) {
    co_return Status();
  }
  co_return co_await run_in_turn(write_as_space_allows(offset + done, data.subspan(done)));
}

Task<Status> LoopDevice::run_in_turn(Task<Status> write) {
  // Only the server's stop cancels a write, so every ticket is served.
  for (const uint64_t ticket = issued_ticket_count_++; ticket != served_ticket_count_;) {
    co_await ticket_waiters_.wait();
  }
  const Status status = co_await write;
  ++served_ticket_count_;
  ticket_waiters_.notify_all();
  co_return status;
}

Task<Status> LoopDevice::write_as_space_allows(uint64_t offset, ByteSpan data) {
  size_t done = CO_TRY(store_.write_some(offset, data));
  while (done < data.size()) {
    CO_TRY(co_await flush());
    const size_t length = CO_TRY(store_.write_some(offset + done, data.subspan(done)));
    if (length == 0) {
      co_await sleep_for(kSpacePollInterval);
    }
    done += length;
  }
  co_return Status();
}

Task<Status> LoopDevice::flush() {
  co_return co_await commit_waiter_.wait_for_commit(commit_waiter_.request_commit());
}

Task<Status> LoopDevice::discard(uint64_t offset, uint64_t length) {
  return run_on_worker([&store = store_, offset, length] { return store.discard(offset, length); });
}

Task<Status> LoopDevice::allocate_range(uint64_t offset, uint64_t length) {
  // Only the server's stop cancels a request, so the count is always restored.
  while (allocation_count_ == kMaxAllocationCount) {
    co_await allocation_waiters_.wait();
  }
  ++allocation_count_;
  const Status status = co_await run_on_worker(
      [&store = store_, offset, length] { return store.allocate_range(offset, length); });
  --allocation_count_;
  allocation_waiters_.notify_all();
  co_return status;
}

Task<Status> LoopDevice::extend(uint64_t size) {
  return run_on_worker([&store = store_, size] { return store.extend(size); });
}

}  // namespace tandemfs
