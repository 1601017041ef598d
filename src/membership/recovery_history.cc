#include "membership/recovery_history.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/checksum.h"
#include "block/storage/reserved_area.h"

namespace tandemfs {

static_assert(sizeof(uint64_t) + sizeof(RecoveryEntry) <= kSectorBytes);
static_assert(kRecoveryHistoryEnd <= kSeparateClaimTokenOffset);

Task<Result<std::vector<RecoveryEntry>>> read_recovery_history(BlockDevice& device,
                                                               uint64_t volume_id) {
  const Bytes sectors = CO_TRY(
      co_await device.read(kRecoveryHistoryOffset, kRecoveryHistoryEnd - kRecoveryHistoryOffset));
  std::vector<RecoveryEntry> entries;
  for (uint64_t offset = 0; offset < sectors.size(); offset += kSectorBytes) {
    ByteReader reader(ByteSpan(sectors).subspan(offset));
    const uint64_t checksum = *reader.read_struct<uint64_t>();
    const RecoveryEntry entry = *reader.read_struct<RecoveryEntry>();
    if (checksum == compute_checksum(get_struct_bytes(entry), volume_id)) {
      entries.push_back(entry);
    }
  }
  std::ranges::sort(entries, {}, &RecoveryEntry::sequence);
  co_return entries;
}

void RecoveryHistory::record_entry(const RecoveryEntry& entry) {
  pending_entries_.push_back(entry);
  arrivals_.notify_all();
}

Task<> RecoveryHistory::write_entries() {
  while (true) {
    while (pending_entries_.empty()) {
      co_await arrivals_.wait();
    }
    if (const Status status = co_await write_entry(pending_entries_.front()); !status) {
      spdlog::warn("cannot write the recovery history: {}", status.error().to_string());
    }
    pending_entries_.pop_front();
  }
}

Task<Status> RecoveryHistory::write_entry(RecoveryEntry entry) {
  if (!written_entries_) {
    written_entries_ = CO_TRY(co_await read_recovery_history(device_, volume_id_));
  }
  std::vector<RecoveryEntry>& entries = *written_entries_;
  const auto previous = std::ranges::find_if(entries, [&](const RecoveryEntry& other) {
    return other.node_id == entry.node_id && other.start_time_ns == entry.start_time_ns;
  });
  if (previous != entries.end()) {
    entry.sequence = previous->sequence;
  } else {
    entry.sequence = entries.empty() ? 1 : entries.back().sequence + 1;
    entries.push_back(entry);
    std::erase_if(entries, [&](const RecoveryEntry& other) {
      return other.sequence + kRecoveryHistoryEntryCount <= entry.sequence;
    });
  }
  Bytes sector;
  append_struct(sector, compute_checksum(get_struct_bytes(entry), volume_id_));
  append_struct(sector, entry);
  sector.resize(kSectorBytes);
  co_return co_await device_.write(
      kRecoveryHistoryOffset + entry.sequence % kRecoveryHistoryEntryCount * kSectorBytes, sector,
      Durability::kVolatile);
}

}  // namespace tandemfs
