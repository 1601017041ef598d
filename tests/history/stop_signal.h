#pragma once

#include <atomic>
#include <csignal>

namespace tandemfs::history {

inline std::atomic<bool> is_stop_requested = false;

// Makes SIGINT and SIGTERM set is_stop_requested. Threads that call the filesystem block both.
inline sigset_t install_stop_handler() {
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal : {SIGINT, SIGTERM}) {
    std::signal(signal, [](int) { is_stop_requested = true; });
    ::sigaddset(&signals, signal);
  }
  return signals;
}

}  // namespace tandemfs::history
