#include "block/storage/image_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/counter.h"
#include "base/injected_delay.h"
#include "block/storage/log_replay.h"

namespace tandemfs {
namespace {

Counter commit_counter("block.storage.commits");
Counter commit_time_counter("block.storage.commit_microseconds");
Counter streamed_byte_counter("block.storage.streamed_bytes");

// Plain writes start a commit at this size, so a durable write never waits behind many of them.
constexpr uint64_t kEagerCommitBytes = 256 * kKibibyte;
// A longer range may get a streamed write, which bypasses the log.
constexpr uint64_t kMaxUnbackedRangeBytes = 128 * kKibibyte;
// A signal cannot end this wait.
constexpr std::chrono::seconds kMaxResumeSpaceWait(60);
constexpr std::chrono::milliseconds kResumeRetryInterval(100);

Result<std::unique_ptr<LogWriter>> open_log(File& log, File& image, BlockCache& cache,
                                            bool pads_first_lap,
                                            const std::function<void()>& on_replay_progress) {
  std::optional<LogReader> reader = TRY(LogReader::open(log, image));
  if (!reader) {
    return LogWriter::create(log, image, pads_first_lap);
  }
  reader->set_progress_callback(on_replay_progress);
  const auto start_time = std::chrono::steady_clock::now();
  const uint64_t head_position = TRY(load_log_into_cache(*reader, cache));
  spdlog::info("replayed {} bytes of {} in {} ms",
               head_position - reader->get_header().tail_position, log.get_path().string(),
               (std::chrono::steady_clock::now() - start_time) / std::chrono::milliseconds(1));
  // Completing a torn group can need space. A standby would fence a host that exits for that, and
  // then fail in the same way.
  const auto deadline = std::chrono::steady_clock::now() + kMaxResumeSpaceWait;
  while (true) {
    auto writer = LogWriter::resume(log, image, *reader, head_position, pads_first_lap);
    if (writer || writer.error().code != ENOSPC || log.get_kind() != FileKind::kLogArea ||
        std::chrono::steady_clock::now() >= deadline) {
      return writer;
    }
    on_replay_progress();
    std::this_thread::sleep_for(kResumeRetryInterval);
  }
}

}  // namespace

Result<std::unique_ptr<ImageStore>> ImageStore::create(File& image, File* log,
                                                       const ImageStoreOptions& options) {
  TRY(image.sync());  // Nothing that this process serves may be undone by a power loss.
  std::unique_ptr<BlockCache> cache = TRY(BlockCache::create(image, options.cache_bytes));
  std::unique_ptr<LogWriter> writer;
  const bool has_shared_log = log != nullptr && log->get_kind() == FileKind::kLogArea;
  if (log != nullptr) {
    // Where replies are held, only the slowest commits show in them.
    const bool pads_first_lap = options.min_commit_interval == Duration::zero() && !has_shared_log;
    writer = TRY(open_log(*log, image, *cache, pads_first_lap, options.on_replay_progress));
  }
  return std::unique_ptr<ImageStore>(
      new ImageStore(image, std::move(cache), std::move(writer), options, has_shared_log));
}

ImageStore::ImageStore(File& image, std::unique_ptr<BlockCache> cache,
                       std::unique_ptr<LogWriter> log, const ImageStoreOptions& options,
                       bool has_shared_log)
    : image_(image),
      is_read_only_(options.is_read_only),
      log_area_(options.log_area),
      has_shared_log_(has_shared_log),
      cache_(std::move(cache)),
      log_(std::move(log)),
      committer_("block-commit", [this] { return commit(); }, options.min_commit_interval) {
  if (log_) {
    image_syncer_.emplace("block-sync", [this] { return log_->sync_image(); }, Duration::zero());
    checkpointer_.emplace(*cache_, *log_, committer_, has_shared_log_);
  }
}

Status ImageStore::check_no_sync_failed() const {
  TRY(image_.get_sync_status());
  return log_ ? log_->get_sync_status() : Status();
}

template <typename Visitor>
void ImageStore::visit_reserved_ranges(uint64_t offset, uint64_t length,
                                       const Visitor& visit) const {
  const uint64_t end = offset + length;
  if (offset < kReservedAreaEnd && end > kReservedAreaBegin) {
    visit(std::max(offset, kReservedAreaBegin), std::min(end, kReservedAreaEnd));
  }
  log_area_.visit_overlaps(offset, end, visit);
}

void ImageStore::erase_reserved_ranges(uint64_t offset, std::span<uint8_t> data) const {
  visit_reserved_ranges(offset, data.size(), [&](uint64_t begin, uint64_t end) {
    std::ranges::fill(data.subspan(begin - offset, end - begin), 0);
  });
}

Status ImageStore::check_writable(uint64_t offset, uint64_t length) const {
  if (is_read_only_) {
    return make_error(EROFS, image_.get_path().string() + " is not a tandemfs volume");
  }
  bool is_reserved = false;
  visit_reserved_ranges(offset, length, [&](uint64_t, uint64_t) { is_reserved = true; });
  if (is_reserved) {
    return make_error(EPERM, "the range overlaps the block server's reserved area");
  }
  return check_no_sync_failed();
}

Status ImageStore::get_checkpoint_status() const {
  return checkpointer_ ? checkpointer_->get_status() : Status();
}

bool ImageStore::read_if_cached(uint64_t offset, std::span<uint8_t> output) {
  return check_no_sync_failed() && cache_->read_if_cached(offset, output);
}

Status ImageStore::read(uint64_t offset, std::span<uint8_t> output) {
  TRY(cache_->read(offset, output));
  return check_no_sync_failed();
}

Status ImageStore::read_uncached(uint64_t offset, std::span<uint8_t> output) {
  TRY(cache_->read_uncached(offset, output));
  return check_no_sync_failed();
}

// The cache comes first, because a block moves from there to the image.
std::vector<DiskRange> ImageStore::list_data_ranges(DiskRange range) {
  std::vector<DiskRange> parts = cache_->list_unwritten_blocks(range);
  std::ranges::copy(image_.list_data_ranges(range), std::back_inserter(parts));
  std::ranges::sort(parts, {}, &DiskRange::address);
  std::vector<DiskRange> ranges;
  for (const DiskRange& part : parts) {
    if (ranges.empty() || part.address > ranges.back().address + ranges.back().length) {
      ranges.push_back(part);
    }
    DiskRange& last = ranges.back();
    last.length = std::max(last.length, part.address + part.length - last.address);
  }
  return ranges;
}

Result<size_t> ImageStore::write_some(uint64_t offset, ByteSpan data) {
  TRY(check_writable(offset, data.size()));
  const bool is_header = offset < kReservedAreaBegin;
  if (is_header) {
    ++started_header_write_count_;
  }
  const size_t length = cache_->write_some(offset, data, log_.get());
  if (is_header) {
    ++ended_header_write_count_;
  }
  if (length == 0) {
    TRY(get_checkpoint_status());
  }
  schedule_commit();
  return length;
}

Result<bool> ImageStore::try_write_batch(const WriteBatch& batch) {
  bool is_header = false;
  for (const WriteSegment& segment : batch.segments) {
    TRY(check_writable(segment.offset, segment.length));
    is_header |= segment.offset < kReservedAreaBegin;
  }
  if (is_header) {
    ++started_header_write_count_;
  }
  Result<bool> result = cache_->try_write_batch(batch, log_.get());
  if (is_header) {
    ++ended_header_write_count_;
  }
  const bool is_written = TRY(std::move(result));
  if (!is_written) {
    TRY(get_checkpoint_status());
  }
  for (const WriteSegment& segment : batch.segments) {
    if (is_written && segment.sectors == kReleasedSectors) {
      cache_->release_blocks(segment.offset, segment.length);
    }
  }
  schedule_commit();
  return is_written;
}

void ImageStore::schedule_commit() {
  inject_delay();
  if (log_ && log_->get_buffered_bytes() >= kEagerCommitBytes) {
    committer_.request_commit();
  } else {
    committer_.request_delayed_commit();
  }
}

Status ImageStore::wait_for_space() {
  TRY(get_checkpoint_status());
  std::this_thread::sleep_for(kSpacePollInterval);
  return committer_.run_commit();
}

Status ImageStore::write_through(uint64_t offset, ByteSpan data) {
  TRY(check_writable(offset, data.size()));
  streamed_byte_counter.add(data.size());
  for (size_t done = 0; done < data.size();) {
    const size_t length = TRY(cache_->write_through_some(offset + done, data.subspan(done)));
    if (length == 0) {
      TRY(wait_for_space());
    }
    done += length;
  }
  return {};
}

void ImageStore::write_streamed(uint64_t offset, ByteSpan data,
                                const GroupCommitter::Callback& on_completion) {
  if (const Status status = write_through(offset, data); !status || !log_) {
    on_completion(status);
    return;
  }
  image_syncer_->call_after_commit(
      image_syncer_->request_commit(),
      [this, offset, length = data.size(), on_completion](const Status& status) {
        on_completion(status ? revoke_records(offset, length) : status);
      });
}

Status ImageStore::discard(uint64_t offset, uint64_t length) {
  TRY(check_writable(offset, length));
  const uint64_t begin = round_up(offset, kBlockBytes);
  const uint64_t end = round_down(offset + length, kBlockBytes);
  const Result<bool> is_discarded = begin < end ? image_.discard(begin, end - begin) : false;
  // A failed call may have deallocated a part of the range.
  if (is_discarded.value_or(true)) {
    cache_->invalidate_range(begin, end - begin);
    // The range's content is unspecified, so the revocation only keeps a replay from allocating it
    // again. A shared log holds no record that is as old as the free space which nodes discard.
    if (log_ && !has_shared_log_) {
      TRY(image_syncer_->run_commit());
      TRY(revoke_records(begin, end - begin));
    }
  }
  return is_discarded ? Status() : tl::unexpected(is_discarded.error());
}

Status ImageStore::allocate_range(uint64_t offset, uint64_t length) {
  Status status = is_read_only_ ? make_error(EOPNOTSUPP) : image_.allocate_range(offset, length);
  if (status || status.error().code != ENOSPC || !log_ || length == 0 ||
      length > kMaxUnbackedRangeBytes) {
    return status;
  }
  const uint64_t block_count =
      divide_rounding_up(offset + length, kBlockBytes) - offset / kBlockBytes;
  const uint64_t unbacked_count = unbacked_block_count_ += block_count;
  if (unbacked_count <= kMaxUnwritableBlockCount) {
    return {};
  }
  unbacked_block_count_ -= block_count;
  return status;
}

Status ImageStore::revoke_records(uint64_t offset, uint64_t length) {
  const LogWriter::Record sync_record = log_->make_sync_record();
  const LogWriter::Record revocation{.image_offset = offset,
                                     .flagged_length = length | kRevocationFlag};
  inject_delay();
  while (!log_->try_append(std::array{sync_record, revocation})) {
    TRY(wait_for_space());
  }
  return {};
}

Status ImageStore::extend(uint64_t size) {
  TRY(check_writable(size, 0));
  TRY(image_.allocate_size(size));
  TRY(image_.sync());
  return image_.update_size();
}

// The commit comes first, so that the log has every write if the image cannot take them.
Status ImageStore::close() {
  TRY(committer_.run_commit());
  if (!log_) {
    return {};
  }
  checkpointer_.reset();
  TRY(cache_->write_back_all());
  // A program that does not know log areas writes a detached image, so no record may remain.
  TRY(log_->advance_tail(log_->get_head_position()));
  return log_->detach_image();
}

Status ImageStore::close_keeping_log() {
  checkpointer_->abandon_sweep();
  checkpointer_.reset();
  return committer_.run_commit();
}

Status ImageStore::commit() {
  TRY(check_no_sync_failed());
  const auto start_time = std::chrono::steady_clock::now();
  Status status = log_ ? log_->commit().and_then([this] { return write_volume_header_in_place(); })
                       : cache_->write_back_all().and_then([this] { return image_.sync(); });
  commit_counter.add();
  commit_time_counter.add((std::chrono::steady_clock::now() - start_time) /
                          std::chrono::microseconds(1));
  return status;
}

// A write is visible before it has ended, and whoever has seen it may rely on this commit.
Status ImageStore::write_volume_header_in_place() {
  const uint64_t ended_count = ended_header_write_count_;
  if (!has_shared_log_ || started_header_write_count_ == synced_header_write_count_) {
    return {};
  }
  static_assert(kReservedAreaBegin == 2 * kBlockBytes);
  inject_delay();
  TRY(cache_->write_back(std::array<uint64_t, 2>{0, kBlockBytes}));
  TRY(image_.sync());
  synced_header_write_count_ = ended_count;
  return {};
}

}  // namespace tandemfs
