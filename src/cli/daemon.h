#pragma once

#include <functional>

#include "cli/metrics_server.h"
#include "net/event_loop.h"

namespace tandemfs {

// Calls `serve` with SIGPIPE ignored and the descriptor limit raised, serves the metrics, and logs
// the counters on SIGUSR1 and on return. Call it before any thread has started.
Status run_as_daemon(const Settings& settings, MetricsPortOffset port_offset, uint32_t id,
                     const std::function<Status()>& serve);

// Gives this thread, and those that it starts, the lowest real-time priority if the process may.
// Every node waits for a server, so a server should not wait for a CPU behind other work.
void raise_server_priority(const Settings& settings);

// Tells the service manager, if there is one, that this process has started.
void notify_readiness();

// Waits for SIGINT or SIGTERM, and logs it.
Task<> wait_for_stop_signal(EventLoop& loop);

// Runs `task` on `loop`. On SIGINT or SIGTERM, cancels it and returns nullopt.
std::optional<Status> run_until_termination_signal(EventLoop& loop, Task<Status> task);

}  // namespace tandemfs
