#include "net/host_addresses.h"

#include <algorithm>
#include <boost/asio/post.hpp>

#include "net/tcp.h"
#include "runtime/task_scope.h"

namespace tandemfs {
namespace {

// Below the connection timeout of the shortest lease.
constexpr Duration kRefreshTimeout = std::chrono::milliseconds(20);

}  // namespace

Task<Result<std::vector<Endpoint>>> HostAddresses::resolve_addresses() {
  if (!std::exchange(is_lookup_running_, true)) {
    start_lookup();
  }
  if (addresses_) {
    co_await run_with_timeout(wait_for_lookup(), kRefreshTimeout);
  } else {
    co_await wait_for_lookup();
  }
  std::vector<Endpoint> addresses = CO_TRY(Result<std::vector<Endpoint>>(addresses_));
  if (const auto failed = std::ranges::find(addresses, failed_address_);
      failed != addresses.end()) {
    std::ranges::rotate(addresses, failed + 1);
  }
  co_return addresses;
}

void HostAddresses::start_lookup() {
  boost::asio::post(thread_, [this] {
    post_to_loop_([this, addresses = resolve_endpoint(endpoint_)] {
      if (addresses || !addresses_) {
        addresses_ = addresses;
      }
      is_lookup_running_ = false;
      lookup_waiters_.notify_all();
    });
  });
}

Task<> HostAddresses::wait_for_lookup() {
  while (is_lookup_running_) {
    co_await lookup_waiters_.wait();
  }
}

}  // namespace tandemfs
