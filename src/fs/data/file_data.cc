#include "fs/data/file_data.h"

#include <algorithm>

#include "base/counter.h"
#include "base/planted_bug.h"
#include "format/data_checksum.h"
#include "fs/allocation/backing_space.h"
#include "fs/allocation/features.h"
#include "fs/coherence/data_change.h"
#include "fs/inode/extent_tree.h"
#include "fs/inode/inode_loader.h"
#include "fs/inode/page_content.h"

namespace tandemfs {
namespace {

Counter epoch_flush_count("fs.data_epoch_flushes");
Counter deferred_truncation_count("fs.deferred_truncations");

// Up to this size, new data is durable in one flush time, at the cost of being written twice.
constexpr uint64_t kMaxJournaledHoleBytes = 64 * kKibibyte + kBlockBytes;

// A write of whole blocks, and what must be durable before its transaction commits.
struct StagedWrite {
  ByteSpan data;  // The caller's.
  uint64_t offset = 0;
  uint64_t first_block = 0;
  uint64_t end_block = 0;
  // The first and the last block, unless `data` covers it. A single block is the first.
  SharedBytes padded_first_block;
  SharedBytes padded_last_block;
  // The blocks that get a checksum. A first or last block does not if it keeps unverified bytes.
  uint64_t first_checksummed_block = 0;
  uint64_t end_checksummed_block = 0;
  BlockAddresses direct_addresses;  // Empty if all blocks are journaled.

