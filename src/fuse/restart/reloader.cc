#include "fuse/restart/reloader.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

namespace tandemfs {
namespace {

constexpr auto kExitTimeout = std::chrono::seconds(10);
// The node process may be waiting for servers that have yet to be upgraded.
constexpr auto kStartTimeout = std::chrono::seconds(5);
constexpr int kPollIntervalMs = 10;
constexpr size_t kMaxFailedStartCount = 3;

void send_reply(pid_t requester_id, ReloadReply reply) {
  if (requester_id > 0) {
    sigqueue(requester_id, get_reload_reply_signal(), {.sival_int = static_cast<int>(reply)});
  }
}

}  // namespace

Reloader::Reloader(const SupervisorFiles& files, SupervisorLink& link,
                   ConfigurationCopy configuration, std::optional<ReceivedHandover> handover)
    : files_(files),
      link_(link),
      has_replaced_program_(handover.has_value()),
      program_path_(handover ? handover->program_path : find_program_path()),
      configuration_(std::move(configuration)) {
  link_.get_exit_request() = ExitRequest::kNone;
  if (!handover) {
    return;
  }
  phase_ = Phase::kStartingNode;
  deadline_ = Clock::now() + kStartTimeout;
  requester_id_ = handover->requester_id;
  is_rollback_ = handover->kind == Handover::Kind::kRollback;
  if (!is_rollback_) {
    previous_program_ = std::move(handover->previous_program);
    previous_configuration_ = std::move(handover->previous_configuration);
  }
}

void Reloader::handle_request(pid_t requester_id, int value, int node_socket) {
  const auto request = static_cast<ReloadRequest>(value);
  if (request != ReloadRequest::kWithoutFileLocks && request != ReloadRequest::kForced) {
    return;
  }
  send_reply(requester_id, ReloadReply::kReceived);
  if (phase_ != Phase::kIdle || files_.devices.size() < link_.connections.size()) {
    send_reply(requester_id, ReloadReply::kBusy);
    return;
  }
  requester_id_ = requester_id;
  if (const Status status = run_trial(program_path_, configuration_, files_); !status) {
    spdlog::error("the reload is refused: {}", status.error().to_string());
    finish_request(ReloadReply::kUnusableProgram);
    return;
  }
  if (kill(requester_id_, 0) != 0) {
    requester_id_ = 0;
    return;
  }
  spdlog::info("a reload waits for the exit of the node process");
  phase_ = Phase::kEndingNode;
  deadline_ = Clock::now() + kExitTimeout;
  link_.get_exit_request() =
      request == ReloadRequest::kForced ? ExitRequest::kForced : ExitRequest::kWithoutFileLocks;
  send(node_socket, "", 1, MSG_DONTWAIT | MSG_NOSIGNAL);
}

int Reloader::get_poll_timeout_ms() const { return phase_ == Phase::kIdle ? -1 : kPollIntervalMs; }

bool Reloader::update_progress() {
  const bool has_served = link_.get_failed_start_count() == 0;
  if (has_served) {
    previous_program_ = FileDescriptor();
  }
  const bool is_late = Clock::now() >= deadline_;
  if (phase_ == Phase::kStartingNode && (has_served || is_late)) {
    const ReloadReply reply = has_served ? ReloadReply::kServing : ReloadReply::kWaitsForCluster;
    finish_request(is_rollback_ ? ReloadReply::kRolledBack : reply);
  } else if (phase_ == Phase::kEndingNode && (is_late || kill(requester_id_, 0) != 0)) {
    ExitRequest request = link_.get_exit_request();
    if (request == ExitRequest::kAccepted || (is_late && request == ExitRequest::kForced)) {
      return true;
    }
    if (link_.get_exit_request().compare_exchange_strong(request, ExitRequest::kNone)) {
      spdlog::warn("the reload is cancelled");
      finish_request(ReloadReply::kNodeNotReady);
    }
  }
  return false;
}

void Reloader::handle_node_end() {
  link_.get_exit_request() = ExitRequest::kNone;
  if (link_.get_failed_start_count() == 0) {
    previous_program_ = FileDescriptor();
  }
  if (phase_ == Phase::kEndingNode) {
    spdlog::info("reloading {}; calls wait", program_path_.string());
    spdlog::error(
        "{}", execute_program(
                  program_path_,
                  {Handover::Kind::kReload, requester_id_, program_path_, configuration_}, files_)
                  .to_string());
    finish_request(ReloadReply::kUnusableProgram);
  } else if (previous_program_ && ++ended_node_count_ >= kMaxFailedStartCount) {
    spdlog::error(
        "the reloaded program cannot serve; returning to the previous one and its configuration");
    spdlog::error("{}", execute_program(fmt::format("/proc/self/fd/{}", previous_program_.get()),
                                        {Handover::Kind::kRollback, requester_id_, program_path_,
                                         previous_configuration_},
                                        files_)
                            .to_string());
  }
}

void Reloader::finish_request(ReloadReply reply) {
  send_reply(std::exchange(requester_id_, 0), reply);
  phase_ = Phase::kIdle;
}

}  // namespace tandemfs
