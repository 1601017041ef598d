#include "fs/allocation/volume_growth.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "base/gauge.h"
#include "format/chunk_map.h"
#include "format/quarantine.h"
#include "format/superblock_copy.h"
#include "fs/allocation/features.h"
#include "journal/batch_io.h"
#include "journal/replay.h"
#include "lock/status.h"
#include "membership/view_record.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRefreshInterval = 1s;
constexpr Duration kMemberPollInterval = 100ms;
constexpr Duration kServerTimeout = 2s;

Counter adopted_growth_count("fs.adopted_growths");
Gauge quarantine_gauge("volume.quarantine_bytes");

uint64_t get_max_chunk_count(const Superblock& superblock) {
  return std::min(superblock.region_table_capacity * kChunksPerRegion,
                  (kMaxVolumeBytes - superblock.chunks_offset) / superblock.chunk_bytes);
}

// Requires a device that holds the volume.
uint64_t get_addressable_chunk_count(const Superblock& superblock, uint64_t device_bytes) {
  return std::min(superblock.get_chunk_index(device_bytes), get_max_chunk_count(superblock));
}

Status validate_device_size(const Superblock& superblock, uint64_t device_bytes) {
  const uint64_t max_bytes = superblock.get_chunk_address(get_max_chunk_count(superblock));
  if (device_bytes < superblock.get_volume_bytes()) {
    return make_error(EINVAL, fmt::format("the volume has {} bytes and cannot shrink to {}",
                                          superblock.get_volume_bytes(), device_bytes));
  }
  if (device_bytes > max_bytes) {
    return make_error(
        EFBIG, fmt::format("the volume's region table allows at most {} bytes, not {}", max_bytes,
                           device_bytes));
  }
  return {};
}

class VolumeGrower {
 public:
  VolumeGrower(Network& network, const ClusterConfig& config, BlockClient& device)
      : network_(network), config_(config), device_(device) {}

  Task<Result<Superblock>> grow(uint64_t device_bytes) {
    // The fence ends an earlier or concurrent run, which might write region pages late.
    const Registration registration = CO_TRY(co_await device_.fence(kGrowthSlot));
    CO_TRY(co_await device_.register_writer(registration));
    superblock_ = CO_TRY(co_await read_superblock(device_));
    SuperblockCopy copy = CO_TRY(co_await read_superblock_copy(device_, superblock_));
    // The storage has lost the superblock's write of an earlier run, whose chunks may be in use.
    const bool is_superblock_stale = copy.superblock.chunk_count > superblock_.chunk_count;
    CO_TRY(validate_device_size(is_superblock_stale ? copy.superblock : superblock_, device_bytes));
    if (device_bytes > device_.get_size()) {
      CO_TRY(co_await allocate_backing({}));
    }
    if (const Status status = co_await device_.extend(device_bytes); !status) {
      co_return make_error(
          status.error().code,
          fmt::format("the block server cannot extend its image from {} to {} bytes ({}); a raw "
                      "device must be enlarged first, and ext4 limits a file to 16 TiB",
                      device_.get_size(), device_bytes, Error{status.error().code}.to_string()));
    }
    // A replay may have taken room from the region table. From now on it sees the new size.
    superblock_ = CO_TRY(co_await read_superblock(device_));
    CO_TRY(validate_device_size(superblock_, device_bytes));
    const uint64_t chunk_count = get_addressable_chunk_count(superblock_, device_bytes);
    if (is_superblock_stale) {
      CO_TRY(co_await commit_superblock(copy.superblock.chunk_count));
    }
    if (chunk_count > superblock_.chunk_count) {
      CO_TRY(co_await write_region_pages(chunk_count));
      copy.history.add_growth({superblock_.chunk_count, device_.get_boot_id()});
      CO_TRY(co_await write_superblock_copies(copy.history));
      CO_TRY(co_await wait_for_members(&KnownGeometry::addressable_chunk_count, chunk_count));
      CO_TRY(co_await commit_superblock(chunk_count));
    }
    if (copy.superblock.chunk_count != superblock_.chunk_count) {
      CO_TRY(co_await write_superblock_copies(copy.history));
    }
    CO_TRY(co_await wait_for_members(&KnownGeometry::allocatable_chunk_count, chunk_count));
    co_return superblock_;
  }

