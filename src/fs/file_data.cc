#include "fs/file_data.h"

#include <algorithm>

#include "base/counter.h"
#include "fs/backing_space.h"
#include "fs/data_change.h"
#include "fs/extent_tree.h"
#include "fs/features.h"

namespace tandemfs {
namespace {

Counter epoch_flush_count("fs.data_epoch_flushes");
Counter deferred_truncation_count("fs.deferred_truncations");

// Up to this size, new data is durable in one flush time, at the cost of being written twice.
constexpr uint64_t kMaxJournaledHoleBytes = 64 * kKibibyte + kBlockBytes;

// What must be durable before the transaction of a staged write commits.
struct StagedWrite {
  uint64_t byte_count = 0;
  BlockAddresses addresses;
  ByteSpan blocks;  // The caller's data, or padded_data.
  Bytes padded_data;
  // Of the blocks that the write replaces. nullopt if one of them has not been read.
  std::optional<uint64_t> replaced_checksum;
};

void reset_checksum_if_empty(Inode& inode) {
  if (inode.size == 0) {
    inode.data_checksum = 0;
    inode.data_checksum_version = inode.data_change_count + 1;
  }
}

// `addresses` starts at `first_block`, and includes the blocks of `extent`.
void set_addresses(BlockAddresses& addresses, uint64_t first_block, const Extent& extent) {
  for (uint64_t index = 0; index < extent.block_count; ++index) {
    addresses[extent.file_block - first_block + index] = extent.address + index * kBlockBytes;
  }
}

// Unwritten blocks count as holes, unless `unwritten_extents` is given, which then receives them.
Task<Result<BlockAddresses>> map_blocks(Transaction& transaction, const Inode& inode,
                                        uint64_t first_block, uint64_t end_block,
                                        std::vector<Extent>* unwritten_extents = nullptr) {
  const auto extents = CO_TRY(co_await find_extents(transaction, inode, first_block, end_block));
  BlockAddresses addresses(end_block - first_block);
  for (const Extent& extent : extents) {
    if (extent.is_unwritten()) {
      if (unwritten_extents == nullptr) {
        continue;
      }
      unwritten_extents->push_back(extent);
    }
    set_addresses(addresses, first_block, clip_extent(extent, first_block, end_block));
  }
  co_return addresses;
}

Task<> journal_block(Transaction& transaction, Inode& inode, uint64_t address, ByteSpan block) {
  Session& session = transaction.get_session();
  if (inode.data_journal_id != session.journal->get_id()) {
    co_await end_data_epoch(session, inode);
    inode.data_epoch = generate_random() | 1;
    inode.data_journal_id = session.journal->get_id();
  }
  transaction.write_data({inode.get_resource(), inode.get_address(), inode.data_epoch, address,
                          share_bytes({block.begin(), block.end()})});
}

// Frees the next batch of blocks beyond the size. Returns whether none is left.
Task<Result<bool>> free_blocks_beyond_size(Transaction& transaction, Inode& inode) {
  const bool is_done = CO_TRY(
      co_await free_extents(transaction, inode, divide_rounding_up(inode.size, kBlockBytes)));
  inode.set_flag(kInodeFlagTruncating, !is_done);
  co_return is_done;
}

Task<Status> finish_truncation(Session& session, InodeId id) {
  const auto body = [id](Transaction& transaction) { return continue_truncation(transaction, id); };
  for (bool is_done = false; !is_done;) {
    is_done = CO_TRY(co_await run_transaction(session, body));
  }
  co_return {};
}

// Maps the holes among `addresses` and returns their new addresses, with 0 for the other blocks.
// Shortens `addresses` if space is short.
Task<Result<BlockAddresses>> allocate_holes(Transaction& transaction, Inode& inode,
                                            uint64_t first_block, BlockAddresses& addresses,
                                            uint32_t extent_flags) {
  uint64_t unit_count =
      CO_TRY(transaction.claim_units(ChunkKind::kData, std::ranges::count(addresses, 0)));
  BlockAddresses new_addresses(addresses.size());
  for (size_t index = 0; index < addresses.size();) {
    size_t hole_count = 0;
    while (index + hole_count < addresses.size() && addresses[index + hole_count] == 0) {
      ++hole_count;
    }
    if (hole_count == 0) {
      ++index;
    } else if (unit_count == 0) {
      addresses.resize(index);
      new_addresses.resize(index);
    } else {
      const Run run = transaction.allocate_run(ChunkKind::kData, std::min(hole_count, unit_count));
      CO_TRY(co_await insert_extent(
          transaction, inode, {first_block + index, run.address, run.unit_count, extent_flags}));
      unit_count -= run.unit_count;
      for (uint64_t address = run.address; address < run.get_end(); address += kBlockBytes) {
        new_addresses[index++] = address;
      }
    }
  }
  co_return new_addresses;
}

// Completes the first and last block of a write with their content at `old_addresses`.
Task<Result<StagedWrite>> pad_to_blocks(Session& session, const Inode& inode,
                                        const BlockAddresses& old_addresses, uint64_t offset,
                                        ByteSpan data) {
  const uint64_t head_bytes = offset % kBlockBytes;
  StagedWrite write{.byte_count = data.size(), .blocks = data};
  BlockAddresses partial_blocks(old_addresses.size());
  uint64_t checksum = 0;
  if (data.size() != old_addresses.size() * kBlockBytes) {
    if (head_bytes != 0) {
      partial_blocks.front() = old_addresses.front();
    }
    if ((head_bytes + data.size()) % kBlockBytes != 0) {
      partial_blocks.back() = old_addresses.back();
    }
    write.padded_data =
        CO_TRY(co_await read_file_blocks(session, inode.get_resource(), partial_blocks));
    for (size_t index = 0; index < partial_blocks.size(); ++index) {
      if (partial_blocks[index] != 0) {
        checksum ^= compute_data_checksum(
            offset / kBlockBytes + index,
            ByteSpan(write.padded_data).subspan(index * kBlockBytes, kBlockBytes));
      }
    }
    std::ranges::copy(data, &write.padded_data[head_bytes]);
    write.blocks = write.padded_data;
  }
  if (partial_blocks == old_addresses) {
    write.replaced_checksum = checksum;
  }
  co_return write;
}

// The part of write_file_data that changes the extents, the size and the journal.
Task<Result<StagedWrite>> stage_file_data(Transaction& transaction, Inode& inode, uint64_t offset,
                                          ByteSpan data, bool is_atomic) {
  Session& session = transaction.get_session();
  const uint64_t first_block = offset / kBlockBytes;
  const uint64_t head_bytes = offset % kBlockBytes;
  std::vector<Extent> unwritten_extents;
  BlockAddresses old_addresses = CO_TRY(co_await map_blocks(
      transaction, inode, first_block, divide_rounding_up(offset + data.size(), kBlockBytes),
      &unwritten_extents));
  BlockAddresses new_addresses =
      CO_TRY(co_await allocate_holes(transaction, inode, first_block, old_addresses, 0));
  const size_t block_count = old_addresses.size();
  if (is_atomic && block_count * kBlockBytes - head_bytes < data.size()) {
    co_return make_error(ENOSPC);
  }
  // From here on, unwritten blocks are new blocks too.
  for (const Extent& extent : unwritten_extents) {
    if (const Extent part = clip_extent(extent, first_block, first_block + block_count);
        part.block_count > 0) {
      CO_TRY(co_await mark_extent_written(transaction, inode, part));
      set_addresses(new_addresses, first_block, part);
      std::fill_n(&old_addresses[part.file_block - first_block], part.block_count, 0);
    }
  }
  CO_TRY(co_await allocate_backing_for_data(session, new_addresses, unwritten_extents.empty()));
  data = data.first(std::min(data.size(), block_count * kBlockBytes - head_bytes));

  StagedWrite write = CO_TRY(co_await pad_to_blocks(session, inode, old_addresses, offset, data));
  if (write.replaced_checksum) {
    inode.data_checksum ^=
        *write.replaced_checksum ^ compute_data_checksum(first_block, write.blocks);
  } else {
    inode.invalidate_data_checksum();
  }

  const uint64_t hole_bytes = std::ranges::count(old_addresses, 0) * kBlockBytes;
  const uint64_t max_bytes = session.superblock.get_max_write_bytes();
  const bool is_direct =
      hole_bytes > (data.size() > max_bytes ? 0 : std::min(kMaxJournaledHoleBytes, max_bytes / 2));
  for (size_t index = 0; index < block_count; ++index) {
    if (old_addresses[index] != 0 || !is_direct) {
      co_await journal_block(transaction, inode, old_addresses[index] | new_addresses[index],
                             write.blocks.subspan(index * kBlockBytes, kBlockBytes));
    }
  }
  inode.size = std::max(inode.size, offset + data.size());
  if (is_direct) {
    write.addresses = std::move(new_addresses);
  }
  co_return write;
}

// Like stage_file_data, for an atomic write that a small journal may not hold. It then replaces the
// blocks that it would overwrite.
Task<Result<StagedWrite>> stage_oversized_write(Transaction& transaction, Inode& inode,
                                                uint64_t offset, ByteSpan data) {
  Session& session = transaction.get_session();
  const uint64_t first_block = offset / kBlockBytes;
  const uint64_t end_block = divide_rounding_up(offset + data.size(), kBlockBytes);
  const auto addresses = CO_TRY(co_await map_blocks(transaction, inode, first_block, end_block));
  const uint64_t overwritten_count = addresses.size() - std::ranges::count(addresses, 0);
  if (overwritten_count * kBlockBytes <= session.superblock.get_max_write_bytes()) {
    co_return co_await stage_file_data(transaction, inode, offset, data, /*is_atomic=*/true);
  }
  StagedWrite write = CO_TRY(co_await pad_to_blocks(session, inode, addresses, offset, data));
  inode.invalidate_data_checksum();
  const uint64_t reached_block =
      CO_TRY(co_await free_extent_range(transaction, inode, first_block, end_block));
  if (reached_block < end_block) {
    co_return make_error(ENOSPC);  // The range empties too many nodes of the extent tree.
  }
  const uint64_t size = std::max(inode.size, offset + data.size());
  const StagedWrite replacement = CO_TRY(co_await stage_file_data(
      transaction, inode, first_block * kBlockBytes, write.blocks, /*is_atomic=*/true));
  co_await end_data_epoch(session, inode);
  inode.size = size;
  write.addresses = replacement.addresses;
  co_return write;
}

}  // namespace

Task<> end_data_epoch(Session& session, Inode& inode) {
  if (inode.data_epoch != 0 && inode.size > 0) {
    epoch_flush_count.add();
    co_await session.journal->write_home(inode.get_resource());
    co_await flush_array(session);
  }
  inode.data_epoch = 0;
  inode.data_journal_id = 0;
}

Task<Result<bool>> continue_truncation(Transaction& transaction, InodeId id) {
  Result<Inode> loaded = co_await load_inode(transaction, id, LockMode::kExclusive);
  if (loaded ? (loaded->flags & kInodeFlagTruncating) == 0 : loaded.error().code == ESTALE) {
    co_return true;
  }
  Inode inode = CO_TRY(std::move(loaded));
  const bool is_done = CO_TRY(co_await free_blocks_beyond_size(transaction, inode));
  inode.store(transaction);
  co_return is_done;
}

Status require_finished_truncation(Transaction& transaction, const Inode& inode) {
  if ((inode.flags & kInodeFlagTruncating) == 0) {
    return {};
  }
  return transaction.restart_after([&session = transaction.get_session(), id = inode.id] {
    return finish_truncation(session, id);
  });
}

void store_changed_data(Transaction& transaction, Inode& inode) {
  inode.data_checksum_version += inode.has_data_checksum() ? 1 : 0;
  ++inode.data_change_count;
  inode.modification_time_ns = inode.change_time_ns = get_wall_time_ns();
  inode.store(transaction);
}

Task<Status> zero_block_part(Transaction& transaction, Inode& inode, uint64_t offset,
                             uint64_t end_offset) {
  if (offset == end_offset) {
    co_return {};
  }
  const uint64_t block = offset / kBlockBytes;
  const auto addresses = CO_TRY(co_await map_blocks(transaction, inode, block, block + 1));
  if (addresses[0] != 0) {
    Bytes content = CO_TRY(
        co_await read_file_blocks(transaction.get_session(), inode.get_resource(), addresses));
    std::fill_n(&content[offset % kBlockBytes], end_offset - offset, 0);
    co_await journal_block(transaction, inode, addresses[0], content);
  }
  co_return {};
}

Task<Result<uint64_t>> preallocate_blocks(Transaction& transaction, Inode& inode,
                                          uint64_t first_block, uint64_t end_block) {
  std::vector<Extent> unwritten_extents;
  BlockAddresses addresses =
      CO_TRY(co_await map_blocks(transaction, inode, first_block, end_block, &unwritten_extents));
  reset_checksum_if_empty(inode);
  CO_TRY(co_await allocate_holes(transaction, inode, first_block, addresses, kExtentFlagUnwritten));
  co_return addresses.size();
}

Task<Result<BlockAddresses>> map_file_blocks(Transaction& transaction, const Inode& inode,
                                             uint64_t first_block, uint64_t end_block) {
  return map_blocks(transaction, inode, first_block, end_block);
}

Task<Result<Bytes>> read_file_data(Transaction& transaction, const Inode& inode, uint64_t offset,
                                   uint64_t length) {
  if (offset >= inode.size || length == 0) {
    co_return Bytes();
  }
  length = std::min(length, inode.size - offset);
  BlockAddresses addresses = CO_TRY(co_await map_blocks(
      transaction, inode, offset / kBlockBytes, divide_rounding_up(offset + length, kBlockBytes)));
  Bytes content = CO_TRY(co_await read_file_blocks(transaction.get_session(), inode.get_resource(),
                                                   std::move(addresses)));
  content.erase(content.begin(), content.begin() + static_cast<ptrdiff_t>(offset % kBlockBytes));
  content.resize(length);
  co_return content;
}

Task<Result<uint64_t>> write_file_data(Transaction& transaction, Inode& inode, uint64_t offset,
                                       ByteSpan data) {
  if (offset > kMaxFileBytes - data.size()) {
    co_return make_error(EFBIG);
  }
  CO_TRY(require_finished_truncation(transaction, inode));
  const ByteRange range{offset, offset + data.size()};
  CO_TRY(co_await prepare_data_change(transaction, inode, range, std::max(inode.size, range.end)));
  reset_checksum_if_empty(inode);
  auto staging =
      data.size() > transaction.get_session().superblock.get_max_write_bytes()
          ? stage_oversized_write(transaction, inode, offset, data)
          : stage_file_data(transaction, inode, offset, data, data.size() <= kMaxAtomicWriteBytes);
  const StagedWrite write = CO_TRY(co_await std::move(staging));
  if (!write.addresses.empty()) {
    co_await write_file_blocks_durably(transaction.get_session(), write.addresses, write.blocks);
  }
  store_changed_data(transaction, inode);
  co_return write.byte_count;
}

Task<Status> resize_file(Transaction& transaction, Inode& inode, uint64_t size) {
  if (size > kMaxFileBytes) {
    co_return make_error(EFBIG);
  }
  CO_TRY(require_finished_truncation(transaction, inode));
  CO_TRY(co_await prepare_data_change(transaction, inode, {.start = size}, size));
  Session& session = transaction.get_session();
  reset_checksum_if_empty(inode);
  // An unchanged size frees the blocks that are preallocated beyond it.
  if (const uint64_t old_size = std::exchange(inode.size, size); size <= old_size) {
    const bool is_done = CO_TRY(co_await free_blocks_beyond_size(transaction, inode));
    if (!transaction.ledger_changes.freed.empty()) {
      co_await end_data_epoch(session, inode);
    }
    if (size < old_size) {
      inode.invalidate_data_checksum();
      CO_TRY(co_await zero_block_part(transaction, inode, size, round_up(size, kBlockBytes)));
    }
    if (!is_done) {
      CO_TRY(co_await require_feature(session, kFeatureTruncationEntries));
      transaction.ledger_changes.added_orphan = {
          .address = inode.get_address(), .generation = inode.generation, .is_truncation = 1};
      transaction.run_after_commit([] { deferred_truncation_count.add(); });
    }
  }
  store_changed_data(transaction, inode);
  co_return {};
}

}  // namespace tandemfs
