#pragma once

#include <memory>

#include "net/network.h"

namespace tandemfs {

// Forwards TCP connections between a test's processes. Destruction closes them all.
class TcpProxy {
 public:
  // Both hosts are IP addresses. Port 0 in `endpoint` selects a free port.
  TcpProxy(const Endpoint& endpoint, const Endpoint& target);
  ~TcpProxy();

  Endpoint get_endpoint() const;
  // Applies only to later connections, as a change of a host name's address does.
  void set_target(const Endpoint& target);
  // Waits for `delay` after each later read, in both directions.
  void set_delay(Duration delay);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tandemfs
