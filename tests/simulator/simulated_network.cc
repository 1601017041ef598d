#include "simulator/simulated_network.h"

#include "base/checksum.h"
#include "base/counter.h"
#include "simulator/simulated_stream.h"

namespace tandemfs {
namespace {

constexpr std::chrono::milliseconds kConnectRetransmitInterval(200);
constexpr double kSegmentSplitProbability = 0.05;
constexpr size_t kTracedBytesPerSegment = 256;

Counter send_count("simulator.sends");

}  // namespace

class SimulatedListener final : public Listener {
 public:
  SimulatedListener(SimulatedNetwork& network, SimulatedProcess& process, uint16_t port)
      : network_(network), process_(process), port_(port) {}
  ~SimulatedListener() override {
    std::erase_if(network_.listeners_, [this](const auto& entry) { return entry.second == this; });
  }

  Task<std::unique_ptr<Stream>> accept() override {
    while (backlog_.empty()) {
      co_await acceptors_.wait();
    }
    auto stream = std::move(backlog_.front());
    backlog_.pop_front();
    co_return stream;
  }
  Endpoint get_endpoint() const override { return {process_.get_host(), port_}; }

  SimulatedProcess& get_process() const { return process_; }
  void add_to_backlog(std::unique_ptr<Stream> stream) {
    backlog_.push_back(std::move(stream));
    acceptors_.notify_all();
  }

