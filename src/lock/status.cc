#include "lock/status.h"

#include "lock/lock_protocol.h"

namespace tandemfs {
namespace {

// The only frame of the status service: StatusHeader, View, then ContendedResource entries.
constexpr uint16_t kStatusFrameType = 1;

struct StatusHeader {
  uint64_t server_id = 0;
  uint64_t instance = 0;
  LockCounts counts;
};

Result<LockServerStatus> decode_status(const Frame& frame) {
  ByteReader reader(frame.payload);
  const auto header = reader.read_struct<StatusHeader>();
  if (frame.type != kStatusFrameType || !header || header->server_id >= kMaxLockServerCount) {
    return make_error(EPROTO, "lock server status has a malformed header");
  }
  const View view = TRY(read_view(reader));
  LockServerStatus status{.server_id = static_cast<uint32_t>(header->server_id),
                          .instance = header->instance,
                          .view = view,
                          .counts = header->counts};
  while (!reader.empty()) {
    const auto resource = reader.read_struct<ContendedResource>();
    if (!resource || status.contended_resources.size() == kMaxContendedResourceCount) {
      return make_error(EPROTO, "lock server status has a malformed resource list");
    }
    status.contended_resources.push_back(*resource);
  }
  return status;
}

}  // namespace

void send_lock_server_status(Stream& stream, const LockServerStatus& status) {
  Bytes body;
  append_struct(body, StatusHeader{status.server_id, status.instance, status.counts});
  append_struct(body, status.view);
  for (const ContendedResource& resource : status.contended_resources) {
    append_struct(body, resource);
  }
  send_frame(stream, kStatusFrameType, body);
}

Task<Result<LockServerStatus>> query_lock_server(Network& network, Endpoint endpoint) {
  const auto stream =
      CO_TRY(co_await connect_to_service(network, std::move(endpoint), Service::kStatus));
  const Frame frame = CO_TRY(co_await receive_frame(*stream));
  co_return decode_status(frame);
}

}  // namespace tandemfs
