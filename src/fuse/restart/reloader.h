#pragma once

// The supervisor's side of a reload: the trial of the installed program, the node process's exit,
// the change of the program, and a rollback if that one's node process fails before it has served.

#include <chrono>

#include "fuse/restart/program_handover.h"
#include "fuse/restart/reload_protocol.h"
#include "fuse/restart/supervisor_link.h"

namespace tandemfs {

class Reloader {
 public:
  Reloader(const SupervisorFiles& files, SupervisorLink& link, ConfigurationCopy configuration,
           std::optional<ReceivedHandover> handover);

  bool has_replaced_program() const { return has_replaced_program_; }

  // `node_socket` is the supervisor's end of SupervisorLink::message_socket.
  void handle_request(pid_t requester_id, int value, int node_socket);

  // The timeout for the supervisor's next poll.
  int get_poll_timeout_ms() const;
  // Call it after each poll. Returns whether the node process must be killed.
  bool update_progress();

  // Call it when a node process has ended and is to be replaced. It may replace this program.
  void handle_node_end();

 private:
  using Clock = std::chrono::steady_clock;
  enum class Phase : uint8_t { kIdle, kEndingNode, kStartingNode };

  void finish_request(ReloadReply reply);

  const SupervisorFiles& files_;
  SupervisorLink& link_;
  const bool has_replaced_program_;
  const std::filesystem::path program_path_;
  const ConfigurationCopy configuration_;
  std::optional<ConfigurationCopy> previous_configuration_;
  FileDescriptor previous_program_;  // Until a node process of this program has served.
  Phase phase_ = Phase::kIdle;
  Clock::time_point deadline_;  // Of the phase.
  pid_t requester_id_ = 0;
  bool is_rollback_ = false;
  size_t ended_node_count_ = 0;
};

}  // namespace tandemfs
