#pragma once

#include <deque>

#include "simulator/simulator.h"

namespace tandemfs {

// One end of a connection. The network and the Stream share it.
struct SimulatedSocket {
  struct Segment {
    Duration arrival_time;
    Bytes bytes;
  };

  uint64_t id = 0;
  SimulatedProcess* process = nullptr;
  bool is_client = false;
  std::string peer_host;
  std::weak_ptr<SimulatedSocket> peer;

  Bytes unsent;
  uint64_t flush_count = 0;
  std::deque<Segment> inbound;
  size_t inbound_bytes = 0;
  bool has_held_segments = false;
  std::deque<Bytes> received;
  size_t received_bytes = 0;

  bool is_closed = false;
  bool is_peer_closed = false;
  bool is_reset = false;  // The empty segment that ends the input is an RST instead of a FIN.
  WaitQueue receivers;
  WaitQueue senders;
};

class SimulatedStream final : public Stream {
 public:
  SimulatedStream(SimulatedNetwork& network, std::shared_ptr<SimulatedSocket> socket)
      : network_(network), socket_(std::move(socket)) {}
  ~SimulatedStream() override { close(); }

  void send(ByteSpan bytes) override;
  uint64_t get_flush_count() const override { return socket_->flush_count; }
  Task<> wait_for_send_buffer(size_t byte_count) override;
  bool poll_input(size_t byte_count) override;
  WaitQueue& get_input_queue() override { return socket_->receivers; }
  Result<ByteSpan> take_input(size_t byte_count) override;
  Task<Status> start_tls() override;
  void close() override { network_.close_socket(socket_); }
  std::string get_peer_name() const override { return socket_->peer_host; }
  bool is_peer_host_responsive() const override {
    const std::string& host = socket_->process->get_host();
    return network_.is_reachable(host, socket_->peer_host) &&
           network_.is_reachable(socket_->peer_host, host);
  }
  bool has_received_fin() const override { return socket_->is_peer_closed && !socket_->is_reset; }

 private:
  size_t get_send_buffer_bytes() const;
  void notify_peer_senders();
  Bytes consume_received_bytes(size_t byte_count);

  SimulatedNetwork& network_;
  std::shared_ptr<SimulatedSocket> socket_;
  // Bytes of the first received segment that are already consumed.
  size_t segment_offset_ = 0;
  Bytes last_received_;
};

}  // namespace tandemfs
