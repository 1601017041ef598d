#include "fs/block_io.h"

#include <spdlog/spdlog.h>

namespace tandemfs {

Task<Result<Bytes>> read_blocks(Session& session, uint64_t address, uint64_t length) {
  Result<Bytes> blocks = co_await session.device->read(address, length);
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

Task<> write_blocks_durably(Session& session, uint64_t address, ByteSpan data) {
  if (!co_await session.device->write(address, data, Durability::kDurable)) {
    co_await wait_for_cancellation();
  }
}

Task<> flush_array(Session& session) {
  if (!co_await session.device->flush()) {
    co_await wait_for_cancellation();
  }
}

}  // namespace tandemfs