 private:
  SimulatedNetwork& network_;
  SimulatedProcess& process_;
  uint16_t port_;
  std::deque<std::unique_ptr<Stream>> backlog_;
  WaitQueue acceptors_;
};

void SimulatedNetwork::partition(const std::string& first_host, const std::string& second_host) {
  partition_one_way(first_host, second_host);
  partition_one_way(second_host, first_host);
}

void SimulatedNetwork::partition_one_way(const std::string& source_host,
                                         const std::string& destination_host) {
  partitions_.emplace(source_host, destination_host);
}

void SimulatedNetwork::heal(const std::string& first_host, const std::string& second_host) {
  partitions_.erase({first_host, second_host});
  partitions_.erase({second_host, first_host});
  retransmit_held_segments();
}

void SimulatedNetwork::end_isolation(const std::string& host) {
  isolated_hosts_.erase(host);
  retransmit_held_segments();
}

void SimulatedNetwork::heal_all() {
  partitions_.clear();
  isolated_hosts_.clear();
  retransmit_held_segments();
}

void SimulatedNetwork::reset_connections(const std::string& first_host,
                                         const std::string& second_host) {
  for (const auto& [id, socket] : open_sockets_) {
    if (std::minmax(socket->process->get_host(), socket->peer_host) ==
        std::minmax(first_host, second_host)) {
      socket->inbound.clear();
      socket->inbound_bytes = 0;
      socket->is_reset = true;
      transmit_segment(socket, {});
    }
  }
}

bool SimulatedNetwork::is_reachable(const std::string& source_host,
                                    const std::string& destination_host) const {
  if (source_host == destination_host) {
    return true;
  }
  return !isolated_hosts_.contains(source_host) && !isolated_hosts_.contains(destination_host) &&
         !powered_off_hosts_.contains(source_host) &&
         !powered_off_hosts_.contains(destination_host) &&
         (partitions_.empty() || !partitions_.contains({source_host, destination_host}));
}

Task<Result<std::unique_ptr<Stream>>> SimulatedNetwork::connect(SimulatedProcess& process,
                                                                Endpoint endpoint) {
  co_await sleep_for(2 * draw_latency(process.get_host(), endpoint.host));
  while (!is_reachable(process.get_host(), endpoint.host) ||
         !is_reachable(endpoint.host, process.get_host())) {
    co_await sleep_for(kConnectRetransmitInterval);
  }
  const auto listener = listeners_.find({endpoint.host, endpoint.port});
  if (listener == listeners_.end()) {
    co_return make_error(ECONNREFUSED, "connection to " + endpoint.to_string() + " refused");
  }
  const auto create_socket = [this](SimulatedProcess& owner, const std::string& peer_host) {
    auto socket = std::make_shared<SimulatedSocket>();
    socket->id = next_socket_id_++;
    socket->process = &owner;
    socket->peer_host = peer_host;
    open_sockets_.emplace(socket->id, socket);
    return socket;
  };
  const SocketPointer client = create_socket(process, endpoint.host);
  const SocketPointer server = create_socket(listener->second->get_process(), process.get_host());
  client->is_client = true;
  client->peer = server;
  server->peer = client;
  listener->second->add_to_backlog(std::make_unique<SimulatedStream>(*this, server));
  co_return std::make_unique<SimulatedStream>(*this, client);
}

Result<std::unique_ptr<Listener>> SimulatedNetwork::listen(SimulatedProcess& process,
                                                           uint16_t port) {
  if (port == 0) {
    port = next_free_port_++;
  }
  if (listeners_.contains({process.get_host(), port})) {
    return make_error(EADDRINUSE, "port " + std::to_string(port) + " is in use");
  }
  auto listener = std::make_unique<SimulatedListener>(*this, process, port);
  listeners_[{process.get_host(), port}] = listener.get();
  return listener;
}

void SimulatedNetwork::power_on_host(const std::string& host) {
  if (powered_off_hosts_.erase(host) > 0) {
    retransmit_held_segments();
  }
}

void SimulatedNetwork::disconnect_process(SimulatedProcess& process, bool is_host_powered_off) {
  if (is_host_powered_off) {
    powered_off_hosts_.insert(process.get_host());
  }
  std::erase_if(listeners_,
                [&](const auto& entry) { return &entry.second->get_process() == &process; });
  for (auto next = open_sockets_.begin(); next != open_sockets_.end();) {
    const SocketPointer socket = (next++)->second;
    if (socket->process != &process) {
      continue;
    }
    // A host that loses power retransmits nothing.
    if (const auto peer = socket->peer.lock(); peer && is_host_powered_off) {
      peer->inbound.clear();
      peer->inbound_bytes = 0;
      peer->is_reset = true;
    }
    close_socket(socket);
  }
}

void SimulatedNetwork::close_socket(const SocketPointer& socket) {
  if (std::exchange(socket->is_closed, true)) {
    return;
  }
  socket->unsent.clear();
  socket->receivers.notify_all();
  socket->senders.notify_all();
  if (const auto peer = socket->peer.lock()) {
    peer->is_reset |= socket->received_bytes > 0;
    transmit_segment(peer, {});
  }
  open_sockets_.erase(socket->id);
}

void SimulatedNetwork::transmit_send_buffers() {
  for (const SocketPointer& socket : sockets_with_unsent_bytes_) {
    transmit_send_buffer(socket);
  }
  sockets_with_unsent_bytes_.clear();
}

void SimulatedNetwork::transmit_send_buffer(const SocketPointer& socket) {
  ++socket->flush_count;
  Bytes bytes = std::exchange(socket->unsent, {});
  socket->senders.notify_all();
  const SocketPointer peer = socket->peer.lock();
  if (bytes.empty() || !peer) {
    return;
  }
  transmitted_bytes_ += bytes.size();
  send_count.add();
  simulator_.add_to_trace(compute_checksum(
      ByteSpan(bytes).first(std::min(bytes.size(), kTracedBytesPerSegment)), bytes.size()));
  Random& random = simulator_.get_random();
  if (bytes.size() > 1 && random.draw_chance(kSegmentSplitProbability)) {
    const auto split =
        bytes.begin() + static_cast<int64_t>(random.draw_between(1, bytes.size() - 1));
    transmit_segment(peer, Bytes(bytes.begin(), split));
    bytes.erase(bytes.begin(), split);
  }
  transmit_segment(peer, std::move(bytes));
}

Duration SimulatedNetwork::draw_latency(const std::string& source_host,
                                        const std::string& destination_host) {
  const Duration latency = latency_.draw(simulator_.get_random());
  const auto delay = link_delays_.empty() ? link_delays_.end()
                                          : link_delays_.find({source_host, destination_host});
  return delay == link_delays_.end() ? latency : latency + delay->second;
}

Duration SimulatedNetwork::enqueue_segment(const std::string& host, size_t byte_count) {
  const auto found = host_queues_.find(host);
  if (found == host_queues_.end()) {
    return {};
  }
  HostQueue& queue = found->second;
  const Duration now = simulator_.get_elapsed_time();
  queue.end_time = std::max(queue.end_time, now) + queue.segment_time +
                   queue.byte_time * static_cast<int64_t>(byte_count);
  return queue.end_time - now + queue.delay;
}

void SimulatedNetwork::transmit_segment(const SocketPointer& destination, Bytes segment) {
  const Duration latency = draw_latency(destination->peer_host, destination->process->get_host()) +
                           enqueue_segment(destination->peer_host, segment.size()) +
                           enqueue_segment(destination->process->get_host(), segment.size());
  destination->inbound_bytes += segment.size();
  destination->inbound.push_back({simulator_.get_elapsed_time() + latency, std::move(segment)});
  simulator_.schedule(latency, [this, destination] { deliver_segments(destination); });
}

void SimulatedNetwork::deliver_segments(const SocketPointer& destination) {
  if (!is_reachable(destination->peer_host, destination->process->get_host())) {
    if (!std::exchange(destination->has_held_segments, true)) {
      sockets_with_held_segments_.push_back(destination);
    }
    return;
  }
  auto& inbound = destination->inbound;
  while (!inbound.empty() && inbound.front().arrival_time <= simulator_.get_elapsed_time()) {
    Bytes bytes = std::move(inbound.front().bytes);
    inbound.pop_front();
    destination->inbound_bytes -= bytes.size();
    if (bytes.empty()) {
      destination->is_peer_closed = true;
      destination->senders.notify_all();
    } else if (!destination->is_closed && !destination->is_peer_closed) {
      destination->received_bytes += bytes.size();
      destination->received.push_back(std::move(bytes));
    }
    destination->receivers.notify_all();
  }
}

void SimulatedNetwork::retransmit_held_segments() {
  for (const SocketPointer& socket : std::exchange(sockets_with_held_segments_, {})) {
    socket->has_held_segments = false;
    simulator_.schedule(latency_.draw(simulator_.get_random()),
                        [this, socket] { deliver_segments(socket); });
  }
}

}  // namespace tandemfs
