#include "lock/lock_protocol.h"

#include <fmt/format.h>

#include "lock/change_summary.h"
#include "membership/view_record.h"

namespace tandemfs {
namespace {

bool is_broadcast_frame(LockFrameType type) {
  return type >= LockFrameType::kBroadcastQuery && type <= LockFrameType::kBroadcastReply;
}

bool has_valid_fields(LockFrameType type, LockMode mode, size_t tail_bytes) {
  const bool is_requestable = mode > LockMode::kReference && mode <= LockMode::kExclusive;
  switch (type) {
    case LockFrameType::kRequest:
      return is_requestable &&
             tail_bytes <= (mode == LockMode::kExclusive ? kMaxOverwriteKeyBytes : 0);
    case LockFrameType::kOverwrite:
      return tail_bytes > 0 && tail_bytes <= kMaxOverwriteKeyBytes;
    case LockFrameType::kRevoke:
      return is_requestable && tail_bytes == 0;
    case LockFrameType::kGrant:
      return is_requestable && tail_bytes <= (covers_value(mode) ? kMaxValueBytes : 0);
    case LockFrameType::kRelease:
      return mode <= LockMode::kShared && tail_bytes <= kMaxValueBytes;
    case LockFrameType::kSoleHolderNotice:
    case LockFrameType::kCoalescing:
    case LockFrameType::kInvalidValue:
      return tail_bytes == 0;
    case LockFrameType::kSoleHolderQuery:
    case LockFrameType::kSoleHolderReply:
    case LockFrameType::kSnapshotQuery:
    case LockFrameType::kPeriodStart:
    case LockFrameType::kSummaryProbe:
      return tail_bytes == sizeof(uint64_t);
    case LockFrameType::kSummaryQuery:
      return tail_bytes == sizeof(uint64_t) + sizeof(ChangeSummary::period_id);
    case LockFrameType::kChanges:
      return tail_bytes == sizeof(uint64_t) + sizeof(ChangeSummary);
    case LockFrameType::kSummaryReply:
      return tail_bytes == sizeof(uint64_t) + sizeof(CollectedChanges);
    case LockFrameType::kSnapshotReply:
    case LockFrameType::kLengthQuery:
    case LockFrameType::kLengthReply:
      return tail_bytes >= sizeof(uint64_t) && tail_bytes <= sizeof(uint64_t) + kMaxValueBytes;
    case LockFrameType::kBroadcastQuery:
    case LockFrameType::kBroadcastNotice:
      return tail_bytes >= sizeof(BroadcastTail) &&
             tail_bytes <= sizeof(uint64_t) + kMaxBroadcastMessageBytes;
    default:
      return is_broadcast_frame(type) && tail_bytes == sizeof(BroadcastTail);
  }
}

}  // namespace

Result<ResourceFrame> decode_resource_frame(const Frame& frame) {
  const LockFrameType type = get_lock_frame_type(frame);
  ByteReader reader(frame.payload);
  const auto message = reader.read_struct<LockMessage>();
  if (!message || !has_valid_fields(type, message->mode, reader.get_remaining().size())) {
    return make_error(EPROTO, fmt::format("malformed lock frame of type {} with {} payload bytes",
                                          frame.type, frame.payload.size()));
  }
  ResourceFrame decoded{.type = type, .message = *message};
  if (is_broadcast_frame(type) || type == LockFrameType::kSoleHolderQuery ||
      type == LockFrameType::kSoleHolderReply || type == LockFrameType::kSnapshotQuery ||
      type == LockFrameType::kSnapshotReply || type == LockFrameType::kLengthQuery ||
      type == LockFrameType::kLengthReply || type == LockFrameType::kSummaryQuery ||
      type == LockFrameType::kSummaryReply || type == LockFrameType::kSummaryProbe ||
      type == LockFrameType::kChanges) {
    decoded.query_id = *reader.read_struct<uint64_t>();
  }
  decoded.value = reader.get_remaining();
  return decoded;
}

Result<View> read_view(ByteReader& reader) {
  const auto view = reader.read_struct<View>();
  if (!view || !is_valid_view(*view, kMaxLockServerCount)) {
    return make_error(EPROTO, "view is truncated, or has a server id or node state out of range");
  }
  return *view;
}

}  // namespace tandemfs
