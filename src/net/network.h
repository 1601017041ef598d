#pragma once

// The byte-stream interface that all protocols use. It has a TCP and TLS implementation and a
// simulated one. Every object belongs to the scheduler that was current when it was created.

#include <memory>
#include <string>

#include "base/bytes.h"
#include "base/result.h"
#include "runtime/wait.h"

namespace tandemfs {

struct Endpoint {
  std::string host;
  uint16_t port = 0;

  std::string to_string() const {
    const bool is_ipv6 = host.find(':') != std::string::npos;
    return (is_ipv6 ? "[" + host + "]" : host) + ":" + std::to_string(port);
  }
  bool operator==(const Endpoint&) const = default;
};

// An ordered, reliable connection. Destruction closes it. One coroutine may receive at a time.
class Stream {
 public:
  virtual ~Stream() = default;

  // Copies `bytes` to the send buffer, which is transmitted once the scheduler has no ready
  // coroutine, so that the messages of one loop iteration share a system call. A long message may
  // start at once. Does nothing on a closed stream.
  virtual void send(ByteSpan bytes) = 0;
  // Increases before any byte leaves the send buffer.
  virtual uint64_t get_flush_count() const = 0;

  // Waits until the send buffer holds at most `byte_count` bytes or the stream is closed.
  virtual Task<> wait_for_send_buffer(size_t byte_count) = 0;

  // Returns whether take_input(byte_count) has a result. If not, a change notifies the input queue.
  virtual bool poll_input(size_t byte_count) = 0;
  virtual WaitQueue& get_input_queue() = 0;
  auto wait_for_input(size_t byte_count) {
    return get_input_queue().wait_for_condition([=, this] { return poll_input(byte_count); });
  }
  // Consumes the next `byte_count` bytes, after poll_input has returned true. The span is valid
  // until the next poll. Fails if the stream is closed and too few bytes remain.
  virtual Result<ByteSpan> take_input(size_t byte_count) = 0;

  Task<Result<ByteSpan>> receive(size_t byte_count) {
    co_await wait_for_input(byte_count);
    co_return take_input(byte_count);
  }

  // Sends what is buffered as plain text, then performs the TLS-PSK handshake with the cluster
  // key, as the client if this end connected. Fails with EACCES if the keys differ.
  virtual Task<Status> start_tls() = 0;

  // Discards unsent bytes, and fails pending and later calls of receive.
  virtual void close() = 0;
  // As close, after it has sent the send buffer and TLS's closure alert as far as that needs no
  // wait.
  virtual void shut_down() { close(); }

  virtual std::string get_peer_name() const = 0;

  // Whether the peer's host acknowledges what is sent, as it does while its process is paused.
  virtual bool is_peer_host_responsive() const = 0;

  // Whether the input has ended with the peer's FIN, and not with a reset or a timeout. The host of
  // a killed process sends a FIN only if that process has read all its input.
  virtual bool has_received_fin() const = 0;

  // A time, no later than now, by which the bytes that receive has returned had reached this host.
  virtual Instant get_arrival_time() const { return get_time(); }
};

class Listener {
 public:
  virtual ~Listener() = default;
  virtual Task<std::unique_ptr<Stream>> accept() = 0;
  virtual Endpoint get_endpoint() const = 0;
};

class Network {
 public:
  virtual ~Network() = default;
  // Has no timeout of its own; use run_with_timeout.
  virtual Task<Result<std::unique_ptr<Stream>>> connect(Endpoint endpoint) = 0;
  // Port 0 selects a free port.
  virtual Result<std::unique_ptr<Listener>> listen(const Endpoint& endpoint) = 0;
};

}  // namespace tandemfs
