#include "fs/allocation/regions.h"

#include <bitset>

#include "fs/allocation/context.h"
#include "fs/allocation/locked_region.h"
#include "fs/allocation/region_table.h"
#include "fs/transaction/executor.h"

namespace tandemfs {
namespace {

// Keeps a transaction's chunk headers well within the smallest journal.
constexpr size_t kMaxChunksPerTransaction = 8;

// A lower bound of the free units of `kind` that leave the chunk no more mixed than it is.
uint64_t count_preferred_units(ChunkSummary summary, ChunkKind kind, uint64_t chunk_bytes) {
  const uint64_t block_count = summary.kind == kind ? summary.free_block_count : 0;
  if (kind != ChunkKind::kInodes) {
    return block_count;
  }
  return block_count * kInodesPerBlock +
         get_min_spare_inode_count(summary.spare_inode_level, chunk_bytes);
}

// Returns the index in `page` of the chunk to allocate from.
std::optional<size_t> choose_chunk(const Superblock& superblock, const RegionPage& page,
                                   ChunkKind kind, ChunkChoice choice) {
  std::optional<size_t> emptiest;
  std::optional<size_t> first_free;
  uint64_t most_free_units = 0;
  for (size_t index = 0; index < page.items.size(); ++index) {
    const ChunkSummary summary = page.items[index];
    if (summary.kind == ChunkKind::kFree) {
      first_free = first_free.value_or(index);
    } else if (const uint64_t count = count_preferred_units(summary, kind, superblock.chunk_bytes);
               count > most_free_units) {
      emptiest = index;
      most_free_units = count;
    }
  }
  if (most_free_units * 8 >= get_units_per_chunk(kind, superblock.chunk_bytes)) {
    return emptiest;
  }
  if (first_free || choice == ChunkChoice::kContiguous) {
    return first_free;
  }
  if (emptiest) {
    return emptiest;
  }
  const auto other = std::ranges::max_element(
      page.items, {}, [](ChunkSummary summary) { return summary.free_block_count; });
  return other->free_block_count > 0 ? std::optional<size_t>(other - page.items.begin())
                                     : std::nullopt;
}

std::optional<size_t> choose_intact_chunk(const Superblock& superblock, RegionPage page,
                                          ChunkKind kind, std::span<const size_t> corrupt_indexes) {
  for (const size_t index : corrupt_indexes) {
    page.items[index] = {.kind = ChunkKind::kData};  // It counts as full.
  }
  return choose_chunk(superblock, page, kind, ChunkChoice::kAny);
}

enum class ReservationResult : uint8_t { kNoChunk, kConverted, kReserved };

Result<ReservationResult> reserve_or_convert(Transaction& transaction, LockedRegion& region,
                                             ChunkChoice choice, ChunkKind kind,
                                             uint64_t unit_count) {
  const auto& session = transaction.get_session<AllocationContext>();
  auto index = choose_chunk(session.superblock, region.get_page(), kind, choice);
  if (!index) {
    return ReservationResult::kNoChunk;
  }
  const std::vector<Run>& runs = transaction.slot_allocator_changes.reserved;
  const size_t run_count = session.slot_allocator->get_run_capacity(kind);
  // A chunk of an aged volume yields little, and each transaction costs a commit.
  std::bitset<kChunksPerRegion> is_visited;
  std::vector<size_t> corrupt_indexes;
  while (is_visited.count() < kMaxChunksPerTransaction && unit_count > 0 &&
         runs.size() < run_count) {
    Result<ChunkMap> prepared = region.prepare_chunk(*index, kind);
    if (!prepared && is_corruption(prepared.error())) {
      if (!runs.empty()) {
        break;
      }
      corrupt_indexes.push_back(*index);
      index = choose_intact_chunk(session.superblock, region.get_page(), kind, corrupt_indexes);
      if (index && corrupt_indexes.size() < kMaxChunksPerTransaction) {
        continue;
      }
    }
    ChunkMap map = TRY(std::move(prepared));
    is_visited.set(*index);
    unit_count -= region.reserve_units(*index, map, kind, unit_count, run_count);
    if (runs.empty()) {
      TRY(region.convert_blocks(*index, map, kind, unit_count));
      region.prepare_new_units();
      return ReservationResult::kConverted;
    }
    index = choose_chunk(session.superblock, region.get_page(), kind, choice);
    if (!index || is_visited[*index] || region.get_page().items[*index].kind == ChunkKind::kFree) {
      break;
    }
  }
  region.prepare_new_units();
  return ReservationResult::kReserved;
}

// `chunks` holds the runs of each of a few chunks of one region.
Task<> return_region_runs(AllocationContext& session, SlotAllocator& slot_allocator,
                          uint64_t region_index, std::vector<std::span<const Run>> chunks,
                          Status& first_failure) {
  const auto body = [&](Transaction& transaction) -> Status {
    LockedRegion region(transaction, region_index);
    TRY(region.acquire_lock());
    for (const auto runs : chunks) {
      TRY(region.return_runs(runs));
    }
    return {};
  };
  const Status status = co_await run_transaction(session, body, &slot_allocator);
  if (first_failure && !status) {
    first_failure = status;
  }
}

}  // namespace

Task<Result<std::optional<RegionCandidate>>> find_region(
    AllocationContext& session, uint64_t first_region, ChunkKind kind, ChunkChoice expected_choice,
    size_t skip_count, const std::set<uint64_t>& excluded_regions) {
  std::vector<RegionCandidate> contiguous;
  std::vector<RegionCandidate> fragmented;
  uint64_t visited_count = 0;
  uint64_t visit_limit = UINT64_MAX;
  const auto visit = [&](uint64_t region, const DecodedRegion& decoded) {
    if (excluded_regions.contains(region)) {
      return true;
    }
    const RegionPage& page = decoded.page;
    if (choose_chunk(session.superblock, page, kind, ChunkChoice::kContiguous)) {
      contiguous.push_back({region, ChunkChoice::kContiguous});
      visit_limit = std::min(visit_limit, visited_count + kRegionsPerRead);
    } else if (fragmented.size() <= skip_count &&
               (decoded.may_omit_free_blocks() ||
                choose_chunk(session.superblock, page, kind, ChunkChoice::kAny))) {
      fragmented.push_back({region, ChunkChoice::kAny});
      if (expected_choice == ChunkChoice::kAny) {
        visit_limit = std::min(visit_limit, kRegionsPerRead);
      }
    }
    return ++visited_count < visit_limit && contiguous.size() <= skip_count;
  };
  CO_TRY(co_await scan_region_table(session, first_region, visit));
  const std::vector<RegionCandidate>& candidates = contiguous.empty() ? fragmented : contiguous;
  co_return candidates.empty() ? std::nullopt
                               : std::optional(candidates[skip_count % candidates.size()]);
}

Task<Result<bool>> reserve_units(AllocationContext& session, RegionCandidate candidate,
                                 ChunkKind kind, uint64_t unit_count) {
  if (count_region_chunks(session.node.allocatable_chunk_count, candidate.region) == 0) {
    co_return false;
  }
  // The lock stays held after a conversion, or two nodes could convert the last free blocks back
  // and forth.
  LockGuard guard;
  const auto body = [&](Transaction& transaction) -> Result<ReservationResult> {
    LockedRegion region(transaction, candidate.region);
    const ResourceId resource = region.get_resource();
    if (guard) {
      transaction.adopt_guard(resource, std::exchange(guard, {}));
    }
    TRY(region.acquire_lock());
    transaction.run_after_commit([&, resource] { guard = transaction.take_guard(resource); });
    return reserve_or_convert(transaction, region, candidate.choice, kind, unit_count);
  };
  for (;;) {
    const ReservationResult result = CO_TRY(co_await run_transaction(session, body));
    if (result != ReservationResult::kConverted) {
      co_return result == ReservationResult::kReserved;
    }
  }
}

Task<Status> upgrade_region(AllocationContext& session, uint64_t region_index) {
  const auto body = [&](Transaction& transaction) -> Result<ResourceId> {
    LockedRegion region(transaction, region_index);
    TRY(region.acquire_lock());
    return region.get_resource();
  };
  const ResourceId resource = CO_TRY(co_await run_transaction(session, body));
  co_await session.journal->write_home(resource);
  co_return {};
}

Task<Status> return_runs(AllocationContext& session, SlotAllocator& slot_allocator,
                         std::span<const Run> runs) {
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
    scope.spawn(return_region_runs(session, slot_allocator, region, std::move(chunks), status));
  }
  co_await scope.join();
  co_return status;
}

Task<Status> discard_free_units(AllocationContext& session, uint64_t chunk, ChunkSummary expected) {
  const auto body = [&](Transaction& transaction) -> Status {
    LockedRegion region(transaction, chunk / kChunksPerRegion);
    TRY(region.acquire_lock());
    return region.discard_free_units(chunk % kChunksPerRegion, expected);
  };
  co_return co_await run_transaction(session, body);
}

}  // namespace tandemfs
