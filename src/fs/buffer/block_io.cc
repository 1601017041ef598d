#include "fs/buffer/block_io.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"

namespace tandemfs {
namespace {

Counter direct_write_count("fs.direct_writes");

// Longer transfers of file data use the bulk connection, and longer writes are streamed.
constexpr uint64_t kMaxMainTransferBytes = 128 * kKibibyte;
// The block server answers a cached read of this size on its event loop.
constexpr uint64_t kMaxReadBytes = 256 * kKibibyte;
// It syncs each streamed write by itself, which shorter writes would not amortize.
constexpr uint64_t kMaxWriteBytes = kMebibyte;

BlockDevice& choose_device(BufferContext& session, const BlockAddresses& addresses) {
  return addresses.size() * kBlockBytes > kMaxMainTransferBytes
             ? session.bulk_connection.get_device()
             : *session.device;
}

// Calls `visit(index, block_count)` for each run of consecutive, nonzero addresses.
template <typename Visitor>
void for_each_request(const BlockAddresses& addresses, uint64_t max_bytes, Visitor visit) {
  for (size_t index = 0; index < addresses.size();) {
    size_t count = 1;
    if (addresses[index] != 0) {
      while (index + count < addresses.size() && count * kBlockBytes < max_bytes &&
             addresses[index + count] == addresses[index] + count * kBlockBytes) {
        ++count;
      }
      visit(index, count);
    }
    index += count;
  }
}

Task<Result<Bytes>> read_from_device(BlockDevice& device, uint64_t address, uint64_t length) {
  Result<Bytes> blocks = co_await device.read(address, length);
  if (blocks) {
    co_return blocks;
  }
  if (blocks.error().code == ENOTCONN) {
    co_await wait_for_cancellation();
  }
  spdlog::error("cannot read {} bytes at offset {}: {}", length, address,
                blocks.error().to_string());
  co_return make_error(EIO);
}

Task<> read_run(BlockDevice& device, uint64_t address, std::span<uint8_t> output, Status& status) {
  const auto blocks = co_await read_from_device(device, address, output.size());
  if (blocks) {
    std::ranges::copy(*blocks, output.begin());
  } else {
    status = tl::unexpected(blocks.error());
  }
}

Task<> write_run(BlockDevice& device, uint64_t address, ByteSpan data, Durability durability) {
  if (!co_await device.write(address, data, durability)) {
    co_await wait_for_cancellation();
  }
}

}  // namespace

BlockAddresses list_block_addresses(std::span<const Extent> extents, uint64_t first_block,
                                    uint64_t end_block) {
  BlockAddresses addresses(end_block - first_block);
  for (const Extent& extent : extents) {
    for (uint64_t index = 0; index < extent.block_count; ++index) {
      addresses[extent.file_block - first_block + index] = extent.address + index * kBlockBytes;
    }
  }
  return addresses;
}

Task<Result<Bytes>> read_blocks(BufferContext& session, uint64_t address, uint64_t length) {
  return read_from_device(*session.device, address, length);
}

Task<> flush_array(BufferContext& session) {
  if (!co_await session.device->flush()) {
    co_await wait_for_cancellation();
  }
}

Task<Result<Bytes>> read_file_blocks(BufferContext& session, ResourceId owner,
                                     BlockAddresses addresses) {
  const bool is_dirty = session.journal->get_dirty_sequence(owner) != 0;
  size_t longest_count = 0;
  for_each_request(addresses, kMaxReadBytes,
                   [&](size_t, size_t count) { longest_count = std::max(longest_count, count); });
  BlockDevice& device = choose_device(session, addresses);
  if (!is_dirty && longest_count == addresses.size()) {
    co_return co_await read_from_device(device, addresses.front(), longest_count * kBlockBytes);
  }
  Bytes content(addresses.size() * kBlockBytes);
  for (size_t index = 0; is_dirty && index < addresses.size(); ++index) {
    if (const auto block = session.journal->find_dirty(owner, addresses[index])) {
      std::ranges::copy(*block, &content[index * kBlockBytes]);
      addresses[index] = 0;
    }
  }
  Status status;
  TaskScope scope;
  for_each_request(addresses, kMaxReadBytes, [&](size_t index, size_t count) {
    scope.spawn(read_run(device, addresses[index],
                         {&content[index * kBlockBytes], count * kBlockBytes}, status));
  });
  co_await scope.join();
  CO_TRY(status);
  co_return content;
}

Task<> write_file_blocks_durably(BufferContext& session, const BlockAddresses& addresses,
                                 ByteSpan blocks) {
  direct_write_count.add(addresses.empty() ? 0 : 1);
  BlockDevice& device = choose_device(session, addresses);
  TaskScope scope;
  for_each_request(addresses, kMaxWriteBytes, [&](size_t index, size_t count) {
    const bool is_streamed = count * kBlockBytes > kMaxMainTransferBytes;
    scope.spawn(write_run(device, addresses[index],
                          blocks.subspan(index * kBlockBytes, count * kBlockBytes),
                          is_streamed ? Durability::kStreamed : Durability::kDurable));
  });
  co_await scope.join();
}

}  // namespace tandemfs
