#pragma once

// Message framing and the connection handshake of the lock, membership and status protocols.

#include "net/network.h"

namespace tandemfs {

inline constexpr size_t kMaxFramePayloadBytes = kMebibyte;

struct Frame {
  uint16_t type = 0;
  ByteSpan payload;  // Valid until the next receive on the stream.
};

// Sends one frame whose payload is `body` followed by `tail`, at most kMaxFramePayloadBytes.
void send_frame(Stream& stream, uint16_t type, ByteSpan body, ByteSpan tail = {});

// The condition that a whole frame has arrived, or that the stream has failed.
struct FrameArrival {
  Stream& stream;
  std::optional<uint32_t> payload_bytes;  // Set once the header has been consumed.
  Result<Frame> frame;

  bool operator()();
};

struct FrameAwaiter : ConditionAwaiter<FrameArrival> {
  Result<Frame> await_resume() { return std::move(get_condition().frame); }
};

// Fails with EPROTO for a payload above kMaxFramePayloadBytes. After a failure or a cancellation
// the stream may be in the middle of a frame, so close it.
inline FrameAwaiter receive_frame(Stream& stream) {
  return {stream.get_input_queue().wait_for_condition(FrameArrival{stream})};
}

// kAdmissionReport has the same number and messages in every protocol version, and accepts any.
enum class Service : uint16_t { kMembership, kLock, kStatus, kAdmissionReport };

// Connects, authenticates and selects `service`. Has no timeout. Fails with EACCES for a wrong
// key, with EPROTONOSUPPORT for another protocol version, and with EPROTO if the peer is not a lock
// server.
Task<Result<std::unique_ptr<Stream>>> connect_to_service(Network& network, Endpoint endpoint,
                                                         Service service);

// The server's side of connect_to_service. Fails with ETIMEDOUT if the peer does not complete
// the handshake within 10 s.
Task<Result<Service>> accept_service(Stream& stream);

}  // namespace tandemfs
