#include "fs/regions.h"

#include "base/counter.h"
#include "fs/block_io.h"
#include "fs/region_table.h"
#include "fs/transaction.h"
#include "journal/batch_io.h"

namespace tandemfs {
namespace {

Counter chunk_format_count("fs.chunks_formatted");
Counter chunk_release_count("fs.chunks_emptied");
Counter region_transaction_count("fs.region_transactions");
Counter discarded_byte_count("fs.discarded_bytes");

// Keeps a transaction's chunk headers well within the smallest journal.
constexpr size_t kMaxChunksPerTransaction = 8;
// A free run of a data chunk is worth a discard from this fraction of the chunk on.
constexpr uint64_t kChunkBytesPerDiscardedByte = 16;

bool is_allocated(const ChunkHeaderPage& header, uint64_t unit) {
  return (header.items[unit / kBitmapWordBits] >> (unit % kBitmapWordBits) & 1) != 0;
}

void flip_bit(ChunkHeaderPage& header, uint64_t unit) {
  header.items[unit / kBitmapWordBits] ^= uint64_t{1} << (unit % kBitmapWordBits);
}

// Returns the parts of a chunk that may be discarded and are worth it, by offset in the chunk.
std::vector<DiskRange> find_discardable_ranges(const ChunkHeaderPage& header,
                                               uint64_t chunk_bytes) {
  if (header.kind == ChunkKind::kFree) {
    return {{kBlockBytes, chunk_bytes - kBlockBytes}};
  }
  std::vector<DiskRange> ranges;
  const uint64_t unit_count =
      header.kind == ChunkKind::kData ? get_units_per_chunk(header.kind, chunk_bytes) : 0;
  for (uint64_t first_unit = 0, unit = 0; unit <= unit_count; ++unit) {
    if (unit == unit_count || is_allocated(header, unit)) {
      const uint64_t length = (unit - first_unit) * kBlockBytes;
      if (length * kChunkBytesPerDiscardedByte >= chunk_bytes) {
        ranges.push_back({(first_unit + 1) * kBlockBytes, length});
      }
      first_unit = unit + 1;
    }
  }
  return ranges;
}

// Returns the index in `page` of the chunk to allocate from.
std::optional<size_t> choose_chunk(const Superblock& superblock, const RegionPage& page,
                                   ChunkKind kind, ChunkChoice choice) {
  std::optional<size_t> emptiest;
  std::optional<size_t> first_free;
  uint64_t most_free_units = 0;
  for (size_t index = 0; index < page.items.size(); ++index) {
    const ChunkSummary summary = page.items[index];
    if (summary.kind == ChunkKind::kFree && !first_free) {
      first_free = index;
    } else if (summary.kind == kind && summary.free_unit_count > most_free_units) {
      emptiest = index;
      most_free_units = summary.free_unit_count;
    }
  }
  if (most_free_units * 8 >= get_units_per_chunk(kind, superblock.chunk_bytes)) {
    return emptiest;
  }
  return first_free || choice == ChunkChoice::kContiguous ? first_free : emptiest;
}

// One region, locked by a transaction.
class LockedRegion {
 public:
  LockedRegion(Transaction& transaction, uint64_t region)
      : transaction_(transaction),
        superblock_(transaction.get_session().superblock),
        first_chunk_(region * kChunksPerRegion),
        address_(superblock_.get_region_address(region)),
        resource_(make_resource(ResourceClass::kRegion, address_)) {}

  Task<Status> lock() {
    region_transaction_count.add();
    CO_TRY(co_await transaction_.lock(resource_, LockMode::kExclusive));
    transaction_.get_guard(resource_).return_when_idle();
    page_ = CO_TRY(co_await transaction_.read_page<RegionPage>(resource_, address_));
    const uint64_t region = first_chunk_ / kChunksPerRegion;
    // The volume may have grown since the page was written, and this node may not know of it yet.
    const uint64_t min_count =
        count_region_chunks(transaction_.get_session().node.allocatable_chunk_count, region);
    if ((superblock_.required_features & kFeatureGrown) != 0 && page_.items.size() < min_count) {
      page_.items.resize(min_count);
    }
    if (page_.items.size() < min_count ||
        page_.items.size() > count_region_chunks(superblock_.chunk_count, region)) {
      co_return report_corrupt_page(address_);
    }
    co_return {};
  }

  ResourceId get_resource() const { return resource_; }
  const RegionPage& get_page() const { return page_; }

  // Gives a free chunk its kind.
  void format_chunk(size_t index, ChunkKind kind) {
    chunk_format_count.add();
    const uint64_t unit_count = get_units_per_chunk(kind, superblock_.chunk_bytes);
    const ChunkHeaderPage header{
        {transaction_.get_session().highest_version, kind},
        std::vector<uint64_t>(divide_rounding_up(unit_count, kBitmapWordBits))};
    write_chunk(index, header, unit_count);
  }

