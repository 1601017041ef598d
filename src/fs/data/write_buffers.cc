#include "fs/data/write_buffers.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/counter.h"
#include "base/planted_bug.h"
#include "fs/coherence/data_change_state.h"
#include "fs/data/file_data.h"
#include "fs/inode/inode_loader.h"

namespace tandemfs {
namespace {

Counter buffered_write_count("fs.buffered_writes");
Counter lost_file_count("fs.files_with_lost_writes");

// Returns how many bytes of `data` it has stored. The last ones end the buffering if `is_last`.
Result<uint64_t> store_buffered_data(Transaction& transaction, InodeId id, uint64_t offset,
                                     ByteSpan data, bool is_last) {
  transaction.inode_use = InodeUse::kUnchecked;
  Inode inode = TRY(load_inode(transaction, id, LockMode::kExclusive));
  if ((inode.flags & kInodeFlagBuffered) == 0) {
    return make_error(EIO);
  }
  const uint64_t max_bytes = transaction.get_session().superblock.get_max_write_bytes();
  uint64_t byte_count = 0;
  if (!data.empty()) {
    byte_count = TRY(
        write_file_data(transaction, inode, offset, data.first(std::min(data.size(), max_bytes))));
  }
  if (is_last && byte_count == data.size()) {
    inode.set_flag(kInodeFlagBuffered, false);
    inode.store_page(transaction);
  }
  return byte_count;
}

// Requires that no node has an unfinished buffer for `id`. Returns whether it has marked the inode.
Result<bool> mark_lost_data(Transaction& transaction, InodeId id) {
  transaction.inode_use = InodeUse::kUnchecked;
  Result<Inode> loaded = load_inode(transaction, id, LockMode::kShared);
  if (loaded ? (loaded->flags & kInodeFlagBuffered) == 0 : loaded.error().code == ESTALE) {
    return false;
  }
  Inode inode = TRY(std::move(loaded));
  TRY(transaction.acquire_lock(inode.get_resource(), LockMode::kExclusive));
  inode.set_flag(kInodeFlagBuffered, false);
  inode.set_flag(kInodeFlagDataLost, !is_bug_planted(PlantedBug::kIgnoreLostBuffer));
  inode.store_page(transaction);
  return true;
}

}  // namespace

WriteBuffers::WriteBuffers(SessionProvider& sessions) : sessions_(sessions) {
  sessions.get_node().write_buffers = this;
  sessions.get_node().end_write_buffering = std::bind_front(&WriteBuffers::end_buffering, this);
}

void WriteBuffers::add_file(InodeId inode) {
  const auto buffer = buffers_[inode] = std::make_shared<Buffer>();
  buffer->inode = inode;
  tasks_.spawn(run_buffer(buffer));
}

void WriteBuffers::restore_file(InodeId inode) { restored_inodes_.insert(inode); }

void WriteBuffers::release_file(InodeId inode) {
  restored_inodes_.erase(inode);
  if (const auto found = buffers_.find(inode); found != buffers_.end()) {
    Buffer& buffer = *found->second;
    buffer.is_finishing = buffer.is_released = true;
    buffer.state_changed.notify_all();
    if (buffer.result) {
      buffers_.erase(found);
    }
  }
}

// It waits before it takes the data, because a request that a restart repeats must have had no
// effect.
Task<Result<std::optional<uint64_t>>> WriteBuffers::append_data(const Credentials& caller,
                                                                InodeId inode,
                                                                std::optional<uint64_t> offset,
                                                                ByteSpan data, OpenFile file) {
  const auto found = buffers_.find(inode);
  const std::shared_ptr<Buffer> buffer = found != buffers_.end() ? found->second : nullptr;
  while (buffer && !buffer->is_finishing && offset.value_or(buffer->size) == buffer->size) {
    if (buffer->data.size() >= kBatchBytes) {
      co_await buffer->state_changed.wait();
    } else if (total_bytes_ >= kMaxTotalBytes) {
      for (const auto& [id, other] : buffers_) {
        request_flush(*other);
      }
      co_await batch_ended_.wait();
    } else {
      buffered_write_count.add();
      append_bytes(buffer->data, data);
      buffer->writer = {.uid = caller.uid, .gid = caller.gid};
      buffer->file = {.handle = file.handle, .kernel_inode_id = file.kernel_inode_id};
      buffer->size += data.size();
      total_bytes_ += data.size();
      if (buffer->data.size() >= kBatchBytes) {
        request_flush(*buffer);
      }
      co_return buffer->size;
    }
  }
  if (buffer) {
    CO_TRY(co_await finish_buffer(buffer));
  }
  co_return std::nullopt;
}

Task<> WriteBuffers::flush_data(InodeId inode) {
  if (const auto found = buffers_.find(inode); found != buffers_.end()) {
    const std::shared_ptr<Buffer> buffer = found->second;
    request_flush(*buffer);
    for (const uint64_t size = buffer->size; buffer->durable_size < size && !buffer->result;) {
      co_await buffer->state_changed.wait();
    }
  }
}

Task<Status> WriteBuffers::finish_file(InodeId inode) {
  if (const auto found = buffers_.find(inode); found != buffers_.end()) {
    co_return co_await finish_buffer(found->second);
  }
  if (restored_inodes_.contains(inode)) {
    const Result<Inode> loaded =
        co_await sessions_.run_operation([inode](Transaction& transaction) {
          return load_inode(transaction, inode, LockMode::kShared);
        });
    if (!loaded && loaded.error().code != ESTALE) {
      co_return tl::unexpected(loaded.error());
    }
    restored_inodes_.erase(inode);
  }
  co_return {};
}

Task<> WriteBuffers::finish_all_files() {
  for (const auto& [inode, buffer] : buffers_) {
    buffer->is_finishing = true;
    buffer->state_changed.notify_all();
  }
  co_await tasks_.join();
}

Task<> WriteBuffers::finish_for_other_node(ResourceId resource) {
  // Two nodes that are rejoining must not wait for each other. The data then counts as lost.
  if (sessions_.find_session() == nullptr) {
    co_return;
  }
  for (const InodeId inode : sessions_.get_node().references.list_referenced_inodes(resource)) {
    if (const auto found = buffers_.find(inode); found != buffers_.end()) {
      std::ignore = co_await finish_buffer(found->second);
    }
  }
}

Task<> WriteBuffers::run_buffer(std::shared_ptr<Buffer> buffer) {
  const auto is_requested = [&buffer] {
    return buffer->is_finishing || buffer->requested_size > buffer->durable_size;
  };
  Status status;
  for (bool is_last = false; status && !is_last;) {
    co_await buffer->state_changed.wait_for_condition(is_requested, get_time() + kMaxAge);
    is_last = buffer->is_finishing |= buffer->data.empty();
    const Bytes batch = std::exchange(buffer->data, {});
    buffer->state_changed.notify_all();
    status = co_await store_batch(*buffer, batch, is_last);
    total_bytes_ -= batch.size() + (status ? 0 : std::exchange(buffer->data, {}).size());
    buffer->state_changed.notify_all();
    batch_ended_.notify_all();
  }
  buffer->is_finishing = true;
  buffer->result = status;
  // A failure stays until the release, for the creator's close. No release follows a create that
  // was lost or never answered, which has left neither data nor a reference.
  const bool may_be_open =
      buffer->size != 0 || sessions_.get_node()
                               .references.find_referenced_inode(get_inode_resource(buffer->inode))
                               .has_value();
  if (status || !may_be_open || buffer->is_released) {
    buffers_.erase(buffer->inode);
  }
}

Task<Status> WriteBuffers::store_batch(Buffer& buffer, ByteSpan batch, bool is_last) {
  do {
    DataChange change{buffer.file};
    const uint64_t byte_count = CO_TRY(co_await sessions_.run_operation(
        [&](Transaction& transaction) {
          transaction.data_change = &change;
          transaction.report_change_to(buffer.writer);
          return store_buffered_data(transaction, buffer.inode, buffer.durable_size, batch,
                                     is_last);
        },
        {.kind = OperationKind::kChange}));
    buffer.durable_size += byte_count;
    batch = batch.subspan(byte_count);
  } while (!batch.empty());
  co_return {};
}

Task<Status> WriteBuffers::finish_buffer(std::shared_ptr<Buffer> buffer) {
  buffer->is_finishing = true;
  buffer->state_changed.notify_all();
  while (!buffer->result) {
    co_await buffer->state_changed.wait();
  }
  co_return *buffer->result;
}

void WriteBuffers::request_flush(Buffer& buffer) {
  if (std::exchange(buffer.requested_size, buffer.size) < buffer.size) {
    buffer.state_changed.notify_all();
  }
}

// The end of a session cancels this task, so the operations run in another.
Task<Status> WriteBuffers::end_buffering(InodeId inode) {
  if (const auto found = buffers_.find(inode); found != buffers_.end() && !found->second->result) {
    std::ignore = co_await finish_buffer(found->second);
    co_return {};
  }
  std::shared_ptr<Inquiry>& entry = inquiries_[inode];
  if (!entry) {
    entry = std::make_shared<Inquiry>();
    tasks_.spawn(run_inquiry(inode, entry));
  }
  const std::shared_ptr<Inquiry> inquiry = entry;
  co_await inquiry->is_finished.wait();
  co_return inquiry->result;
}

// The creator has the file open, so it holds the lock at least in kReference.
Task<> WriteBuffers::run_inquiry(InodeId inode, std::shared_ptr<Inquiry> inquiry) {
  // If this fails, so does every operation.
  std::ignore = co_await sessions_.run_in_session([&](CoherenceContext& session) -> Task<Status> {
    co_await session.broadcast_end_of_buffering(get_inode_resource(inode));
    co_return {};
  });
  const Result<bool> is_lost = co_await sessions_.run_operation(
      [inode](Transaction& transaction) { return mark_lost_data(transaction, inode); },
      {.kind = OperationKind::kChange});
  if (!is_lost) {
    inquiry->result = tl::unexpected(is_lost.error());
  } else if (*is_lost) {
    lost_file_count.add();
    spdlog::warn("inode {} may have lost buffered writes, and gives EIO until it is removed",
                 inode.number);
  }
  inquiries_.erase(inode);
  inquiry->is_finished.set();
}

}  // namespace tandemfs
