#include "fs/write_behind.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "fs/extent_tree.h"
#include "fs/file_data.h"
#include "fs/inode_operations.h"
#include "fs/page_cache.h"
#include "fs/xattr_operations.h"

namespace tandemfs {
namespace {

Counter batch_count("fs.write_batches");
Counter batched_byte_count("fs.write_batch_bytes");
Counter relocation_count("fs.relocating_write_batches");

// A node keeps a batch's data until the batch is durable. Further files write synchronously.
constexpr size_t kMaxBatchCount = 4;
constexpr uint64_t kMaxBatchBytes = 16 * kMebibyte;
constexpr uint64_t kMaxBytesInFlight = 8 * kMebibyte;
// Each claim takes one of the reservation page's runs, so a long batch claims ahead.
constexpr uint64_t kMaxClaimAheadBytes = kMebibyte;
// The most runs of the free queue that a relocating batch takes, for extents and tree nodes.
constexpr size_t kMaxRelocatedRunCount = 32;
static_assert(kMaxBatchCount * kMaxRelocatedRunCount + Ledger::kMaxFreedRunCount <=
              FreeQueuePage::kCapacity);
// Finding a volume full involves every node, so overwrites then stay in place for this long.
constexpr auto kRelocationRetryDelay = std::chrono::seconds(10);
constexpr size_t kMaxSeriesCount = 64;

// Shorter writes are collected up to this size, and shorter files do not use batches.
uint64_t get_segment_bytes(const Superblock& superblock) {
  return std::min(kMaxAtomicWriteBytes, superblock.get_max_write_bytes());
}

// Enough for the leaves of a full reservation page of extents, and for their ancestors.
uint64_t get_spare_page_count(const Inode& inode) { return 4 + 2 * uint64_t{inode.extent_depth}; }

struct WriteRequest : ListHook {
  std::optional<uint64_t> offset;
  ByteSpan data;
  Writer writer;
  bool may_relocate = false;
  std::optional<WriteResult> result;
  bool is_declined = false;
  WaitQueue completion;

  void complete() {
    unlink();
    completion.notify_all();
  }
};

}  // namespace

class WriteBatch {
 public:
  void add_request(WriteRequest& request) {
    requests_.push_back(request);
    changed_.notify_all();
  }

  // The transaction body. Fails, without having accepted a write, if the first is not suitable.
  Task<Status> collect_writes(Transaction& transaction, InodeId id) {
    CHECK(!has_accepted_writes());
    transaction_ = &transaction;
    CO_TRY(co_await prepare_batch(id));
    Session& session = transaction.get_session();
    TaskScope transfers;
    const Status status = co_await serve_requests(transfers);
    // Also after a failure, because the blocks then return to the reservation.
    co_await transfers.join();
    CO_TRY(status);
    inode_.data_change_count = version_.data_change_count;
    inode_.modification_time_ns = inode_.change_time_ns = version_.change_time_ns;
    inode_.store(transaction);
    transaction.is_acknowledged = true;
    transaction.run_after_commit(
        [this, &session] { set_write_sequence(session.journal->get_appended_sequence()); });
    co_return {};
  }

  bool has_accepted_writes() const { return end_offset_ > start_offset_; }
  bool is_relocating() const { return is_relocating_; }

  // For a batch that has failed after it acknowledged writes.
  void mark_incomplete(const Error& cause) {
    spdlog::error("inode {} lost writes that were not yet durable, and now fails with EIO: {}",
                  inode_.id.number, cause.to_string());
    node_->incomplete_inodes.record_loss(inode_.id, node_->last_file_handle, change_.file.handle);
    set_write_sequence(0);
  }

  // The remaining requests start another batch, unless this one could not serve any.
  void release_requests() {
    while (!requests_.empty()) {
      requests_.front().is_declined = !has_accepted_writes();
      requests_.front().complete();
    }
  }

