#include "block/storage/image_store.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "base/counter.h"

namespace tandemfs {
namespace {

Counter omitted_sector_counter("block.storage.unchanged_sectors");
Counter streamed_byte_counter("block.storage.streamed_bytes");
Counter full_buffer_counter("block.storage.full_buffer_waits");

// Plain writes start a commit at this size, so a durable write never waits behind many of them.
constexpr uint64_t kEagerCommitBytes = 256 * kKibibyte;

using RecordList = boost::container::static_vector<LogWriter::Record, kBlockBytes / kSectorBytes>;

uint64_t hash_extent(uint64_t offset) { return (offset / kExtentBytes * 0x9e3779b97f4a7c15) >> 32; }

// One record for each run of sectors in which `block` differs from `previous`.
RecordList find_changed_runs(uint64_t offset, ByteSpan block, ByteSpan previous) {
  RecordList records;
  uint64_t unchanged_count = 0;
  for (uint64_t begin = 0; begin < block.size(); begin += kSectorBytes) {
    if (std::memcmp(&block[begin], &previous[begin], kSectorBytes) == 0) {
      ++unchanged_count;
    } else if (!records.empty() && records.back().data.end() == block.subspan(begin).begin()) {
      records.back().data = {records.back().data.data(), records.back().data.size() + kSectorBytes};
    } else {
      records.push_back({offset + begin, block.subspan(begin, kSectorBytes)});
    }
  }
  omitted_sector_counter.add(unchanged_count);
  return records;
}

}  // namespace

Result<std::unique_ptr<ImageStore>> ImageStore::create(File& image, File* log,
                                                       ImageStoreOptions options) {
  TRY(image.sync());  // A commit covers only the writes of this process.
  std::unique_ptr<LogWriter> writer;
  if (options.mode == DurabilityMode::kIntentLog) {
    // Where replies are held, only the slowest commits show in them.
    const bool pads_first_lap = options.min_commit_interval == Duration::zero();
    writer = TRY(LogWriter::create(*log, image, pads_first_lap));
  }
  return std::unique_ptr<ImageStore>(new ImageStore(image, std::move(writer), options));
}

ImageStore::ImageStore(File& image, std::unique_ptr<LogWriter> log, ImageStoreOptions options)
    : image_(image),
      mode_(options.mode),
      is_read_only_(options.is_read_only),
      log_(std::move(log)),
      committer_([this] { return commit(); }, options.min_commit_interval) {
  if (log_) {
    checkpointer_.emplace(image_, *log_, sync_guard_, [this] { wait_for_writes(); });
  }
}

Status ImageStore::check_writable(uint64_t offset, uint64_t length) const {
  if (is_read_only_) {
    return make_error(EROFS, image_.get_path().string() + " is not a tandemfs volume");
  }
  if (offset < kReservedAreaEnd && offset + length > kReservedAreaBegin) {
    return make_error(EPERM, "the range overlaps the block server's reserved area");
  }
  return {};
}

uint64_t& ImageStore::Stripe::get_recent_block_entry(uint64_t offset) {
  const uint64_t index = hash_extent(offset) / kStripeCount + offset / kBlockBytes;
  return recent_blocks[index % kRecentBlocksPerStripe];
}

ImageStore::Stripe& ImageStore::get_stripe(uint64_t offset) {
  return stripes_[hash_extent(offset) % kStripeCount];
}

template <typename Visitor>
Result<uint64_t> ImageStore::visit_extents(uint64_t offset, uint64_t length, const Visitor& visit) {
  uint64_t done = 0;
  while (done < length) {
    const uint64_t part_offset = offset + done;
    const uint64_t part_bytes = std::min(length - done, kExtentBytes - part_offset % kExtentBytes);
    Stripe& stripe = get_stripe(part_offset);
    const std::lock_guard lock(stripe.mutex);
    if (!TRY(Result<bool>(visit(stripe, part_offset, part_bytes)))) {
      break;
    }
    done += part_bytes;
  }
  TRY(sync_guard_.get_status());
  return done;
}

bool ImageStore::read_if_cached(uint64_t offset, std::span<uint8_t> output) {
  return output.size() ==
         visit_extents(offset, output.size(),
                       [&](Stripe&, uint64_t part_offset, uint64_t part_bytes) {
                         return image_.read_if_cached(
                             part_offset, output.subspan(part_offset - offset, part_bytes));
                       });
}

Status ImageStore::read(uint64_t offset, std::span<uint8_t> output) {
  // The first read fills the page cache, so that no stripe is locked while the disk works.
  TRY(image_.read(offset, output));
  TRY(visit_extents(offset, output.size(), [&](Stripe&, uint64_t part_offset, uint64_t part_bytes) {
    return image_.read(part_offset, output.subspan(part_offset - offset, part_bytes)).map([] {
      return true;
    });
  }));
  return {};
}

Result<size_t> ImageStore::write_some(uint64_t offset, ByteSpan data) {
  return visit_extents(
      offset, data.size(), [&](Stripe& stripe, uint64_t part_offset, uint64_t part_bytes) {
        const ByteSpan part = data.subspan(part_offset - offset, part_bytes);
        return log_ ? write_logged(stripe, part_offset, part)
                    : image_.write(part_offset, part, Durability::kVolatile).map([] {
                        return true;
                      });
      });
}

Result<bool> ImageStore::write_logged(Stripe& stripe, uint64_t offset, ByteSpan data) {
  // A directory page is rewritten whole for each change, though most of its sectors stay equal.
  const bool is_whole_block = offset % kBlockBytes == 0 && data.size() == kBlockBytes;
  uint64_t& recent_block = stripe.get_recent_block_entry(offset);
  RecordList records{{offset, data}};
  if (std::array<uint8_t, kBlockBytes> previous; is_whole_block &&
                                                 recent_block == offset + kBlockBytes &&
                                                 image_.read_if_cached(offset, previous)) {
    records = find_changed_runs(offset, data, previous);
  }
  const std::optional<uint64_t> group_bytes = log_->try_append({records.data(), records.size()});
  if (!group_bytes) {
    full_buffer_counter.add();
    return false;
  }
  const Status status = image_.write(offset, data, Durability::kVolatile);
  checkpointer_->mark_dirty(offset, data.size());
  if (!status) {
    stripe.recent_blocks = {};  // The image may now differ from the log.
    return tl::unexpected(status.error());
  }
  if (is_whole_block) {
    recent_block = offset + kBlockBytes;
  }
  if (*group_bytes >= kEagerCommitBytes) {
    committer_.request_commit();
  }
  return true;
}

// A discarded range has unspecified content, so a discard is not logged.
Status ImageStore::discard(uint64_t offset, uint64_t length) {
  TRY(check_writable(offset, length));
  const uint64_t begin = round_up(offset, kBlockBytes);
  const uint64_t end = std::max(begin, round_down(offset + length, kBlockBytes));
  TRY(visit_extents(begin, end - begin, [&](Stripe& stripe, uint64_t part_offset, uint64_t bytes) {
    stripe.recent_blocks = {};
    return image_.discard(part_offset, bytes).map([] { return true; });
  }));
  return {};
}

// A sync reports an earlier write-back error only once, so it must be seen by the guard.
Status ImageStore::extend(uint64_t size) {
  TRY(check_writable(size, 0));
  TRY(image_.allocate_size(size));
  TRY(sync());
  return image_.update_size();
}

Status ImageStore::sync_range(uint64_t offset, uint64_t length) {
  return sync_guard_.run_sync([&] { return image_.sync_range(offset, length); });
}

Result<LogWriter::Record> ImageStore::write_streamed(uint64_t offset, ByteSpan data) {
  streamed_byte_counter.add(data.size());
  Status status =
      visit_extents(offset, data.size(), [&](Stripe&, uint64_t part_offset, uint64_t part_bytes) {
        return image_
            .write(part_offset, data.subspan(part_offset - offset, part_bytes),
                   Durability::kVolatile)
            .map([] { return true; });
      }).map([](uint64_t) {});
  if (!status) {
    std::ignore = visit_extents(offset, data.size(), [](Stripe& stripe, uint64_t, uint64_t) {
      stripe.recent_blocks = {};  // The image may now differ from the log.
      return true;
    });
    return tl::unexpected(status.error());
  }
  LogWriter::Record sync_record;
  TRY(sync_guard_.run_sync([&]() -> Status {
    TRY(image_.sync_range(offset, data.size()));
    sync_record = TRY(log_->sync_image());
    return {};
  }));
  image_.drop_cached_pages(offset, data.size());
  return sync_record;
}

bool ImageStore::try_revoke_records(uint64_t offset, uint64_t length,
                                    const LogWriter::Record& sync_record) {
  const LogWriter::Record revocation{.image_offset = offset,
                                     .flagged_length = length | kRevocationFlag};
  return log_->try_append(std::array{sync_record, revocation}).has_value();
}

// The commit keeps a replay after a crash at this point from undoing the last plain writes.
Status ImageStore::close() {
  TRY(committer_.run_commit());
  checkpointer_.reset();
  return log_ ? sync_guard_.run_sync([this] { return log_->detach_image(); }) : Status();
}

Status ImageStore::sync() {
  return sync_guard_.run_sync([this] { return image_.sync(); });
}

Status ImageStore::commit() {
  if (!log_) {
    return sync();
  }
  TRY(sync_guard_.get_status());
  if (const Status status = log_->commit(); !status) {
    sync_guard_.fail(status.error());
  }
  return sync_guard_.get_status();
}

void ImageStore::wait_for_writes() {
  for (Stripe& stripe : stripes_) {
    const std::lock_guard lock(stripe.mutex);
  }
}

}  // namespace tandemfs
