#include "known_bugs/tcp_proxy.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/write.hpp>

namespace tandemfs {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;
using SharedSocket = std::shared_ptr<tcp::socket>;

tcp::endpoint convert_endpoint(const Endpoint& endpoint) {
  return {boost::asio::ip::make_address(endpoint.host), endpoint.port};
}

void forward_data(const SharedSocket& source, const SharedSocket& target, const Duration& delay) {
  const auto buffer = std::make_shared<std::array<char, 65536>>();
  const auto continue_or_close = [source, target, buffer, &delay](error_code error, size_t) {
    if (error) {
      source->close();
      target->close();
    } else {
      forward_data(source, target, delay);
    }
  };
  source->async_read_some(boost::asio::buffer(*buffer), [=, &delay](error_code error,
                                                                    size_t byte_count) {
    if (error) {
      continue_or_close(error, 0);
    } else {
      const auto timer = std::make_shared<boost::asio::steady_timer>(source->get_executor(), delay);
      timer->async_wait(
          [timer, target, buffer, byte_count, continue_or_close](error_code /*error*/) {
            async_write(*target, boost::asio::buffer(*buffer, byte_count), continue_or_close);
          });
    }
  });
}

}  // namespace

struct TcpProxy::State {
  void accept_connections() {
    acceptor.async_accept([this](error_code error, tcp::socket socket) {
      const auto client = std::make_shared<tcp::socket>(std::move(socket));
      const auto server = std::make_shared<tcp::socket>(thread);
      if (!error && !server->connect(target, error)) {
        client->set_option(tcp::no_delay(true));
        server->set_option(tcp::no_delay(true));
        forward_data(client, server, delay);
        forward_data(server, client, delay);
      }
      accept_connections();
    });
  }

  boost::asio::thread_pool thread{1};
  tcp::acceptor acceptor{thread};
  tcp::endpoint target;
  Duration delay{};
};

TcpProxy::TcpProxy(const Endpoint& endpoint, const Endpoint& target)
    : state_(std::make_unique<State>()) {
  state_->acceptor = tcp::acceptor(state_->thread, convert_endpoint(endpoint));
  fcntl(state_->acceptor.native_handle(), F_SETFD, FD_CLOEXEC);
  state_->target = convert_endpoint(target);
  state_->accept_connections();
}

TcpProxy::~TcpProxy() {
  state_->thread.stop();
  state_->thread.join();
}

Endpoint TcpProxy::get_endpoint() const {
  const tcp::endpoint endpoint = state_->acceptor.local_endpoint();
  return {endpoint.address().to_string(), endpoint.port()};
}

void TcpProxy::set_delay(Duration delay) {
  post(state_->thread, [this, delay] { state_->delay = delay; });
}

void TcpProxy::set_target(const Endpoint& target) {
  post(state_->thread, [this, target] { state_->target = convert_endpoint(target); });
}

}  // namespace tandemfs
