#pragma once

#include <boost/asio/local/stream_protocol.hpp>

#include "cluster/local_cluster.h"

namespace tandemfs {

// A node in a QEMU guest on Linux 6.1, which joins a local cluster of the host. The methods throw
// std::runtime_error if the guest has exited or does not answer.
class GuestNode {
 public:
  enum class Clock { kAdvancing, kFrozen };

  // Starts the guest. Writes QEMU's process ID to `directory`/qemu.pid.
  GuestNode(const Path& directory, const Path& config_path, uint32_t node_id);
  // Starts a guest that also runs the node's block server and lock server, on the volume in
  // `disk_path`.
  GuestNode(const Path& directory, const Path& disk_path, bool accepts_standby = false);
  GuestNode(const GuestNode&) = delete;
  GuestNode& operator=(const GuestNode&) = delete;
  ~GuestNode();

  // Call this before the other methods.
  void wait_for_mount();

  // Stops all processors of the guest.
  void stop_machine(Clock clock);
  void resume_machine();
  bool has_exited() const;
  void set_network_link(bool is_up);

  // Starts the calls of read_on_request.py, as soon as the guest runs.
  void request_reads();
  // Each request has two replies: the results of the calls that did not wait, and then all results.
  nlohmann::json receive_read_results();

 private:
  using Connection = boost::asio::local::stream_protocol::iostream;

  void run_monitor_command(const std::string& name, const nlohmann::json& arguments);
  void send_signal(int signal_number) const;

  Path directory_;
  Subprocess script_;
  FileDescriptor qemu_process_;  // A pidfd.
  Connection monitor_;
  Connection serial_port_;
};

}  // namespace tandemfs
