#pragma once

// Between `tandemfs reload` and a supervisor, which may be different builds. Each message is the
// value of a queued signal. A supervisor that cannot reload ignores the signal.

#include <csignal>

namespace tandemfs {

inline constexpr int kReloadSignal = SIGUSR2;

enum class ReloadRequest : int { kWithoutFileLocks = 0x7466'0001, kForced };

// Unlike kReloadSignal, it has a queue.
inline int get_reload_reply_signal() { return SIGRTMIN; }

// kReceived precedes one of the others.
enum class ReloadReply : int {  // NOLINT(performance-enum-size)
  kReceived,
  kServing,
  kWaitsForCluster,
  kBusy,
  kUnusableProgram,
  kNodeNotReady,
  kRolledBack,
};

}  // namespace tandemfs
