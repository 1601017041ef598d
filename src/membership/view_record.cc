#include "membership/view_record.h"

#include <algorithm>
#include <map>
#include <vector>

#include "base/check.h"
#include "base/checksum.h"

namespace tandemfs {
namespace {

static_assert(sizeof(uint64_t) + sizeof(ViewRecord) <= kBlockBytes);

// The records of earlier releases end before earlier_versions.
bool has_checksum(const ViewRecord& record, uint64_t checksum, uint64_t volume_id) {
  constexpr size_t kEarlierRecordBytes = offsetof(ViewRecord, earlier_versions);
  const ByteSpan bytes = get_struct_bytes(record);
  return checksum == compute_checksum(bytes, volume_id) ||
         (std::ranges::none_of(bytes.subspan(kEarlierRecordBytes), std::identity()) &&
          checksum == compute_checksum(bytes.first(kEarlierRecordBytes), volume_id));
}

ViewRecord read_unverified_record(ByteSpan block) {
  return ByteReader(block.subspan(sizeof(uint64_t)))
      .read_struct<ViewRecord>()
      .value_or(ViewRecord{});
}

}  // namespace

bool ViewRecord::has_diverged_before(RecordVersion version) const {
  const auto earlier = std::ranges::find_if(earlier_versions, [&](RecordVersion other) {
    return other.boot_id != 0 && other.boot_id <= version.boot_id;
  });
  return version.boot_id != view.boot_id && earlier != earlier_versions.end() && *earlier < version;
}

bool ViewRecord::lacks_mark(const HighWaterMark& mark, uint64_t incarnation,
                            uint64_t boot_id) const {
  if (mark.incarnation != incarnation) {
    return mark.incarnation > incarnation;
  }
  // A mark of the current boot can be later than a record that was read a moment before.
  if (mark.version.boot_id == boot_id) {
    return false;
  }
  return (view.boot_id != boot_id && mark.version > get_version()) ||
         has_diverged_before(mark.version);
}

uint32_t ViewRecord::count_active_nodes() const {
  return static_cast<uint32_t>(
      std::ranges::count(view.nodes, NodeState::kActive, &NodeEntry::state));
}

Bytes encode_view_record(const ViewRecord& record, uint64_t volume_id) {
  Bytes block;
  block.reserve(kBlockBytes);
  append_struct(block, compute_checksum(get_struct_bytes(record), volume_id));
  append_struct(block, record);
  block.resize(kBlockBytes);
  return block;
}

std::optional<ViewRecord> decode_view_record(ByteSpan block, uint64_t volume_id) {
  if (std::ranges::all_of(block, [](uint8_t byte) { return byte == 0; })) {
    return ViewRecord{};
  }
  ByteReader reader(block);
  const auto checksum = reader.read_struct<uint64_t>();
  const auto record = reader.read_struct<ViewRecord>();
  if (!record || !has_checksum(*record, *checksum, volume_id) ||
      !is_valid_view(record->view, record->settings.lock_server_count)) {
    return std::nullopt;
  }
  return record;
}

Task<Status> record_stale_leases(BlockDevice& device, uint64_t volume_id) {
  std::optional<ViewRecord> record =
      decode_view_record(CO_TRY(co_await device.read(kViewRecordOffset, kBlockBytes)), volume_id);
  if (!record) {
    co_return Status();  // A corrupt record implies the wait.
  }
  // The empty record of a new volume then decodes as corrupt, to the same effect.
  record->has_stale_leases = 1;
  const Bytes block = encode_view_record(*record, volume_id);
  co_return co_await device.write(kViewRecordOffset, block, Durability::kDurable);
}

std::array<uint32_t, kMaxNodeCount> read_join_tokens(ByteSpan block) {
  return read_unverified_record(block).join_tokens;
}

ViewRecord salvage_view_record(ByteSpan block, const SharedSettings& settings, uint64_t boot_id) {
  static_assert(sizeof(uint64_t) + offsetof(ViewRecord, view.shards) <= kSectorBytes);
  const ViewRecord record = read_unverified_record(block);
  if (record.settings != settings) {
    return {.view = {.boot_id = boot_id}};
  }
  return {.write_count = record.write_count,
          .has_resigned = record.has_resigned,
          .view = {.boot_id = record.view.boot_id,
                   .needs_full_replay = record.view.needs_full_replay,
                   .voter_mask = record.view.voter_mask,
                   .marked_server_mask = record.view.marked_server_mask,
                   .lock_server_instances = record.view.lock_server_instances}};
}

bool is_valid_view(const View& view, uint64_t lock_server_count) {
  return lock_server_count <= kMaxLockServerCount && view.coordinator < lock_server_count &&
         std::ranges::all_of(
             view.shards,
             [&](const ShardEntry& shard) { return shard.lock_server < lock_server_count; }) &&
         std::ranges::all_of(
             view.nodes, [](const NodeEntry& node) { return node.state <= NodeState::kRejoining; });
}

void assign_shards(View& view, const View& previous) {
  std::map<uint32_t, std::vector<uint32_t>> shards_by_server;
  for (uint32_t server_id = 0; server_id < kMaxLockServerCount; ++server_id) {
    if (view.lock_server_instances[server_id] != 0) {
      shards_by_server[server_id] = {};
    }
  }
  CHECK(!shards_by_server.empty());
  const auto get_shard_count = [](const auto& server) { return server.second.size(); };
  const auto find_least_loaded = [&] {
    return std::ranges::min_element(shards_by_server, {}, get_shard_count);
  };
  std::vector<uint32_t> unowned_shards;
  for (uint32_t shard = 0; shard < kShardCount; ++shard) {
    const auto owner = shards_by_server.find(previous.shards[shard].lock_server);
    const bool has_owner = owner != shards_by_server.end() && previous.shards[shard].epoch != 0;
    (has_owner ? owner->second : unowned_shards).push_back(shard);
  }
  for (const uint32_t shard : unowned_shards) {
    find_least_loaded()->second.push_back(shard);
  }
  while (true) {
    auto& source = std::ranges::max_element(shards_by_server, {}, get_shard_count)->second;
    auto& target = find_least_loaded()->second;
    if (source.size() <= target.size() + 1) {
      break;
    }
    target.push_back(source.back());
    source.pop_back();
  }
  for (const auto& [owner, shards] : shards_by_server) {
    for (const uint32_t shard : shards) {
      const ShardEntry& previous_entry = previous.shards[shard];
      const bool is_unchanged =
          view.boot_id == previous.boot_id && previous_entry.lock_server == owner &&
          view.lock_server_instances[owner] == previous.lock_server_instances[owner];
      view.shards[shard] = is_unchanged ? previous_entry : ShardEntry{owner, view.epoch};
    }
  }
}

}  // namespace tandemfs