 private:
  Task<Status> prepare_batch(InodeId id) {
    Transaction& transaction = *transaction_;
    Session& session = transaction.get_session();
    node_ = &session.node;
    segment_bytes_ = get_segment_bytes(session.superblock);
    inode_ = CO_TRY(co_await load_complete_inode(transaction, id));
    CO_TRY(require_regular_file(inode_));
    CO_TRY(require_finished_truncation(transaction, inode_));
    const Xattrs xattrs = CO_TRY(co_await load_xattrs(transaction, inode_));
    if ((inode_.mode & (S_ISUID | S_ISGID)) != 0 || xattrs.contains(kCapabilityName) ||
        requests_.empty() || PageCache::may_have_pages(session, inode_.id)) {
      co_return make_error(EAGAIN);
    }
    change_.file = requests_.front().writer.file;
    const uint64_t offset = requests_.front().offset.value_or(inode_.size);
    const uint64_t end_offset = offset + requests_.front().data.size();
    if (offset > kMaxFileBytes - kMaxBatchBytes || end_offset <= segment_bytes_) {
      co_return make_error(EAGAIN);
    }
    start_offset_ = end_offset_ = segment_offset_ = offset;
    const bool may_relocate = requests_.front().may_relocate;
    CO_TRY(co_await find_writable_range());
    is_relocating_ = may_relocate && end_offset > limit_offset_;
    if (is_relocating_) {
      CO_TRY(co_await find_relocatable_range());
    }
    if (end_offset > limit_offset_) {
      co_return make_error(EAGAIN);
    }
    transaction.data_change = &change_;
    CO_TRY(co_await prepare_data_change(transaction, inode_, {offset, limit_offset_},
                                        std::max(inode_.size, limit_offset_)));
    const uint64_t page_count =
        CO_TRY(transaction.claim_units(ChunkKind::kPages, get_spare_page_count(inode_)));
    const uint64_t missing_count =
        std::max(divide_rounding_up(end_offset, kBlockBytes), mapped_end_block_) -
        mapped_end_block_;
    const uint64_t block_count = CO_TRY(transaction.claim_units(ChunkKind::kData, missing_count));
    if (page_count < get_spare_page_count(inode_) || block_count < missing_count) {
      co_return make_error(ENOSPC);
    }
    if (is_relocating_) {
      if (!transaction.claim_free_queue_room(kMaxRelocatedRunCount)) {
        co_return make_error(EAGAIN);
      }
      co_await end_data_epoch(session, inode_);
    }
    claimed_end_block_ = mapped_end_block_ + block_count;
    version_ = inode_.get_version();
    // A change that builds on one that may yet be executed again cannot be acknowledged early.
    co_await session.journal->wait_until_durable(
        transaction.get_guard(inode_.get_resource()).get_cache().visible_sequence);
    co_await session.journal->wait_until_received(
        session.unreceived_page_changes.get_sequence(inode_.get_resource()));
    co_return {};
  }

  // Only the block in which the batch starts may hold data already.
  Task<Status> find_writable_range() {
    const uint64_t first_block = start_offset_ / kBlockBytes;
    limit_offset_ = first_block * kBlockBytes + kMaxBatchBytes;
    mapped_end_block_ = first_block;
    const auto extents = CO_TRY(
        co_await find_extents(*transaction_, inode_, first_block, limit_offset_ / kBlockBytes));
    for (const Extent& extent : extents) {
      const Extent part =
          clip_extent(extent, divide_rounding_up(start_offset_, kBlockBytes), UINT64_MAX);
      if (!extent.is_unwritten() && part.block_count > 0) {
        limit_offset_ = std::min(limit_offset_, part.file_block * kBlockBytes);
      }
      if (extent.file_block <= mapped_end_block_) {
        mapped_end_block_ = extent.get_end_block();
      }
    }
    co_return {};
  }

  // Each extent may be the last of its leaf, and that of its ancestors.
  Task<Status> find_relocatable_range() {
    const size_t max_extent_count = kMaxRelocatedRunCount / (1 + inode_.extent_depth);
    mapped_end_block_ = start_offset_ / kBlockBytes;
    limit_offset_ = mapped_end_block_ * kBlockBytes + kMaxBatchBytes;
    const auto extents =
        CO_TRY(co_await find_extents(*transaction_, inode_, mapped_end_block_,
                                     limit_offset_ / kBlockBytes, max_extent_count + 1));
    if (extents.size() > max_extent_count) {
      limit_offset_ = extents.back().file_block * kBlockBytes;
    }
    co_return {};
  }

  Task<Status> serve_requests(TaskScope& transfers) {
    const Instant deadline = get_time() + node_->options.journal.commit_delay;
    TaskScope watcher;
    watcher.spawn(watch_contention());
    do {
      if (requests_.empty()) {
        co_await changed_.wait_until(deadline);
      } else if (segment_write_bytes_ > 0 &&
                 segment_write_bytes_ + requests_.front().data.size() > segment_bytes_) {
        CO_TRY(co_await send_segment(transfers, /*is_last=*/false));
      } else if (bytes_in_flight_ >= kMaxBytesInFlight) {
        co_await changed_.wait();
      } else if (!accept_write(requests_.front())) {
        break;
      } else if (segment_write_bytes_ >= segment_bytes_) {
        CO_TRY(co_await send_segment(transfers, /*is_last=*/false));
      }
    } while (!is_contended_ && get_time() < deadline);
    if (!has_accepted_writes()) {
      co_return make_error(EAGAIN);
    }
    co_return co_await send_segment(transfers, /*is_last=*/true);
  }

