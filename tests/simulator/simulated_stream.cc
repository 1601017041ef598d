#include "simulator/simulated_stream.h"

namespace tandemfs {
namespace {

// Bytes that the kernels of both ends buffer before the sender is blocked.
constexpr size_t kWindowBytes = 4 * kMebibyte;

struct TlsHello {
  uint64_t magic = 0x6f6c6c6568736c74;
  uint64_t cluster_key = 0;
};

}  // namespace

void SimulatedStream::send(ByteSpan bytes) {
  if (socket_->is_closed || socket_->is_peer_closed || bytes.empty()) {
    return;
  }
  if (socket_->unsent.empty()) {
    network_.sockets_with_unsent_bytes_.push_back(socket_);
  }
  append_bytes(socket_->unsent, bytes);
}

size_t SimulatedStream::get_send_buffer_bytes() const {
  size_t unread_bytes = 0;
  if (const auto peer = socket_->peer.lock()) {
    unread_bytes = peer->inbound_bytes + (peer->receivers.empty() ? peer->received_bytes : 0);
  }
  return socket_->unsent.size() + std::max(unread_bytes, kWindowBytes) - kWindowBytes;
}

Task<> SimulatedStream::wait_for_send_buffer(size_t byte_count) {
  while (!socket_->is_closed && !socket_->is_peer_closed && get_send_buffer_bytes() > byte_count) {
    co_await socket_->senders.wait();
  }
}

void SimulatedStream::notify_peer_senders() {
  if (const auto peer = socket_->peer.lock()) {
    peer->senders.notify_all();
  }
}

Bytes SimulatedStream::consume_received_bytes(size_t byte_count) {
  Bytes bytes;
  bytes.reserve(byte_count);
  while (bytes.size() < byte_count) {
    const ByteSpan segment = ByteSpan(socket_->received.front()).subspan(segment_offset_);
    const size_t count = std::min(segment.size(), byte_count - bytes.size());
    append_bytes(bytes, segment.first(count));
    segment_offset_ += count;
    if (count == segment.size()) {
      socket_->received.pop_front();
      segment_offset_ = 0;
    }
  }
  socket_->received_bytes -= byte_count;
  return bytes;
}

bool SimulatedStream::poll_input(size_t byte_count) {
  CHECK(socket_->receivers.empty());
  last_received_ = Bytes();
  notify_peer_senders();
  return socket_->is_closed || socket_->is_peer_closed || socket_->received_bytes >= byte_count;
}

Result<ByteSpan> SimulatedStream::take_input(size_t byte_count) {
  if (socket_->is_closed || socket_->received_bytes < byte_count) {
    return make_error(ECONNRESET, "connection to " + socket_->peer_host + " is closed");
  }
  last_received_ = consume_received_bytes(byte_count);
  return ByteSpan(last_received_);
}

Task<Status> SimulatedStream::start_tls() {
  const TlsHello hello{.cluster_key = socket_->process->get_options().cluster_key};
  if (socket_->is_client) {
    send(get_struct_bytes(hello));
  }
  const ByteSpan bytes = CO_TRY(co_await receive(sizeof(TlsHello)));
  const TlsHello peer_hello = *ByteReader(bytes).read_struct<TlsHello>();
  if (peer_hello.magic != hello.magic) {
    co_return make_error(EPROTO, socket_->peer_host + " did not start a TLS handshake");
  }
  if (!socket_->is_client) {
    send(get_struct_bytes(hello));
    network_.transmit_send_buffer(socket_);
  }
  if (peer_hello.cluster_key != hello.cluster_key) {
    close();
    co_return make_error(EACCES, socket_->peer_host + " has a different cluster key");
  }
  co_return {};
}

}  // namespace tandemfs
