#pragma once

#include <boost/asio/thread_pool.hpp>

#include "net/network.h"
#include "net/poller.h"

namespace tandemfs {

// The addresses of one endpoint with a host name. Connection attempts have shorter timeouts than a
// lookup or a silent address, so what one attempt has learned remains for the next.
class HostAddresses {
 public:
  using PostFunction = std::function<void(std::function<void()>)>;

  HostAddresses(Endpoint endpoint, PostFunction post_to_loop)
      : post_to_loop_(std::move(post_to_loop)), endpoint_(std::move(endpoint)) {}

  // Looks the name up. Returns the previous addresses, if any, while that is slow or fails.
  Task<Result<std::vector<Endpoint>>> resolve_addresses();

  // Later results start with the address that follows `address`.
  void record_failure(const Endpoint& address) { failed_address_ = address; }

 private:
  void start_lookup();
  Task<> wait_for_lookup();

  const PostFunction post_to_loop_;
  const Endpoint endpoint_;
  Result<std::vector<Endpoint>> addresses_ = make_error(EAGAIN);
  Endpoint failed_address_;
  bool is_lookup_running_ = false;
  WaitQueue lookup_waiters_;
  boost::asio::thread_pool thread_{1};
};

}  // namespace tandemfs