  Task<> watch_contention() {
    co_await transaction_->get_guard(inode_.get_resource()).wait_until_contended();
    is_contended_ = true;
    changed_.notify_all();
  }

  // Claims only what the reservation has now, because waiting would restart the transaction.
  bool claim_blocks(uint64_t end_offset) {
    const uint64_t end_block = divide_rounding_up(end_offset, kBlockBytes);
    if (end_block <= claimed_end_block_) {
      return true;
    }
    const uint64_t available_end_block =
        claimed_end_block_ +
        transaction_->get_session().ledger->get_available_unit_count(ChunkKind::kData);
    if (end_block > available_end_block) {
      return false;
    }
    const uint64_t ahead_bytes = std::min(end_offset_ - start_offset_, kMaxClaimAheadBytes);
    claimed_end_block_ =
        std::clamp(claimed_end_block_ + ahead_bytes / kBlockBytes, end_block, available_end_block);
    const uint64_t unused_count =
        claimed_end_block_ - std::max(segment_offset_ / kBlockBytes, mapped_end_block_);
    CHECK(transaction_->claim_units(ChunkKind::kData, unused_count) == unused_count);
    return true;
  }

  bool accept_write(WriteRequest& request) {
    const uint64_t end_offset = end_offset_ + request.data.size();
    if (request.offset.value_or(std::max(inode_.size, end_offset_)) != end_offset_ ||
        request.writer.file != change_.file ||
        (change_.must_announce_size && end_offset > inode_.size) || end_offset > limit_offset_ ||
        !node_->membership->has_lease() || !claim_blocks(end_offset)) {
      return false;
    }
    if (segment_write_bytes_ == 0) {
      segment_write_ =
          &node_->buffered_writes.emplace_back(BufferedWrite{.inode = inode_.id,
                                                             .file = request.writer.file,
                                                             .thread_id = request.writer.thread_id,
                                                             .uid = request.writer.uid,
                                                             .base_version = version_,
                                                             .offset = end_offset_,
                                                             .buffer = segment_,
                                                             .start_index = segment_->size()});
      ++version_.data_change_count;
      segment_->reserve(segment_->size() + std::max(segment_bytes_, request.data.size()));
    }
    append_bytes(*segment_, request.data);
    segment_write_bytes_ += request.data.size();
    batched_byte_count.add(request.data.size());
    end_offset_ = end_offset;
    segment_write_->time_ns = version_.change_time_ns = get_wall_time_ns();
    request.result = {request.data.size(), end_offset};
    request.complete();
    return true;
  }

  // Maps the segment's blocks and starts their transfer. A partial last block goes with the next.
  Task<Status> send_segment(TaskScope& transfers, bool is_last) {
    const uint64_t offset = segment_offset_;
    segment_offset_ =
        is_last ? end_offset_ : std::max(offset, round_down(end_offset_, kBlockBytes));
    const ByteSpan data = ByteSpan(*segment_).first(segment_offset_ - offset);
    const ByteSpan rest = ByteSpan(*segment_).subspan(data.size());
    SharedBytes segment =
        std::exchange(segment_, std::make_shared<Bytes>(rest.begin(), rest.end()));
    segment_write_bytes_ = 0;
    if (!data.empty()) {
      auto staging = is_relocating_ ? stage_relocated_data(*transaction_, inode_, offset, data)
                                    : stage_file_data(*transaction_, inode_, offset, data, is_last);
      StagedWrite write = CO_TRY(co_await staging);
      CHECK(write.byte_count == data.size());
      bytes_in_flight_ += write.byte_count;
      transfers.spawn(transfer_segment(std::move(write), std::move(segment)));
    }
    co_return {};
  }

  Task<> transfer_segment(StagedWrite write, [[maybe_unused]] SharedBytes segment) {
    co_await write_file_blocks_durably(transaction_->get_session(), write.addresses, write.blocks);
    bytes_in_flight_ -= write.byte_count;
    changed_.notify_all();
  }

  void set_write_sequence(uint64_t sequence) {
    for (BufferedWrite& write : node_->buffered_writes) {
      if (write.sequence == BufferedWrite::kUncommittedSequence && write.inode == inode_.id) {
        write.sequence = sequence;
      }
    }
  }

  IntrusiveList<WriteRequest> requests_;
  WaitQueue changed_;
  Transaction* transaction_ = nullptr;
  LocalNode* node_ = nullptr;
  Inode inode_;
  DataChange change_{.is_batched = true};
  bool is_contended_ = false;
  bool is_relocating_ = false;

