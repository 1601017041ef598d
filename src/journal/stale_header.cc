#include "journal/stale_header.h"

#include "journal/journal_tail.h"
#include "membership/view_record.h"

namespace tandemfs {
namespace {

constexpr uint64_t kMinScanBytes = 16 * kKibibyte;
// Holds the rest of a record that has wrapped, and the whole next one.
constexpr uint64_t kMaxScanBytes = 4 * kMebibyte;

// False if the view record states that the node of the slot is absent or has been recovered. A
// sparse restore can leave the records of an abandoned history in the ring of such a node.
bool may_need_replay(const View& view, uint32_t slot) {
  const NodeState state = view.nodes[slot].state;
  return state == NodeState::kRejoining ? view.needs_full_replay != 0 : state != NodeState::kAbsent;
}

}  // namespace

Task<Result<std::optional<View>>> read_stored_view(BlockDevice& device,
                                                   const Superblock& superblock) {
  const Bytes block = CO_TRY(co_await device.read(kViewRecordOffset, kBlockBytes));
  const auto record = decode_view_record(block, superblock.volume_id);
  co_return record ? std::optional(record->view) : std::nullopt;
}

Task<Result<bool>> is_header_stale(const std::optional<View>& view, const JournalArea& area,
                                   const JournalHeader& header) {
  const bool may_be_open = !view || may_need_replay(*view, area.get_slot());
  const uint64_t max_bytes = std::min(kMaxScanBytes, area.get_ring_bytes());
  std::set<uint64_t> unreadable_positions;
  for (Bytes bytes; may_be_open && bytes.size() < max_bytes && !has_empty_ring_marker(bytes);) {
    const uint64_t position = bytes.size();
    bytes.resize(std::clamp(4 * position, kMinScanBytes, max_bytes));
    CO_TRY(co_await area.read_available_blocks(position, std::span(bytes).subspan(position),
                                               unreadable_positions));
    if (const uint64_t id = find_verified_journal_id(area.get_superblock(), bytes); id != 0) {
      co_return is_recent_successor_id(id, header.journal_id) &&
          find_journal_id(bytes) != header.journal_id;  // Its only record may be torn.
    }
  }
  co_return false;
}

}  // namespace tandemfs
