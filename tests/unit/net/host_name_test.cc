#include <gtest/gtest.h>
#include <netdb.h>

#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <shared_mutex>

#include "net/event_loop.h"
#include "runtime/task_scope.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// A lookup of a name that ends in .test waits while this is locked exclusively.
std::shared_mutex name_server_mutex;
std::atomic<const char*> server_address;

}  // namespace

// The linker redirects getaddrinfo to resolve_test_name.
int resolve_real_name(const char*, const char*, const addrinfo*,
                      addrinfo**) asm("__real_getaddrinfo");
int resolve_test_name(const char*, const char*, const addrinfo*,
                      addrinfo**) asm("__wrap_getaddrinfo");

int resolve_test_name(const char* name, const char* service, const addrinfo* hints,
                      addrinfo** result) {
  if (name == nullptr || !std::string_view(name).ends_with(".test")) {
    return resolve_real_name(name, service, hints, result);
  }
  const std::shared_lock lock(name_server_mutex);
  const int error = resolve_real_name(server_address, service, hints, result);
  return error == 0 && std::string_view(name) == "multihomed.test"
             ? resolve_real_name("127.0.0.1", service, hints, &(*result)->ai_next)
             : error;
}

namespace {

class HostNameTest : public testing::Test {
 protected:
  HostNameTest() { server_address = "127.0.0.1"; }

  bool can_connect(const std::string& host, Duration timeout) {
    const auto stream = loop.run(run_with_timeout(loop.connect({host, port}), timeout));
    return stream && *stream;
  }

  // Retries with a timeout for each attempt, as every client does.
  bool can_connect_with_retries(const std::string& host) {
    const auto deadline = std::chrono::steady_clock::now() + 10s;
    while (std::chrono::steady_clock::now() < deadline) {
      if (can_connect(host, 200ms)) {
        return true;
      }
    }
    return false;
  }

  EventLoop loop{generate_cluster_key()};
  const std::unique_ptr<Listener> listener = loop.listen({"127.0.0.1", 0}).value();
  const uint16_t port = listener->get_endpoint().port;
};

TEST_F(HostNameTest, FirstConnectionUsesAnEarlierLookup) {
  loop.run(loop.resolve_host_name({"server.test", port}));
  const std::unique_lock lock(name_server_mutex);
  EXPECT_TRUE(can_connect("server.test", 10s));
}

TEST_F(HostNameTest, SlowLookupDoesNotPreventAReconnection) {
  ASSERT_TRUE(can_connect("server.test", 60s));
  const std::unique_lock lock(name_server_mutex);
  EXPECT_TRUE(can_connect("server.test", 10s));
}

TEST_F(HostNameTest, SlowLookupDelaysNoOtherName) {
  const std::unique_lock lock(name_server_mutex);
  EXPECT_FALSE(can_connect("spare.test", 200ms));
  EXPECT_TRUE(can_connect("localhost", 10s));
}

TEST_F(HostNameTest, ChangedAddressIsUsed) {
  server_address = "127.0.0.2";
  EXPECT_FALSE(can_connect("server.test", 60s));
  server_address = "127.0.0.1";
  EXPECT_TRUE(can_connect_with_retries("server.test"));
}

TEST_F(HostNameTest, SilentFirstAddressDoesNotHideTheSecond) {
  // A listener with a full queue drops further connection requests.
  using boost::asio::ip::tcp;
  boost::asio::io_context context;
  const tcp::endpoint silent_endpoint(boost::asio::ip::make_address("127.0.0.2"), port);
  tcp::acceptor acceptor(context, silent_endpoint);
  acceptor.listen(0);
  tcp::socket queued_socket(context);
  queued_socket.connect(silent_endpoint);
  server_address = "127.0.0.2";
  EXPECT_TRUE(can_connect_with_retries("multihomed.test"));
}

}  // namespace
}  // namespace tandemfs