  // Returns how many units it reserved. Requires that the transaction has fewer than `run_count`.
  Task<Result<uint64_t>> reserve_units(size_t index, ChunkKind kind, uint64_t unit_count,
                                       size_t run_count) {
    ChunkHeaderPage header = CO_TRY(co_await read_chunk_header(index, kind));
    std::vector<Run>& runs = transaction_.ledger_changes.reserved;
    const uint64_t chunk_unit_count = get_units_per_chunk(kind, superblock_.chunk_bytes);
    uint64_t reserved_count = 0;
    for (uint64_t unit = 0; unit < chunk_unit_count && reserved_count < unit_count; ++unit) {
      if (is_allocated(header, unit)) {
        continue;
      }
      const uint64_t address = get_chunk_address(index) + kBlockBytes + unit * get_unit_bytes(kind);
      if (!runs.empty() && runs.back().get_end() == address) {
        ++runs.back().unit_count;
      } else if (runs.size() < run_count) {
        runs.push_back({address, 1, kind});
      } else {
        break;
      }
      flip_bit(header, unit);
      ++reserved_count;
    }
    if (reserved_count == 0 || reserved_count > page_.items[index].free_unit_count) {
      co_return report_corrupt_page(get_chunk_address(index));
    }
    write_chunk(index, header, page_.items[index].free_unit_count - reserved_count);
    transaction_.get_session().discards.remove_chunk(first_chunk_ + index);
    co_return reserved_count;
  }

  // `runs` lie in one chunk.
  Task<Status> return_runs(std::span<const Run> runs) {
    const size_t index = superblock_.get_chunk_index(runs.front().address) - first_chunk_;
    const ChunkKind kind = runs.front().kind;
    ChunkHeaderPage header = CO_TRY(co_await read_chunk_header(index, kind));
    uint64_t free_count = page_.items[index].free_unit_count;
    for (const Run& run : runs) {
      const uint64_t first_unit =
          (run.address - get_chunk_address(index) - kBlockBytes) / get_unit_bytes(kind);
      for (uint64_t unit = first_unit; unit < first_unit + run.unit_count; ++unit) {
        if (run.kind != kind || !is_allocated(header, unit)) {
          co_return report_corrupt_page(get_chunk_address(index));
        }
        flip_bit(header, unit);
      }
      free_count += run.unit_count;
      transaction_.ledger_changes.returned.push_back(run);
    }
    if (free_count == get_units_per_chunk(kind, superblock_.chunk_bytes)) {
      chunk_release_count.add();
      header = {};
      free_count = 0;
    }
    write_chunk(index, header, free_count);
    if (!find_discardable_ranges(header, superblock_.chunk_bytes).empty()) {
      transaction_.get_session().discards.add_chunk(first_chunk_ + index, page_.items[index]);
    }
    co_return {};
  }

  Task<Status> discard_free_units(size_t index, ChunkSummary expected) {
    const ChunkSummary summary = page_.items[index];
    if (summary.kind != expected.kind || summary.free_unit_count != expected.free_unit_count) {
      co_return {};
    }
    ChunkHeaderPage header;
    if (summary.kind != ChunkKind::kFree) {
      header = CO_TRY(co_await read_chunk_header(index, summary.kind));
    }
    // Replay must find the header of an emptied chunk on the disk before its pages are invalid.
    Session& session = transaction_.get_session();
    co_await session.journal->write_home(resource_);
    for (const DiskRange range : find_discardable_ranges(header, superblock_.chunk_bytes)) {
      CO_TRY(
          co_await session.device->discard(get_chunk_address(index) + range.address, range.length));
      discarded_byte_count.add(range.length);
    }
    co_return {};
  }

 private:
  uint64_t get_chunk_address(size_t index) const {
    return superblock_.get_chunk_address(first_chunk_ + index);
  }

  Task<Result<ChunkHeaderPage>> read_chunk_header(size_t index, ChunkKind kind) {
    auto header = CO_TRY(
        co_await transaction_.read_page<ChunkHeaderPage>(resource_, get_chunk_address(index)));
    const uint64_t unit_count = get_units_per_chunk(kind, superblock_.chunk_bytes);
    if (header.kind != kind || index >= page_.items.size() || page_.items[index].kind != kind ||
        header.items.size() != divide_rounding_up(unit_count, kBitmapWordBits)) {
      co_return report_corrupt_page(get_chunk_address(index));
    }
    co_return header;
  }

  void write_chunk(size_t index, const ChunkHeaderPage& header, uint64_t free_unit_count) {
    page_.items[index] = {header.kind, static_cast<uint16_t>(free_unit_count)};
    transaction_.write_image(resource_, get_chunk_address(index), header.encode());
    transaction_.write_image(resource_, address_, page_.encode());
  }

