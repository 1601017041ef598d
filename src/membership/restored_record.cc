#include "membership/restored_record.h"

#include "base/check.h"
#include "membership/view_record.h"

namespace tandemfs {

Task<Status> remove_recorded_nodes(BlockDevice& device, uint64_t volume_id) {
  Bytes block = CO_TRY(co_await device.read(kViewRecordOffset, kBlockBytes));
  if (std::optional<ViewRecord> record = decode_view_record(block, volume_id)) {
    CHECK(record->has_stale_leases != 0);
    for (NodeEntry& node : record->view.nodes) {
      node = {NodeState::kAbsent, node.generation};
    }
    record->join_tokens = {};
    record->node_flags = {};
    record->silent_nodes = {};
    block = encode_view_record(*record, volume_id);
  } else {
    // The members of a corrupt record are those of read_join_tokens.
    std::fill_n(block.begin() + sizeof(uint64_t) + offsetof(ViewRecord, join_tokens),
                sizeof(ViewRecord::join_tokens), 0);
  }
  co_return co_await device.write(kViewRecordOffset, block, Durability::kDurable);
}

}  // namespace tandemfs
