#include "checked_disk.h"

#include <fmt/format.h>

#include <algorithm>

#include "journal/mkfs.h"
#include "membership/recovery_history.h"
#include "membership/timing.h"

namespace tandemfs {

CheckedDisk::CheckedDisk(Simulator& simulator)
    : simulator_(simulator),
      disk_(simulator, 16 * kGibibyte),
      superblock_(simulator.run(format_volume(disk_, {.slot_count = kSlotCount})).value()) {}

Task<Status> CheckedDisk::write(uint64_t offset, ByteSpan data, Durability durability) {
  CO_TRY(co_await disk_.write(offset, data, durability));
  if (offset == kViewRecordOffset) {
    check_view(decode_view_record(data, superblock_.volume_id).value().view);
  } else if (offset >= kRecoveryHistoryEnd) {
    const uint64_t node_id = (offset - get_marker_offset(0)) / superblock_.get_slot_bytes();
    check_marker(node_id, ByteReader(data).read_struct<JournalMarker>().value());
  }
  co_return Status();
}

Task<Status> CheckedDisk::flush() {
  co_await sleep_for(flush_delay_);
  co_return co_await disk_.flush();
}

Task<Status> CheckedDisk::write_marker(BlockDevice& device, uint32_t node_id,
                                       JournalMarker marker) const {
  Bytes sector;
  append_struct(sector, marker);
  sector.resize(kSectorBytes);
  const bool is_dirty = marker.kind == JournalMarker::Kind::kDirty;
  co_return co_await device.write(get_marker_offset(node_id), sector,
                                  is_dirty ? Durability::kVolatile : Durability::kDurable);
}

void CheckedDisk::add_violation(const std::string& description) {
  if (violations_.size() < 5) {
    violations_.push_back(fmt::format("at {} ms, view {}: {}",
                                      to_milliseconds(simulator_.get_elapsed_time()), view_.epoch,
                                      description));
  }
}

void CheckedDisk::check_view(const View& view) {
  if (!view.is_newer_than(view_)) {
    if (!std::ranges::equal(get_struct_bytes(view), get_struct_bytes(view_))) {
      add_violation("a view changed without a greater epoch");
    }
    return;
  }
  check_shards(view);
  for (uint32_t node_id = 0; node_id < kSlotCount; ++node_id) {
    const NodeEntry& entry = view.nodes[node_id];
    if (view.needs_full_replay != 0) {
      if (entry.state != NodeState::kAbsent && entry.state != NodeState::kRejoining) {
        add_violation(fmt::format("node {} is in a view that needs a full replay", node_id));
      }
      continue;
    }
    const Bytes sector = disk_.read_immediately(get_marker_offset(node_id), kSectorBytes);
    const JournalMarker marker = ByteReader(sector).read_struct<JournalMarker>().value();
    if (marker.kind == JournalMarker::Kind::kDirty && entry.state != NodeState::kRecovering &&
        !view.is_member(marker.writer)) {
      add_violation(fmt::format("the admission of node {} ended without a replay", node_id));
    }
  }
  view_ = view;
  ++view_count_;
}

void CheckedDisk::check_shards(const View& view) {
  // Without a new boot id, this is the view that replaces a corrupt record. It must start a new
  // epoch for every shard, as a move does.
  const bool voids_all_locks = view.needs_full_replay > view_.needs_full_replay;
  for (uint32_t shard = 0; shard < kShardCount; ++shard) {
    const ShardEntry& entry = view.shards[shard];
    const ShardEntry& previous = view_.shards[shard];
    const uint64_t owner = view.lock_server_instances[entry.lock_server];
    const bool has_moved = voids_all_locks || view.boot_id != view_.boot_id ||
                           owner != view_.lock_server_instances[previous.lock_server];
    if (owner == 0 || entry.epoch == 0) {
      add_violation(fmt::format("shard {} has no live owner", shard));
    } else if (has_moved && view.boot_id == view_.boot_id && entry.epoch <= previous.epoch) {
      add_violation(fmt::format("shard {} moved without a greater epoch", shard));
    } else if (!has_moved && entry != previous) {
      add_violation(fmt::format("shard {} changed its epoch but not its owner", shard));
    }
  }
}

void CheckedDisk::check_marker(uint32_t node_id, const JournalMarker& marker) {
  if (marker.kind != JournalMarker::Kind::kReplayed) {
    if (!view_.is_member(marker.writer)) {
      add_violation(fmt::format("node {} wrote after its admission had ended", node_id));
    }
  } else if (view_.needs_full_replay == 0 && view_.nodes[node_id].state != NodeState::kRecovering) {
    add_violation(fmt::format("the journal of node {} was replayed outside recovery", node_id));
  }
}

}  // namespace tandemfs