 private:
  // A write into a hole of a full filesystem would stall every node. An empty `range` only tests
  // for free space. Any error but ENOSPC is left to the write.
  Task<Status> allocate_backing(DiskRange range) {
    const Status status = co_await device_.allocate_range(range.address, range.length);
    if (!status && status.error().code == ENOSPC) {
      co_return make_error(ENOSPC,
                           "the filesystem under the image is full; free space there, and run grow "
                           "again");
    }
    co_return Status();
  }

  Task<Status> write_superblock_copies(GrowthHistory history) {
    const SharedBytes sector =
        share_bytes(encode_superblock_copy({superblock_, get_wall_time_ns(), history}));
    std::vector<DiskWrite> writes;
    writes.reserve(superblock_.slot_count);
    for (uint32_t slot = 0; slot < superblock_.slot_count; ++slot) {
      writes.push_back({get_superblock_copy_address(superblock_, slot), kSectorBytes, sector});
    }
    CO_TRY(co_await write_ranges(device_, std::move(writes), kBulkBurstBytes));
    co_return co_await device_.flush();
  }

  // A node that uses a new chunk reads one of these pages first, and continues from its version.
  Task<Status> write_region_pages(uint64_t chunk_count) {
    std::vector<DiskWrite> writes;
    for (uint64_t chunk = superblock_.chunk_count;
         chunk < std::min(chunk_count, superblock_.get_region_count() * kChunksPerRegion);
         ++chunk) {
      Bytes image = ChunkMap().encode();
      seal_page(image, superblock_.get_chunk_address(chunk), device_.get_boot_id(),
                superblock_.volume_id);
      writes.push_back(make_page_write(share_bytes(std::move(image))));
      CO_TRY(co_await allocate_backing({writes.back().address, writes.back().length}));
    }
    const uint64_t table_end = superblock_.get_region_address(superblock_.get_region_count());
    const uint64_t new_table_end =
        superblock_.get_region_address(divide_rounding_up(chunk_count, kChunksPerRegion));
    CO_TRY(co_await allocate_backing({table_end, new_table_end - table_end}));
    for (uint64_t region = superblock_.get_region_count(); region * kChunksPerRegion < chunk_count;
         ++region) {
      RegionPage page;
      page.items.resize(count_region_chunks(chunk_count, region));
      Bytes image = page.encode();
      seal_page(image, superblock_.get_region_address(region), device_.get_boot_id(),
                superblock_.volume_id);
      writes.push_back(make_page_write(share_bytes(std::move(image))));
    }
    CO_TRY(co_await write_ranges(device_, std::move(writes), kBulkBurstBytes));
    co_return co_await device_.flush();
  }

  // Nodes change the superblock's feature bits concurrently.
  Task<Status> commit_superblock(uint64_t chunk_count) {
    const auto edit = [chunk_count](Superblock& superblock) {
      superblock.chunk_count = chunk_count;
      superblock.format_version = kFormatVersion;  // Of the new region pages.
      superblock.required_features |= kFeatureGrown;
      return Status();
    };
    superblock_ = CO_TRY(co_await update_superblock(device_, edit));
    co_return Status();
  }

  // The timeout outlasts the recovery of a failed member.
  Task<Status> wait_for_members(uint64_t KnownGeometry::* count, uint64_t chunk_count) {
    const Instant deadline = get_time() + 10s + 5 * config_.lease;
    while (true) {
      const std::vector<uint32_t> node_ids = CO_TRY(co_await find_late_members(count, chunk_count));
      if (node_ids.empty()) {
        co_return Status();
      }
      if (get_time() > deadline) {
        co_return make_error(ETIMEDOUT,
                             fmt::format("no lock server confirms that nodes {} know the new size; "
                                         "check the status, and run grow again",
                                         fmt::join(node_ids, ", ")));
      }
      co_await sleep_for(kMemberPollInterval);
    }
  }

