#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "net/network.h"
#include "simulator/random.h"

namespace tandemfs {

class SimulatedListener;
class SimulatedProcess;
class Simulator;
struct SimulatedSocket;

// TCP between named hosts. A partition holds bytes, closes and connects until it is healed, as
// retransmission does; it never loses or reorders bytes within a connection.
class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(Simulator& simulator) : simulator_(simulator) {}

  // One-way latency.
  void set_latency(const LatencyDistribution& latency) { latency_ = latency; }
  // Adds half of `round_trip` to the latency in each direction between two hosts.
  void set_link_delay(const std::string& first_host, const std::string& second_host,
                      Duration round_trip) {
    link_delays_[{first_host, second_host}] = round_trip / 2;
    link_delays_[{second_host, first_host}] = round_trip / 2;
  }
  // The segments that `host` sends and receives share one queue, in which each takes
  // `segment_time`.
  void set_segment_time(const std::string& host, Duration segment_time) {
    host_queues_[host].segment_time = segment_time;
  }
  // Each of their bytes takes `byte_time` more, which limits the host's bandwidth.
  void set_byte_time(const std::string& host, Duration byte_time) {
    host_queues_[host].byte_time = byte_time;
  }
  // Each of those segments also waits this long, as it would behind other traffic.
  void set_queue_delay(const std::string& host, Duration delay) {
    host_queues_[host].delay = delay;
  }

  void partition(const std::string& first_host, const std::string& second_host);
  void partition_one_way(const std::string& source_host, const std::string& destination_host);
  // Partitions `host` from every other host, present or future.
  void isolate(const std::string& host) { isolated_hosts_.insert(host); }
  // Removes the partitions between two hosts, in both directions.
  void heal(const std::string& first_host, const std::string& second_host);
  // Undoes `isolate`.
  void end_isolation(const std::string& host);
  void heal_all();

  // Resets the connections between two hosts. Bytes in flight are lost.
  void reset_connections(const std::string& first_host, const std::string& second_host);

  uint64_t get_transmitted_bytes() const { return transmitted_bytes_; }

 private:
  friend class SimulatedListener;
  friend class SimulatedProcess;
  friend class SimulatedStream;
  friend class Simulator;

  using SocketPointer = std::shared_ptr<SimulatedSocket>;

  struct HostQueue {
    Duration segment_time{};
    Duration byte_time{};
    Duration delay{};
    Duration end_time{};  // Of the last queued segment.
  };

  Task<Result<std::unique_ptr<Stream>>> connect(SimulatedProcess& process, Endpoint endpoint);
  Result<std::unique_ptr<Listener>> listen(SimulatedProcess& process, uint16_t port);
  void power_on_host(const std::string& host);
  void disconnect_process(SimulatedProcess& process, bool is_host_powered_off);

  bool is_reachable(const std::string& source_host, const std::string& destination_host) const;
  Duration draw_latency(const std::string& source_host, const std::string& destination_host);
  void transmit_send_buffers();
  void transmit_send_buffer(const SocketPointer& socket);
  // Returns the time from now until the segment leaves the queue of `host`.
  Duration enqueue_segment(const std::string& host, size_t byte_count);
  // An empty `segment` is the end of the stream.
  void transmit_segment(const SocketPointer& destination, Bytes segment);
  void deliver_segments(const SocketPointer& destination);
  void retransmit_held_segments();
  void close_socket(const SocketPointer& socket);

  Simulator& simulator_;
  LatencyDistribution latency_;
  std::map<std::pair<std::string, std::string>, Duration> link_delays_;
  std::map<std::string, HostQueue> host_queues_;
  std::set<std::pair<std::string, std::string>> partitions_;
  std::set<std::string> isolated_hosts_;
  std::set<std::string> powered_off_hosts_;
  std::map<std::pair<std::string, uint16_t>, SimulatedListener*> listeners_;
  std::map<uint64_t, SocketPointer> open_sockets_;
  std::vector<SocketPointer> sockets_with_unsent_bytes_;
  std::vector<SocketPointer> sockets_with_held_segments_;
  uint64_t next_socket_id_ = 0;
  uint16_t next_free_port_ = 40000;
  uint64_t transmitted_bytes_ = 0;
};

}  // namespace tandemfs
