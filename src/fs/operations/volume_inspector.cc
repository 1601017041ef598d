#include "fs/operations/volume_inspector.h"

#include <algorithm>
#include <set>

#include "format/inode_pages.h"
#include "fs/buffer/block_io.h"
#include "fs/data/write_buffers.h"

namespace tandemfs {
namespace {

bool is_valid_range(const LockedRange& range) {
  const ResourceClass lock_class = get_resource_class(range.lock);
  return (range.lock == LockedRange::kNoLock ||
          (lock_class >= ResourceClass::kDirectory && lock_class <= ResourceClass::kRegion)) &&
         (range.length == kSectorBytes || range.length == kBlockBytes) &&
         range.address % kSectorBytes == 0;
}

Task<Result<Endpoint>> get_block_server(CoherenceContext& session) {
  co_return session.device->get_endpoint();
}

// A failed node loses the lock of its slot allocator only once its journal has been replayed.
Task<Status> write_home_on_all_nodes(CoherenceContext& session) {
  TaskScope requests;
  for (uint32_t slot = 0; slot < session.superblock.slot_count; ++slot) {
    requests.spawn(
        slot == session.options.node_id
            ? session.journal->write_all_home()
            : session.locks->broadcast_to_all_holders(
                  SlotAllocator::get_resource(session.superblock, slot), kWriteHomeNotice));
  }
  co_await requests.join();
  co_return {};
}

Task<Result<Bytes>> lock_and_read(CoherenceContext& session, std::span<const LockedRange> ranges) {
  std::set<ResourceId> ordered_locks;
  for (const LockedRange& range : ranges) {
    ordered_locks.insert(range.lock);
  }
  ordered_locks.erase(LockedRange::kNoLock);
  std::vector<LockGuard> guards;
  for (const ResourceId lock : ordered_locks) {
    guards.push_back(co_await session.locks->acquire(lock, LockMode::kShared));
    co_await session.journal->write_home(lock);
  }
  Bytes content;
  for (const LockedRange& range : ranges) {
    const Result<Bytes> part = co_await session.device->read_uncached(range.address, range.length);
    if (!part && part.error().code == ENOTCONN) {
      co_await wait_for_cancellation();
    }
    append_bytes(content, part.value_or(Bytes(range.length, kUnreadableByte)));
  }
  co_return content;
}

// Whether `range`, with which `content` starts, is the inode of a file with kInodeFlagBuffered.
bool is_buffered_file(const LockedRange& range, ByteSpan content, uint64_t volume_id) {
  if (range.lock != make_resource(ResourceClass::kFile, range.address)) {
    return false;
  }
  const auto image = extract_image(content.first(range.length), range.address, volume_id);
  InodePage inode;
  return image && inode.decode_from(*image) && (inode.flags & kInodeFlagBuffered) != 0;
}

}  // namespace

Task<bool> handle_write_home_notice(BufferContext& session) {
  if (session.journal) {
    co_await session.journal->write_all_home();
  }
  co_return true;
}

Task<Result<Endpoint>> VolumeInspector::find_block_server() {
  return sessions_.run_in_session(get_block_server);
}

Task<Status> VolumeInspector::write_all_changes_home() {
  return sessions_.run_in_session(write_home_on_all_nodes);
}

Task<Result<Bytes>> VolumeInspector::read_under_locks(std::span<const LockedRange> ranges) {
  if (!std::ranges::all_of(ranges, is_valid_range)) {
    co_return make_error(EINVAL);
  }
  uint64_t volume_id = 0;
  const auto read_ranges = [&](CoherenceContext& session) {
    volume_id = session.superblock.volume_id;
    return lock_and_read(session, ranges);
  };
  Bytes content = CO_TRY(co_await sessions_.run_in_session(read_ranges));
  if (ranges.empty() || !is_buffered_file(ranges.front(), content, volume_id)) {
    co_return content;
  }
  // Unlike a call's use of the file, this marks no loss: a node that is away may still store it.
  const ResourceId lock = ranges.front().lock;
  co_await sessions_.get_node().write_buffers->finish_for_other_node(lock);
  CO_TRY(co_await sessions_.run_in_session([lock](CoherenceContext& session) -> Task<Status> {
    co_await session.broadcast_end_of_buffering(lock);
    co_return {};
  }));
  co_return co_await sessions_.run_in_session(read_ranges);
}

}  // namespace tandemfs