  // The accepted writes cover [start_offset_, end_offset_), which may grow to limit_offset_.
  uint64_t start_offset_ = 0;
  uint64_t end_offset_ = 0;
  uint64_t limit_offset_ = 0;
  uint64_t mapped_end_block_ = 0;   // The blocks before it need no claim.
  uint64_t claimed_end_block_ = 0;  // The blocks before it are mapped or claimed.
  InodeVersion version_;            // Each segment advances it, as its repetition would.

  // The bytes from segment_offset_, which have not been sent. The last segment_write_bytes_ of
  // them are whole writes that share segment_write_.
  BufferedWrite* segment_write_ = nullptr;
  std::shared_ptr<Bytes> segment_ = std::make_shared<Bytes>();
  uint64_t segment_offset_ = 0;
  uint64_t segment_write_bytes_ = 0;
  uint64_t segment_bytes_ = 0;
  uint64_t bytes_in_flight_ = 0;
};

bool WriteBehind::is_candidate(std::optional<uint64_t> offset, uint64_t length) const {
  const LocalNode& node = supervisor_.get_node();
  return (!offset || *offset + length > get_segment_bytes(node.superblock)) &&
         !node.options.optimizations.disables_write_behind;
}

uint64_t WriteBehind::extend_series(InodeId inode, uint64_t offset, uint64_t length) {
  if (series_.size() == kMaxSeriesCount && !series_.contains(inode)) {
    series_.clear();
  }
  WriteSeries& series = series_[inode];
  const uint64_t preceding_bytes = series.end_offset == offset ? series.byte_count : 0;
  series = {offset + length, preceding_bytes + length};
  return preceding_bytes;
}

Task<std::optional<WriteResult>> WriteBehind::try_write(InodeId inode,
                                                        std::optional<uint64_t> offset,
                                                        ByteSpan data, Writer writer) {
  WriteRequest request{.offset = offset, .data = data, .writer = writer};
  // Relocating scattered overwrites would fragment the file, and make each wait for a flush.
  request.may_relocate = offset &&
                         extend_series(inode, *offset, data.size()) >=
                             2 * get_segment_bytes(supervisor_.get_node().superblock) &&
                         get_time() >= relocation_retry_time_;
  const auto attempt = [&](Session& session) -> Task<Status> {
    LostFileLocks& lost_locks = session.node.lost_file_locks;
    if (!request.result && !lost_locks.empty() &&
        co_await lost_locks.is_call_by_former_holder(writer)) {
      co_return {};
    }
    while (!request.result && !request.is_declined &&
           session.node.incomplete_inodes.permits_change(inode, writer.file.handle)) {
      std::erase_if(batches_, [](const auto& entry) { return entry.second.expired(); });
      if (!batches_.contains(inode)) {
        // A batch that declined would pass a contended lock on unused.
        if (batches_.size() == kMaxBatchCount ||
            session.locks->get_cached_mode(get_inode_resource(inode)) != LockMode::kExclusive) {
          break;
        }
        auto batch = std::make_shared<WriteBatch>();
        batches_[inode] = batch;
        session.scope.spawn(run_batch(session, inode, std::move(batch)));
      }
      batches_.at(inode).lock()->add_request(request);
      co_await request.completion.wait();
    }
    co_return {};
  };
  // After a refusal, the caller's own transaction reports the error.
  std::ignore = co_await supervisor_.run_in_session(attempt);
  co_return request.result;
}

Task<> WriteBehind::run_batch(Session& session, InodeId inode, std::shared_ptr<WriteBatch> batch) {
  const Status status = co_await run_transaction(
      session, [&](Transaction& transaction) { return batch->collect_writes(transaction, inode); });
  if (!status && batch->has_accepted_writes()) {
    batch->mark_incomplete(status.error());
  }
  if (!status && status.error().code == ENOSPC && batch->is_relocating()) {
    relocation_retry_time_ = get_time() + kRelocationRetryDelay;
  }
  batches_.erase(inode);
  batch->release_requests();
  batch_finished_.notify_all();
  if (status) {
    batch_count.add();
    relocation_count.add(batch->is_relocating() ? 1 : 0);
    // The batch has used up the commit delay already.
    co_await session.journal->wait_until_durable(session.journal->get_appended_sequence());
  }
}

Task<> WriteBehind::wait_for_batches() {
  const auto wait = [this](Session& /*session*/) -> Task<Status> {
    while (
        std::ranges::any_of(batches_, [](const auto& entry) { return !entry.second.expired(); })) {
      co_await batch_finished_.wait();
    }
    co_return {};
  };
  std::ignore = co_await supervisor_.run_in_session(wait);
}

}  // namespace tandemfs