  Transaction& transaction_;
  const Superblock& superblock_;
  uint64_t first_chunk_;
  uint64_t address_;
  ResourceId resource_;
  RegionPage page_;
};

// `chunks` holds the runs of each of a few chunks of one region.
Task<> return_region_runs(Session& session, Ledger& ledger, uint64_t region_index,
                          std::vector<std::span<const Run>> chunks, Status& first_failure) {
  const auto body = [&](Transaction& transaction) -> Task<Status> {
    LockedRegion region(transaction, region_index);
    CO_TRY(co_await region.lock());
    for (const auto runs : chunks) {
      CO_TRY(co_await region.return_runs(runs));
    }
    co_return {};
  };
  const Status status = co_await run_transaction(session, body, &ledger);
  if (first_failure && !status) {
    first_failure = status;
  }
}

}  // namespace

Task<Result<std::optional<RegionCandidate>>> find_region(Session& session, uint64_t first_region,
                                                         ChunkKind kind,
                                                         ChunkChoice expected_choice) {
  std::optional<RegionCandidate> candidate;
  uint64_t visited_count = 0;
  const auto visit = [&](uint64_t region, const RegionPage& page) {
    if (choose_chunk(session.superblock, page, kind, ChunkChoice::kContiguous)) {
      candidate = {region, ChunkChoice::kContiguous};
      return false;
    }
    if (!candidate && choose_chunk(session.superblock, page, kind, ChunkChoice::kAny)) {
      candidate = {region, ChunkChoice::kAny};
    }
    return ++visited_count < kRegionsPerRead || !candidate || expected_choice != ChunkChoice::kAny;
  };
  CO_TRY(co_await scan_region_table(session, first_region, visit));
  co_return candidate;
}

Task<Result<bool>> reserve_units(Session& session, RegionCandidate candidate, ChunkKind kind,
                                 uint64_t unit_count) {
  if (count_region_chunks(session.node.allocatable_chunk_count, candidate.region) == 0) {
    co_return false;
  }
  const auto body = [&](Transaction& transaction) -> Task<Result<bool>> {
    LockedRegion region(transaction, candidate.region);
    CO_TRY(co_await region.lock());
    auto index = choose_chunk(session.superblock, region.get_page(), kind, candidate.choice);
    if (!index) {
      co_return false;
    }
    const bool is_free = region.get_page().items[*index].kind == ChunkKind::kFree;
    if (is_free) {
      // Replay must find the header of an emptied chunk on the disk before file data is there.
      co_await session.journal->write_home(region.get_resource());
    }
    const size_t run_count = session.ledger->get_run_capacity(kind);
    if (is_free && run_count > 0) {
      region.format_chunk(*index, kind);
    }
    // A chunk of an aged volume yields little, and each transaction costs a commit.
    uint64_t missing_count = unit_count;
    for (size_t chunk_count = 0; chunk_count < kMaxChunksPerTransaction && missing_count > 0 &&
                                 index && region.get_page().items[*index].kind == kind &&
                                 transaction.ledger_changes.reserved.size() < run_count;
         ++chunk_count) {
      const uint64_t reserved_count =
          CO_TRY(co_await region.reserve_units(*index, kind, missing_count, run_count));
      missing_count -= reserved_count;
      index = choose_chunk(session.superblock, region.get_page(), kind, candidate.choice);
    }
    co_return true;
  };
  co_return co_await run_transaction(session, body);
}

Task<Status> return_runs(Session& session, Ledger& ledger, std::span<const Run> runs) {
  const Superblock& superblock = session.superblock;
  Status status;
  TaskScope scope;
  while (!runs.empty()) {
    const uint64_t region = superblock.get_chunk_index(runs.front().address) / kChunksPerRegion;
    std::vector<std::span<const Run>> chunks;
    while (!runs.empty() && chunks.size() < kMaxChunksPerTransaction) {
      const uint64_t chunk = superblock.get_chunk_index(runs.front().address);
      if (chunk / kChunksPerRegion != region) {
        break;
      }
      const auto end = std::ranges::find_if(
          runs, [&](const Run& run) { return superblock.get_chunk_index(run.address) != chunk; });
      chunks.emplace_back(runs.begin(), end);
      runs = {end, runs.end()};
    }
    scope.spawn(return_region_runs(session, ledger, region, std::move(chunks), status));
  }
  co_await scope.join();
  co_return status;
}

Task<Status> discard_free_units(Session& session, uint64_t chunk, ChunkSummary expected) {
  const auto body = [&](Transaction& transaction) -> Task<Status> {
    LockedRegion region(transaction, chunk / kChunksPerRegion);
    CO_TRY(co_await region.lock());
    co_return co_await region.discard_free_units(chunk % kChunksPerRegion, expected);
  };
  co_return co_await run_transaction(session, body);
}

}  // namespace tandemfs
