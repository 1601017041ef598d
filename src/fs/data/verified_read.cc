#include "fs/data/verified_read.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "base/planted_bug.h"
#include "format/data_checksum.h"
#include "fs/buffer/block_io.h"
#include "fs/inode/extent_tree.h"

namespace tandemfs {
namespace {

Counter checksum_error_count("fs.data_checksum_errors");
Counter conversion_count("fs.legacy_checksum_conversions");

// Any read of such a file reads all of it, which is one request on the main connection.
constexpr uint64_t kMaxWholeFileBytes = 128 * kKibibyte;

Task<Result<Bytes>> read_unverified(BufferContext& session, const BlockRange& range) {
  return read_file_blocks(session, get_inode_resource(range.inode),
                          list_block_addresses(range.extents, range.first_block, range.end_block));
}

DataCheck check_content(const BlockRange& range, ByteSpan content) {
  DataCheck check;
  for (const Extent& extent : range.extents) {
    check.add_extent(extent,
                     content.subspan((extent.file_block - range.first_block) * kBlockBytes));
  }
  check.compare_legacy_checksum(range.legacy_checksum);
  return check;
}

void report_damage(const BlockRange& range, const DataCheck& check) {
  checksum_error_count.add();
  spdlog::error(
      "data checksum mismatch in inode {} at offset {} ({} blocks); restore the file from a backup",
      range.inode.number, check.get_first_damaged_offset(), check.get_damaged_block_count());
}

Task<Result<Bytes>> read_and_verify(BufferContext& session, BlockRange range, bool reports_damage) {
  Bytes content = CO_TRY(co_await read_unverified(session, range));
  const DataCheck check = check_content(range, content);
  if (!check.is_damaged() || is_bug_planted(PlantedBug::kSkipDataVerification)) {
    co_return content;
  }
  if (reports_damage) {
    report_damage(range, check);
  }
  co_return make_error(EIO);
}

struct LegacyContent {
  Bytes bytes;
  bool is_damaged = false;
};

Task<Result<LegacyContent>> read_legacy_content(BufferContext& session, BlockRange range) {
  Bytes content = CO_TRY(co_await read_unverified(session, range));
  const DataCheck check = check_content(range, content);
  if (check.is_damaged()) {
    report_damage(range, check);
  }
  co_return LegacyContent{std::move(content), check.is_damaged()};
}

}  // namespace

bool is_verified_as_whole(const Inode& inode) {
  return inode.get_legacy_checksum() && inode.size <= kMaxWholeFileBytes;
}

Result<BlockRange> map_block_range(Transaction& transaction, const Inode& inode,
                                   uint64_t first_block, uint64_t end_block) {
  BlockRange range{inode.id, first_block, end_block};
  if (is_verified_as_whole(inode)) {
    range.first_block = 0;
    range.end_block = divide_rounding_up(inode.size, kBlockBytes);
    range.legacy_checksum = inode.get_legacy_checksum();
  }
  range.extents = TRY(find_extents(transaction, inode, range.first_block, range.end_block));
  erase_if(range.extents, std::mem_fn(&Extent::is_unwritten));
  clip_extents(range.extents, range.first_block, range.end_block);
  return range;
}

Result<Bytes> read_block_range(Transaction& transaction, BlockRange range) {
  auto& content = transaction.get_state<std::optional<Bytes>>(
      {get_inode_resource(range.inode), range.first_block, range.end_block});
  if (content) {
    return *content;
  }
  return transaction.restart_for_result(
      content,
      read_and_verify(transaction.get_session(), std::move(range), /*reports_damage=*/true));
}

Task<Result<Bytes>> prefetch_block_range(BufferContext& session, BlockRange range) {
  return read_and_verify(session, std::move(range), /*reports_damage=*/false);
}

Task<Result<Bytes>> read_byte_range(BufferContext& session, BlockRange range, uint64_t offset,
                                    uint64_t length) {
  const auto skipped_bytes = static_cast<ptrdiff_t>(offset - range.first_block * kBlockBytes);
  Bytes content =
      CO_TRY(co_await read_and_verify(session, std::move(range), /*reports_damage=*/true));
  content.erase(content.begin(), content.begin() + skipped_bytes);
  content.resize(length);
  co_return content;
}

Result<Bytes> read_file_data(Transaction& transaction, const Inode& inode, uint64_t offset,
                             uint64_t length) {
  if (offset >= inode.size || length == 0) {
    return Bytes();
  }
  auto& content = transaction.get_state<std::optional<Bytes>>({inode.id.number, offset, length});
  if (content) {
    return *std::exchange(content, std::nullopt);
  }
  length = std::min(length, inode.size - offset);
  BlockRange range = TRY(map_block_range(transaction, inode, offset / kBlockBytes,
                                         divide_rounding_up(offset + length, kBlockBytes)));
  return transaction.restart_for_result(
      content, read_byte_range(transaction.get_session(), std::move(range), offset, length));
}

Status convert_legacy_checksum(Transaction& transaction, Inode& inode) {
  const BlockRange range = TRY(map_block_range(transaction, inode, 0, 0));
  inode.invalidate_legacy_checksum();
  if (range.extents.empty()) {
    return {};
  }
  auto& content = transaction.get_state<std::optional<LegacyContent>>({inode.get_resource()});
  if (!content) {
    return transaction.restart_for_result(content,
                                          read_legacy_content(transaction.get_session(), range));
  }
  for (const Extent& extent : range.extents) {
    if (extent.has_checksums()) {
      continue;
    }
    Extent converted =
        add_checksums(extent, ByteSpan(content->bytes).subspan(extent.file_block * kBlockBytes));
    for (BlockChecksum& checksum : converted.checksums) {
      checksum = content->is_damaged ? ~checksum : checksum;
    }
    TRY(update_extent(transaction, inode, std::move(converted)));
  }
  transaction.run_after_commit([] { conversion_count.add(); });
  return {};
}

}  // namespace tandemfs