  const Buffer* find_padded_block(uint64_t file_block) const {
    if (file_block == first_block) {
      return padded_first_block.get();
    }
    return file_block + 1 == end_block ? padded_last_block.get() : nullptr;
  }
  ByteSpan get_block(uint64_t file_block) const {
    const Buffer* const padded = find_padded_block(file_block);
    return padded != nullptr ? ByteSpan(*padded)
                             : data.subspan(file_block * kBlockBytes - offset, kBlockBytes);
  }
  SharedBytes share_block(uint64_t file_block) const {
    const Buffer* const padded = find_padded_block(file_block);
    return padded != nullptr ? SharedBytes(padded) : share_bytes(get_block(file_block));
  }
  // Returns the part of `extent` that gets checksums, with those.
  Extent compute_checksummed_part(const Extent& extent) const {
    Extent part = clip_extent(extent, first_checksummed_block, end_checksummed_block);
    part.flags = kExtentFlagChecksummed;
    part.checksums.clear();
    for (uint64_t block = part.file_block; block < part.get_end_block(); ++block) {
      part.checksums.push_back(static_cast<BlockChecksum>(hash_block(block, get_block(block))));
    }
    return part;
  }
};

// The blocks of a range of a file.
struct Allocation {
  ExtentList old_extents;  // Mapped, and clipped to the range.
  ExtentList new_extents;  // Not mapped yet. They fill the holes, and have no flags.
  uint64_t end_block = 0;
};

Result<ExtentList> find_clipped_extents(Transaction& transaction, const Inode& inode,
                                        uint64_t first_block, uint64_t end_block) {
  ExtentList extents = TRY(find_extents(transaction, inode, first_block, end_block));
  clip_extents(extents, first_block, end_block);
  return extents;
}

uint64_t count_written_blocks(const ExtentList& extents) {
  uint64_t block_count = 0;
  for (const Extent& extent : extents) {
    block_count += extent.is_unwritten() ? 0 : extent.block_count;
  }
  return block_count;
}

void journal_block(Transaction& transaction, Inode& inode, uint64_t address, SharedBytes block,
                   bool is_new = false) {
  auto& session = transaction.get_session<AllocationContext>();
  if (inode.data_journal_id != session.journal->get_id()) {
    end_data_epoch(transaction, inode);
    inode.data_epoch = generate_random() | 1;
    inode.data_journal_id = session.journal->get_id();
  }
  transaction.write_data({inode.get_resource(), inode.get_address(), inode.data_epoch, address,
                          std::move(block), is_new});
}

// Frees the next batch of blocks beyond the size. Returns whether none is left.
Result<bool> free_blocks_beyond_size(Transaction& transaction, Inode& inode) {
  const bool is_done =
      TRY(free_extents(transaction, inode, divide_rounding_up(inode.size, kBlockBytes)));
  inode.set_flag(kInodeFlagTruncating, !is_done);
  return is_done;
}

Task<Status> finish_truncation(AllocationContext& session, InodeId id) {
  const auto body = [id](Transaction& transaction) { return continue_truncation(transaction, id); };
  for (bool is_done = false; !is_done;) {
    is_done = CO_TRY(co_await run_transaction(session, body));
  }
  co_return {};
}

// Allocates blocks for the holes between `old_extents`. Shortens the range if space is short.
Result<Allocation> allocate_holes(Transaction& transaction, ExtentList old_extents,
                                  uint64_t first_block, uint64_t end_block) {
  uint64_t hole_count = end_block - first_block;
  for (const Extent& extent : old_extents) {
    hole_count -= extent.block_count;
  }
  uint64_t unit_count = TRY(transaction.claim_units(ChunkKind::kData, hole_count));
  ExtentList new_extents;
  uint64_t block = first_block;
  for (auto next = old_extents.begin(); block < end_block;) {
    const uint64_t hole_end_block = next == old_extents.end() ? end_block : next->file_block;
    if (block == hole_end_block) {
      block = next++->get_end_block();
    } else if (unit_count == 0) {
      break;
    } else {
      const Run run =
          transaction.allocate_run(ChunkKind::kData, std::min(hole_end_block - block, unit_count));
      new_extents.push_back({block, run.address, run.unit_count});
      unit_count -= run.unit_count;
      block += run.unit_count;
    }
  }
  clip_extents(old_extents, first_block, block);
  return Allocation{std::move(old_extents), std::move(new_extents), block};
}

// Returns the written blocks among `extents` of which a write of [offset, end_offset) keeps bytes.
ExtentList list_partial_blocks(const Inode& inode, const ExtentList& extents, uint64_t offset,
                               uint64_t end_offset) {
  ExtentList blocks;
  const auto add_block = [&](const Extent& extent, uint64_t file_block) {
    Extent block = clip_extent(extent, file_block, file_block + 1);
    if (block.block_count > 0 && !block.is_unwritten() &&
        (blocks.empty() || blocks.back().file_block != file_block)) {
      blocks.push_back(std::move(block));
    }
  };
  if (!extents.empty() && offset % kBlockBytes != 0) {
    add_block(extents.front(), offset / kBlockBytes);
  }
  if (!extents.empty() && end_offset % kBlockBytes != 0 && end_offset < inode.size) {
    add_block(extents.back(), end_offset / kBlockBytes);
  }
  return blocks;
}

// Returns block `file_block` after `write`, or null if that covers it. `old_content` is empty for
// zeros.
SharedBytes pad_block(const StagedWrite& write, uint64_t file_block, ByteSpan old_content) {
  const uint64_t block_offset = file_block * kBlockBytes;
  const uint64_t start = std::max(write.offset, block_offset) - block_offset;
  const uint64_t end = std::min(write.offset + write.data.size() - block_offset, kBlockBytes);
  if (end - start == kBlockBytes) {
    return nullptr;
  }
  const MutableBytes block =
      old_content.empty() ? allocate_buffer(kBlockBytes) : copy_to_buffer(old_content);
  if (old_content.empty()) {
    std::fill(block->begin(), block->begin() + start, 0);
    std::fill(block->begin() + end, block->end(), 0);
  }
  block->replace(start, end - start,
                 write.data.subspan(block_offset + start - write.offset, end - start));
  return block;
}

// Completes the first and last block of a write with their verified content, which `old_extents`
// map. Updates the inode's legacy checksum.
Result<StagedWrite> pad_to_blocks(Transaction& transaction, Inode& inode,
                                  const ExtentList& old_extents, uint64_t offset, ByteSpan data) {
  const uint64_t first_block = offset / kBlockBytes;
  const uint64_t end_block = divide_rounding_up(offset + data.size(), kBlockBytes);
  StagedWrite write{.data = data,
                    .offset = offset,
                    .first_block = first_block,
                    .end_block = end_block,
                    .first_checksummed_block = first_block,
                    .end_checksummed_block = end_block};
  const ExtentList partial_blocks =
      list_partial_blocks(inode, old_extents, offset, offset + data.size());
  Bytes old_content;
  if (!partial_blocks.empty()) {
    old_content =
        TRY(read_block_range(transaction, {inode.id, partial_blocks.front().file_block,
                                           partial_blocks.back().get_end_block(), partial_blocks}));
  }
  const auto get_old_block = [&](uint64_t file_block) {
    return std::ranges::count(partial_blocks, file_block, &Extent::file_block) == 0
               ? ByteSpan()
               : ByteSpan(old_content)
                     .subspan((file_block - partial_blocks.front().file_block) * kBlockBytes,
                              kBlockBytes);
  };
  if (first_block < end_block) {
    write.padded_first_block = pad_block(write, first_block, get_old_block(first_block));
  }
  if (first_block + 1 < end_block) {
    write.padded_last_block = pad_block(write, end_block - 1, get_old_block(end_block - 1));
  }
  for (const Extent& block : partial_blocks) {
    if (!block.lacks_checksums()) {
      continue;
    }
    inode.legacy_checksum ^= hash_block(block.file_block, get_old_block(block.file_block)) ^
                             hash_block(block.file_block, write.get_block(block.file_block));
    if (block.file_block == first_block) {
      ++write.first_checksummed_block;
    } else {
      --write.end_checksummed_block;
    }
  }
  // The shares of the blocks that are replaced without being read are unknown.
  if (std::ranges::any_of(old_extents, [&](const Extent& extent) {
        return extent.lacks_checksums() &&
               clip_extent(extent, write.first_checksummed_block, write.end_checksummed_block)
                       .block_count > 0;
      })) {
    inode.invalidate_legacy_checksum();
  }
  return write;
}

// Makes the blocks of `allocation` written extents with the checksums of `write`.
Status map_written_blocks(Transaction& transaction, Inode& inode, const Allocation& allocation,
                          const StagedWrite& write) {
  for (const Extent& extent : allocation.old_extents) {
    TRY(update_extent(transaction, inode, write.compute_checksummed_part(extent)));
  }
  for (const Extent& extent : allocation.new_extents) {
    std::array parts = {clip_extent(extent, 0, write.first_checksummed_block),
                        write.compute_checksummed_part(extent),
                        clip_extent(extent, write.end_checksummed_block, UINT64_MAX)};
    for (Extent& part : parts) {
      if (part.block_count > 0) {
        TRY(insert_extent(transaction, inode, std::move(part)));
      }
    }
  }
  return {};
}

// Maps the blocks of `write`, and journals each or selects it for a direct write.
Status stage_blocks(Transaction& transaction, Inode& inode, Allocation allocation,
                    StagedWrite& write) {
  auto& session = transaction.get_session<AllocationContext>();
  TRY(map_written_blocks(transaction, inode, allocation, write));
  for (const ExtentList* extents : {&allocation.old_extents, &allocation.new_extents}) {
    for (const Extent& extent : *extents) {
      for (uint64_t index = 0; index < extent.block_count; ++index) {
        TRY(reject_page_content(transaction, inode, extent.address + index * kBlockBytes,
                                write.get_block(extent.file_block + index)));
      }
    }
  }
  // From here on, unwritten blocks are new blocks too.
  bool has_unwritten_blocks = false;
  for (const Extent& extent : allocation.old_extents) {
    if (extent.is_unwritten()) {
      has_unwritten_blocks = true;
      allocation.new_extents.push_back(extent);
    }
  }
  erase_if(allocation.old_extents, std::mem_fn(&Extent::is_unwritten));
  if (has_unwritten_blocks) {
    // They may be written in place, and are live data until the record that made them unwritten is
    // durable.
    transaction.run_before_commit(session.journal->wait_until_durable(
        transaction.get_guard(inode.get_resource()).get_cache().visible_sequence));
  }
  BlockAddresses new_addresses =
      list_block_addresses(allocation.new_extents, write.first_block, write.end_block);
  require_backing_for_data(transaction, new_addresses, !has_unwritten_blocks);

  const uint64_t hole_bytes =
      (write.end_block - write.first_block - count_written_blocks(allocation.old_extents)) *
      kBlockBytes;
  const uint64_t max_bytes = session.superblock.get_max_write_bytes();
  const uint64_t max_journaled_hole_bytes =
      write.data.size() > max_bytes ? 0 : std::min(kMaxJournaledHoleBytes, max_bytes / 2);
  if (hole_bytes > max_journaled_hole_bytes) {
    write.direct_addresses = std::move(new_addresses);
    allocation.new_extents.clear();
  }
  for (const ExtentList* extents : {&allocation.old_extents, &allocation.new_extents}) {
    for (const Extent& extent : *extents) {
      for (uint64_t index = 0; index < extent.block_count; ++index) {
        journal_block(transaction, inode, extent.address + index * kBlockBytes,
                      write.share_block(extent.file_block + index),
                      /*is_new=*/extents == &allocation.new_extents);
      }
    }
  }
  return {};
}

// For an atomic write whose overwritten blocks a small journal cannot hold. It replaces them.
Result<StagedWrite> stage_replacement(Transaction& transaction, Inode& inode,
                                      const ExtentList& old_extents, uint64_t offset,
                                      ByteSpan data) {
  StagedWrite write = TRY(pad_to_blocks(transaction, inode, old_extents, offset, data));
  const uint64_t end_block = write.end_block;
  const uint64_t reached_block =
      TRY(free_extent_range(transaction, inode, write.first_block, end_block));
  if (reached_block < end_block) {
    return make_error(ENOSPC);  // The range empties too many nodes of the extent tree.
  }
  Allocation allocation = TRY(allocate_holes(transaction, {}, write.first_block, end_block));
  if (allocation.end_block < end_block) {
    return make_error(ENOSPC);
  }
  TRY(stage_blocks(transaction, inode, std::move(allocation), write));
  end_data_epoch(transaction, inode);
  return write;
}

// The part of write_file_data that changes the extents and the journal.
Result<StagedWrite> stage_file_data(Transaction& transaction, Inode& inode, uint64_t offset,
                                    ByteSpan data) {
  auto& session = transaction.get_session<AllocationContext>();
  const uint64_t first_block = offset / kBlockBytes;
  const uint64_t end_block = divide_rounding_up(offset + data.size(), kBlockBytes);
  ExtentList old_extents = TRY(find_clipped_extents(transaction, inode, first_block, end_block));
  if (const uint64_t max_bytes = session.superblock.get_max_write_bytes();
      data.size() > max_bytes && count_written_blocks(old_extents) * kBlockBytes > max_bytes) {
    return stage_replacement(transaction, inode, old_extents, offset, data);
  }
  Allocation allocation =
      TRY(allocate_holes(transaction, std::move(old_extents), first_block, end_block));
  if (allocation.end_block < end_block) {
    if (data.size() <= kMaxAtomicWriteBytes) {
      return make_error(ENOSPC);
    }
    data = data.first(allocation.end_block * kBlockBytes - offset);
  }
  StagedWrite write = TRY(pad_to_blocks(transaction, inode, allocation.old_extents, offset, data));
  TRY(stage_blocks(transaction, inode, std::move(allocation), write));
  return write;
}

Task<> write_directly(BufferContext& session, StagedWrite write) {
  Bytes padded_data;
  if (write.padded_first_block || write.padded_last_block) {
    padded_data.reserve((write.end_block - write.first_block) * kBlockBytes);
    for (uint64_t block = write.first_block; block < write.end_block; ++block) {
      append_bytes(padded_data, write.get_block(block));
    }
  }
  co_await write_file_blocks_durably(session, write.direct_addresses,
                                     padded_data.empty() ? write.data : padded_data);
}

Task<> flush_journaled_data(TransactionContext& session, ResourceId resource) {
  epoch_flush_count.add();
  co_await session.journal->write_home(resource);
  co_await flush_array(session);
}

}  // namespace

void end_data_epoch(Transaction& transaction, Inode& inode) {
  if (inode.data_epoch != 0 && inode.size > 0) {
    transaction.run_before_commit(
        flush_journaled_data(transaction.get_session(), inode.get_resource()));
  }
  inode.data_epoch = 0;
  inode.data_journal_id = 0;
}

Result<bool> continue_truncation(Transaction& transaction, InodeId id) {
  Result<Inode> loaded = load_inode(transaction, id, LockMode::kExclusive);
  if (loaded ? (loaded->flags & kInodeFlagTruncating) == 0 : loaded.error().code == ESTALE) {
    return true;
  }
  Inode inode = TRY(std::move(loaded));
  const bool is_done = TRY(free_blocks_beyond_size(transaction, inode));
  inode.store_page(transaction);
  return is_done;
}

Status require_finished_truncation(Transaction& transaction, const Inode& inode) {
  if ((inode.flags & kInodeFlagTruncating) == 0) {
    return {};
  }
  return transaction.restart_after([&session = transaction.get_session<AllocationContext>(),
                                    id = inode.id] { return finish_truncation(session, id); });
}

void store_changed_data(Transaction& transaction, Inode& inode) {
  inode.legacy_checksum_version += inode.get_legacy_checksum() ? 1 : 0;
  ++inode.data_change_count;
  inode.modification_time_ns = inode.change_time_ns = get_wall_time_ns();
  inode.store_page(transaction);
}

Status zero_block_part(Transaction& transaction, Inode& inode, uint64_t offset,
                       uint64_t end_offset) {
  if (offset == end_offset) {
    return {};
  }
  const uint64_t block = offset / kBlockBytes;
  const BlockRange range = TRY(map_block_range(transaction, inode, block, block + 1));
  if (range.extents.empty()) {
    return {};
  }
  const Extent& extent = range.extents.front();
  Bytes content = TRY(read_block_range(transaction, range));
  std::fill_n(&content[offset % kBlockBytes], end_offset - offset, 0);
  TRY(reject_page_content(transaction, inode, extent.address, content));
  if (extent.has_checksums() && !is_bug_planted(PlantedBug::kKeepChecksumOfZeroedBlock)) {
    TRY(update_extent(transaction, inode, add_checksums(extent, content)));
  }
  journal_block(transaction, inode, extent.address, share_bytes(content));
  return {};
}

Result<uint64_t> preallocate_blocks(Transaction& transaction, Inode& inode, uint64_t first_block,
                                    uint64_t end_block) {
  ExtentList old_extents = TRY(find_clipped_extents(transaction, inode, first_block, end_block));
  Allocation allocation =
      TRY(allocate_holes(transaction, std::move(old_extents), first_block, end_block));
  for (Extent& extent : allocation.new_extents) {
    extent.flags = kExtentFlagUnwritten | kExtentFlagChecksummed;
    TRY(insert_extent(transaction, inode, std::move(extent)));
  }
  return allocation.end_block - first_block;
}

Result<uint64_t> write_file_data(Transaction& transaction, Inode& inode, uint64_t offset,
                                 ByteSpan data) {
  if (offset > kMaxFileBytes - data.size()) {
    return make_error(EFBIG);
  }
  TRY(require_finished_truncation(transaction, inode));
  const ByteRange range{offset, offset + data.size()};
  TRY(prepare_data_change(transaction, inode, range, std::max(inode.size, range.end)));
  if (is_verified_as_whole(inode)) {
    TRY(convert_legacy_checksum(transaction, inode));
  }
  StagedWrite write = TRY(stage_file_data(transaction, inode, offset, data));
  const uint64_t byte_count = write.data.size();
  if (!write.direct_addresses.empty()) {
    transaction.run_before_commit(write_directly(transaction.get_session(), std::move(write)));
  }
  inode.size = std::max(inode.size, offset + byte_count);
  store_changed_data(transaction, inode);
  return byte_count;
}

Status resize_file(Transaction& transaction, Inode& inode, uint64_t size) {
  if (size > kMaxFileBytes) {
    return make_error(EFBIG);
  }
  TRY(require_finished_truncation(transaction, inode));
  TRY(prepare_data_change(transaction, inode, {.start = size}, size));
  if (size > 0 && is_verified_as_whole(inode)) {
    TRY(convert_legacy_checksum(transaction, inode));
  }
  // An unchanged size frees the blocks that are preallocated beyond it.
  if (const uint64_t old_size = std::exchange(inode.size, size); size <= old_size) {
    const bool is_done = TRY(free_blocks_beyond_size(transaction, inode));
    if (!transaction.slot_allocator_changes.freed.empty()) {
      end_data_epoch(transaction, inode);
    }
    if (size < old_size) {
      inode.invalidate_legacy_checksum();
      TRY(zero_block_part(transaction, inode, size, round_up(size, kBlockBytes)));
    }
    if (!is_done) {
      require_feature(transaction, kFeatureTruncationEntries);
      transaction.slot_allocator_changes.added_orphan = {
          .address = inode.get_address(), .generation = inode.generation, .is_truncation = 1};
      transaction.run_after_commit([] { deferred_truncation_count.add(); });
    }
  }
  store_changed_data(transaction, inode);
  return {};
}

}  // namespace tandemfs