  // The view record is the authority on who is a member. Any lock server can vouch for one.
  Task<Result<std::vector<uint32_t>>> find_late_members(uint64_t KnownGeometry::* count,
                                                        uint64_t chunk_count) {
    const Bytes block = CO_TRY(co_await device_.read(kViewRecordOffset, kBlockBytes));
    const std::optional<ViewRecord> record = decode_view_record(block, superblock_.volume_id);
    if (!record) {
      co_return make_error(EIO, "the view record is corrupt; start a lock server");
    }
    std::vector<uint32_t> node_ids;
    for (uint32_t node_id = 0; node_id < kMaxNodeCount; ++node_id) {
      if (record->view.boot_id == device_.get_boot_id() && record->is_active(node_id)) {
        node_ids.push_back(node_id);
      }
    }
    if (node_ids.empty()) {
      co_return node_ids;
    }
    for (const auto& reply : co_await query_all_lock_servers(network_, config_, kServerTimeout)) {
      for (const MemberReport& member : reply ? reply->members : std::vector<MemberReport>()) {
        if (member.is_rejoining == 0 && member.join_token == record->join_tokens[member.node_id] &&
            member.geometry.*count >= chunk_count) {
          std::erase(node_ids, member.node_id);
        }
      }
    }
    co_return node_ids;
  }

  Network& network_;
  const ClusterConfig& config_;
  BlockClient& device_;
  Superblock superblock_;
};

}  // namespace

Task<Result<Superblock>> grow_volume(Network& network, const ClusterConfig& config,
                                     uint64_t device_bytes) {
  const std::unique_ptr<BlockClient> device = CO_TRY(co_await BlockClient::connect_to_owner(
      network, config.list_block_servers(), 5 * kServerTimeout));
  VolumeGrower grower(network, config, *device);
  co_return co_await grower.grow(device_bytes);
}

Task<Status> refresh_geometry(TransactionContext& session) {
  NodeContext& node = session.node;
  CO_TRY(co_await require_current_format(session));
  // Free space may hold valid pages from before a restore of the volume. Replay must prefer every
  // new page to them, so versions continue from the block server's start time.
  session.highest_version = std::max(session.highest_version, session.device->get_boot_id());
  const Superblock superblock = CO_TRY(co_await read_superblock(*session.device));
  if (superblock.chunk_count != node.allocatable_chunk_count) {
    // The superblock can be visible and not yet durable.
    CO_TRY(co_await session.device->flush());
    if (node.allocatable_chunk_count != 0) {
      adopted_growth_count.add();
      spdlog::info("the volume has grown to {} bytes", superblock.get_volume_bytes());
    }
  }
  node.superblock.chunk_count = get_addressable_chunk_count(superblock, session.device->get_size());
  node.superblock.required_features |= superblock.required_features & kFeatureGrown;
  node.allocatable_chunk_count = superblock.chunk_count;
  const uint64_t quarantine_bytes = superblock.chunks_offset - get_quarantine_address(superblock);
  quarantine_gauge.set(quarantine_bytes);
  if (std::exchange(node.space_hints.quarantine_bytes, quarantine_bytes) < quarantine_bytes) {
    node.space_hints.has_quarantine_grown.set();
  }
  node.membership->report_geometry({node.superblock.chunk_count, node.allocatable_chunk_count});
  co_return Status();
}

Task<> follow_geometry(TransactionContext& session) {
  while (true) {
    co_await sleep_for(kRefreshInterval);
    // After a failure the node keeps its counts, and grow_volume waits for it.
    if (const Status status = co_await refresh_geometry(session); !status) {
      spdlog::debug("cannot read the volume's size: {}", status.error().to_string());
    }
  }
}

}  // namespace tandemfs
