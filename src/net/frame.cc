#include "net/frame.h"

#include <fmt/format.h>

#include "base/check.h"
#include "base/versions.h"
#include "runtime/task_scope.h"

namespace tandemfs {
namespace {

constexpr uint32_t kHelloMagic = 0x53464454;  // "TDFS"
constexpr std::chrono::seconds kHandshakeTimeout(10);

struct FrameHeader {
  uint32_t payload_bytes = 0;
  uint16_t type = 0;
  uint16_t reserved = 0;
};

// The first message in each direction. Its layout is the same in every protocol version.
struct Hello {
  uint32_t magic = kHelloMagic;
  uint16_t version = static_cast<uint16_t>(get_versions().lock_protocol);
  Service service = Service::kMembership;
};

Task<Result<Hello>> receive_hello(Stream& stream) {
  const ByteSpan bytes = CO_TRY(co_await stream.receive(sizeof(Hello)));
  co_return *ByteReader(bytes).read_struct<Hello>();
}

Status validate_hello(const Hello& hello, const Stream& stream) {
  if (hello.magic != kHelloMagic || hello.service > Service::kAdmissionReport) {
    return make_error(EPROTO, fmt::format("{} sent an invalid hello", stream.get_peer_name()));
  }
  if (hello.version != Hello().version && hello.service != Service::kAdmissionReport) {
    return make_error(
        EPROTONOSUPPORT,
        fmt::format("{} uses protocol version {}, expected {}; upgrade the older side",
                    stream.get_peer_name(), hello.version, Hello().version));
  }
  return {};
}

Task<Result<Service>> perform_server_handshake(Stream& stream) {
  CO_TRY(co_await stream.start_tls());
  const Hello hello = CO_TRY(co_await receive_hello(stream));
  // Also answers an invalid hello, so that the client can report the server's version.
  stream.send(get_struct_bytes(Hello{.service = hello.service}));
  if (Status status = validate_hello(hello, stream); !status) {
    co_await stream.wait_for_send_buffer(0);
    co_return tl::unexpected(std::move(status.error()));
  }
  co_return hello.service;
}

}  // namespace

void send_frame(Stream& stream, uint16_t type, ByteSpan body, ByteSpan tail) {
  const size_t payload_bytes = body.size() + tail.size();
  CHECK(payload_bytes <= kMaxFramePayloadBytes);
  stream.send(get_struct_bytes(
      FrameHeader{.payload_bytes = static_cast<uint32_t>(payload_bytes), .type = type}));
  stream.send(body);
  if (!tail.empty()) {
    stream.send(tail);
  }
}

bool FrameArrival::operator()() {
  while (stream.poll_input(payload_bytes.value_or(sizeof(FrameHeader)))) {
    Result<ByteSpan> bytes = stream.take_input(payload_bytes.value_or(sizeof(FrameHeader)));
    if (!bytes) {
      frame = tl::unexpected(std::move(bytes.error()));
      return true;
    }
    if (payload_bytes) {
      frame->payload = *bytes;
      return true;
    }
    const FrameHeader header = *ByteReader(*bytes).read_struct<FrameHeader>();
    if (header.payload_bytes > kMaxFramePayloadBytes) {
      frame = make_error(
          EPROTO, fmt::format("{} sent a frame of {} bytes; the limit is {}",
                              stream.get_peer_name(), header.payload_bytes, kMaxFramePayloadBytes));
      return true;
    }
    frame->type = header.type;
    payload_bytes = header.payload_bytes;
  }
  return false;
}

Task<Result<std::unique_ptr<Stream>>> connect_to_service(Network& network, Endpoint endpoint,
                                                         Service service) {
  std::unique_ptr<Stream> stream = CO_TRY(co_await network.connect(std::move(endpoint)));
  CO_TRY(co_await stream->start_tls());
  stream->send(get_struct_bytes(Hello{.service = service}));
  const Hello hello = CO_TRY(co_await receive_hello(*stream));
  CO_TRY(validate_hello(hello, *stream));
  co_return std::move(stream);
}

Task<Result<Service>> accept_service(Stream& stream) {
  auto result = co_await run_with_timeout(perform_server_handshake(stream), kHandshakeTimeout);
  if (!result) {
    co_return make_error(ETIMEDOUT, fmt::format("{} did not complete the handshake within {} s",
                                                stream.get_peer_name(), kHandshakeTimeout.count()));
  }
  co_return std::move(*result);
}

}  // namespace tandemfs
