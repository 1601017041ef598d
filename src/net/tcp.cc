#include "net/tcp.h"

#include <spdlog/spdlog.h>
#include <sys/epoll.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

namespace tandemfs {
namespace {

namespace ip = boost::asio::ip;

constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr std::chrono::milliseconds kAcceptRetryDelay(100);

ip::tcp::endpoint make_socket_address(const Endpoint& address) {
  return {ip::make_address(address.host), address.port};
}

Endpoint make_endpoint(const ip::tcp::endpoint& address) {
  return {address.address().to_string(), address.port()};
}

// `query` is getsockname or getpeername.
std::optional<Endpoint> query_socket_address(int fd, decltype(getsockname) query) {
  ip::tcp::endpoint address;
  socklen_t size = address.capacity();
  if (query(fd, address.data(), &size) != 0 || address.data()->sa_family == AF_UNIX) {
    return std::nullopt;
  }
  return make_endpoint(address);
}

class SocketListener final : public Listener {
 public:
  SocketListener(Poller& poller, FileDescriptor descriptor, StreamFactory create_stream)
      : descriptor_(std::move(descriptor)),
        watcher_(poller, descriptor_.get(), EPOLLIN),
        create_stream_(std::move(create_stream)) {}

  Task<std::unique_ptr<Stream>> accept() override {
    while (true) {
      FileDescriptor connection(accept4(descriptor_.get(), nullptr, nullptr, kSocketFlags));
      if (connection) {
        co_return create_stream_(std::move(connection));
      }
      if (const Error error{errno}; error.code == EAGAIN) {
        co_await watcher_.wait_for_event();
      } else {
        spdlog::warn("accept on {} failed: {}", get_endpoint().to_string(), error.to_string());
        co_await sleep_for(kAcceptRetryDelay);
      }
    }
  }

  Endpoint get_endpoint() const override {
    return *query_socket_address(descriptor_.get(), getsockname);
  }

 private:
  FileDescriptor descriptor_;
  Poller::Watcher watcher_;
  StreamFactory create_stream_;
};

}  // namespace

bool is_numeric_address(const Endpoint& endpoint) {
  boost::system::error_code error;
  ip::make_address(endpoint.host, error);
  return !error;
}

Result<std::vector<Endpoint>> resolve_endpoint(const Endpoint& endpoint) {
  if (is_numeric_address(endpoint)) {
    return std::vector{endpoint};
  }
  boost::asio::io_context context;
  boost::system::error_code error;
  const auto entries =
      ip::tcp::resolver(context).resolve(endpoint.host, std::to_string(endpoint.port), error);
  if (error) {
    return make_error(EHOSTUNREACH, "cannot resolve " + endpoint.host + ": " + error.message());
  }
  std::vector<Endpoint> addresses;
  for (const auto& entry : entries) {
    addresses.push_back(make_endpoint(entry.endpoint()));
  }
  return addresses;
}

Result<Endpoint> resolve_listen_address(const Endpoint& endpoint) {
  Endpoint address = TRY(resolve_endpoint(endpoint)).front();
  // Debian's /etc/hosts gives the machine's own name this address, which no peer can reach.
  if (address.host == "127.0.1.1" && !is_numeric_address(endpoint)) {
    address.host = "0.0.0.0";
  }
  return address;
}

Task<Result<FileDescriptor>> connect_socket(Poller& poller, Endpoint address) {
  const ip::tcp::endpoint socket_address = make_socket_address(address);
  FileDescriptor descriptor(
      socket(socket_address.protocol().family(), SOCK_STREAM | kSocketFlags, 0));
  int error_code = 0;
  if (!descriptor || connect(descriptor.get(), socket_address.data(), socket_address.size()) != 0) {
    error_code = errno;
  }
  if (error_code == EINPROGRESS) {
    Poller::Watcher watcher(poller, descriptor.get(), EPOLLOUT);
    co_await watcher.wait_for_event();
    socklen_t size = sizeof(error_code);
    getsockopt(descriptor.get(), SOL_SOCKET, SO_ERROR, &error_code, &size);
  }
  // Without a listener, TCP connects a socket to itself if its source port is the target port.
  if (error_code == 0 && query_socket_address(descriptor.get(), getsockname) == address) {
    error_code = ECONNREFUSED;
  }
  if (error_code != 0) {
    co_return make_system_error(error_code, "cannot connect to " + address.to_string());
  }
  co_return std::move(descriptor);
}

Result<std::unique_ptr<Listener>> create_listener(Poller& poller, const Endpoint& endpoint,
                                                  StreamFactory create_stream) {
  const std::string context = "cannot listen on " + endpoint.to_string();
  const ip::tcp::endpoint address = make_socket_address(TRY(resolve_listen_address(endpoint)));
  FileDescriptor descriptor(socket(address.protocol().family(), SOCK_STREAM | kSocketFlags, 0));
  const int enabled = 1;
  if (!descriptor ||
      setsockopt(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) != 0 ||
      bind(descriptor.get(), address.data(), address.size()) != 0 ||
      listen(descriptor.get(), SOMAXCONN) != 0) {
    return make_system_error(errno, context);
  }
  return std::make_unique<SocketListener>(poller, std::move(descriptor), std::move(create_stream));
}

std::string get_socket_peer_name(int fd) {
  const std::optional<Endpoint> peer = query_socket_address(fd, getpeername);
  return peer ? peer->to_string() : "an unknown peer";
}

}  // namespace tandemfs
