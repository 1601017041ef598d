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

// A copy of the export is complete without a log, and has no owner.
Bytes erase_reserved_area(uint64_t offset, Bytes data) {
  const uint64_t begin = std::max(offset, kReservedAreaBegin);
  const uint64_t end = std::min(offset + data.size(), kReservedAreaEnd);
  if (begin < end) {
    std::fill_n(&data[begin - offset], end - begin, 0);
  }
  return data;
}

}  // namespace

GroupCommitter::Callback LoopDevice::create_callback(
    const std::shared_ptr<Completion>& completion) {
  return [&loop = loop_, completion](const Status& status) {
    loop.post([completion, status] {
      completion->status = status;
      completion->event.set();
    });
  };
}

Task<Status> LoopDevice::run_on_pool(boost::asio::thread_pool& pool, std::function<Status()> job) {
  const auto completion = std::make_shared<Completion>();
  boost::asio::post(
      pool, [job = std::move(job), callback = create_callback(completion)] { callback(job()); });
  co_await completion->event.wait();
  co_return completion->status;
}

Task<Result<Bytes>> LoopDevice::read(uint64_t offset, uint64_t length) {
  Bytes data(length);
  if (length <= kMaxInlineReadBytes && store_.read_if_cached(offset, data)) {
    co_return erase_reserved_area(offset, std::move(data));
  }
  worker_read_counter.add();
  const auto buffer = std::make_shared<Bytes>(std::move(data));
  CO_TRY(co_await run_on_worker(
      [&store = store_, offset, buffer] { return store.read(offset, *buffer); }));
  co_return erase_reserved_area(offset, std::move(*buffer));
}

Task<Status> LoopDevice::write_streamed(uint64_t offset, ByteSpan data) {
  CO_TRY(store_.check_writable(offset, data.size()));
  // The job reads the caller's data. Only the server's stop cancels this coroutine, and then waits.
  const auto completion = std::make_shared<std::promise<void>>();
  const struct JobGuard {
    std::future<void> completion;
    ~JobGuard() { completion.wait(); }
  } guard{completion->get_future()};
  const auto sync_record = std::make_shared<LogWriter::Record>();
  CO_TRY(co_await run_on_pool(
      stream_workers_, [&store = store_, offset, data, completion, sync_record] {
        Status status =
            store.write_streamed(offset, data).map([&](auto record) { *sync_record = record; });
        completion->set_value();
        return status;
      }));
  while (!store_.try_revoke_records(offset, data.size(), *sync_record)) {
    CO_TRY(co_await flush());
  }
  co_return co_await flush();
}

Task<Status> LoopDevice::write(uint64_t offset, ByteSpan data, Durability durability) {
  if (durability == Durability::kVolatile) {
    return write_buffered(offset, data);
  }
  if (durability == Durability::kStreamed && store_.get_mode() == DurabilityMode::kIntentLog) {
    return write_streamed(offset, data);
  }
  return write_durably_by(offset, data, Instant::min());
}

Task<Status> LoopDevice::write_durably_by(uint64_t offset, ByteSpan data, Instant due_time) {
  CO_TRY(co_await write_buffered(offset, data));
  if (store_.get_mode() == DurabilityMode::kWriteThrough) {
    co_return co_await run_on_worker([&store = store_, offset, length = data.size()] {
      return store.sync_range(offset, length);
    });
  }
  const uint64_t commit_number = request_commit();
  if (get_time() < due_time) {
    co_await sleep_until(due_time);
    if (store_.get_committer().has_succeeded(commit_number)) {
      co_return Status();
    }
    late_commit_counter.add();
  }
  co_return co_await wait_for_commit(commit_number);
}

bool LoopDevice::is_block_cached(uint64_t boundary) {
  const uint64_t block_end = round_up(boundary, kBlockBytes);
  uint64_t& entry = partial_blocks_[block_end / kBlockBytes % partial_blocks_.size()];
  if (entry != block_end && store_.is_cached(boundary - 1)) {
    entry = block_end;
  }
  return entry == block_end;
}

Task<Status> LoopDevice::write_buffered(uint64_t offset, ByteSpan data) {
  CO_TRY(store_.check_writable(offset, data.size()));
  // To write part of an uncached block, the kernel would read it on this thread, and with the
  // inode locked against all other writers.
  for (const uint64_t boundary : {offset, offset + data.size()}) {
    if (boundary % kBlockBytes != 0 && !is_block_cached(boundary)) {
      CO_TRY(co_await read(boundary - kSectorBytes, kSectorBytes));
    }
  }
  for (size_t done = 0; true;) {
    // Waiters retry in FIFO order after each commit, and only until one finds the group full.
    const uint64_t commit_number = store_.get_committer().get_next_commit_number();
    if (commit_number != full_commit_number_) {
      const size_t byte_count = CO_TRY(store_.write_some(offset + done, data.subspan(done)));
      done += byte_count;
      if (done == data.size()) {
        co_return Status();
      }
      full_commit_number_ = commit_number;
    }
    CO_TRY(co_await flush());
  }
}

Task<Status> LoopDevice::flush() { co_return co_await wait_for_commit(request_commit()); }

uint64_t LoopDevice::request_commit() {
  GroupCommitter& committer = store_.get_committer();
  if (requested_commit_number_ != committer.get_next_commit_number()) {
    requested_commit_number_ = committer.request_commit();
  }
  return requested_commit_number_;
}

Task<Status> LoopDevice::wait_for_commit(uint64_t commit_number) {
  if (std::exchange(awaited_commit_number_, commit_number) != commit_number) {
    commit_completion_ = std::make_shared<Completion>();
    store_.get_committer().call_after_commit(commit_number, create_callback(commit_completion_));
  }
  const auto completion = commit_completion_;
  co_await completion->event.wait();
  co_return completion->status;
}

Task<Status> LoopDevice::discard(uint64_t offset, uint64_t length) {
  return run_on_worker([&store = store_, offset, length] { return store.discard(offset, length); });
}

Task<Status> LoopDevice::extend(uint64_t size) {
  return run_on_worker([&store = store_, size] { return store.extend(size); });
}

}  // namespace tandemfs
