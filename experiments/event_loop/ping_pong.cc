// Compares EventLoop with Asio's reactor and asio::ssl. Two threads exchange batches of messages
// over loopback; each message is sent and received by a call of its own, as in the protocols.
// Results are in journal/event-loop.md.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <boost/asio.hpp>
#include <boost/asio/ssl.hpp>
#include <thread>

#include "base/check.h"
#include "net/event_loop.h"

namespace tandemfs {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

struct Options {
  bool use_asio = false;
  bool use_tls = false;
  size_t message_bytes = 64;
  size_t batch_size = 1;
  size_t round_count = 50000;
  int polling_us = 0;
};

Task<> exchange_messages(Stream& stream, const Options& options, bool is_client) {
  if (options.use_tls) {
    CHECK(co_await stream.start_tls());
  }
  const Bytes request(options.message_bytes);
  for (size_t round = 0; round < options.round_count; ++round) {
    for (size_t index = 0; is_client && index < options.batch_size; ++index) {
      stream.send(request);
    }
    for (size_t index = 0; index < options.batch_size; ++index) {
      const ByteSpan message = (co_await stream.receive(options.message_bytes)).value();
      if (!is_client) {
        stream.send(message);
      }
    }
  }
  co_await stream.wait_for_send_buffer(0);
}

void run_event_loops(const Options& options) {
  const ClusterKey key = generate_cluster_key();
  EventLoop client_loop(key);
  EventLoop server_loop(key);
  client_loop.set_polling_duration(std::chrono::microseconds(options.polling_us));
  server_loop.set_polling_duration(std::chrono::microseconds(options.polling_us));
  const auto listener = server_loop.listen({"127.0.0.1", 0}).value();
  const auto client = client_loop.run(client_loop.connect(listener->get_endpoint())).value();
  const auto server = server_loop.run(listener->accept());
  const std::jthread thread([&] { server_loop.run(exchange_messages(*server, options, false)); });
  client_loop.run(exchange_messages(*client, options, true));
}

// Asio's best case: one read and one write for a whole batch, with no framing.
template <typename AsioStream>
asio::awaitable<void> exchange_batches(AsioStream& stream, const Options& options, bool is_client) {
  Bytes batch(options.message_bytes * options.batch_size);
  for (size_t step = is_client ? 0 : 1, end = step + 2 * options.round_count; step < end; ++step) {
    if (step % 2 == 0) {
      co_await asio::async_write(stream, asio::buffer(batch), asio::use_awaitable);
    } else {
      co_await asio::async_read(stream, asio::buffer(batch), asio::use_awaitable);
    }
  }
}

unsigned get_secret(SSL* /*session*/, const char* /*identity*/, unsigned char* secret,
                    unsigned /*capacity*/) {
  constexpr unsigned kSecretBytes = 32;
  std::fill_n(secret, kSecretBytes, 1);
  return kSecretBytes;
}

void run_asio_peer(asio::io_context& context, tcp::socket& socket, const Options& options,
                   bool is_client) {
  socket.set_option(tcp::no_delay(true));
  asio::ssl::context tls_context(asio::ssl::context::tlsv13);
  SSL_CTX_set_ciphersuites(tls_context.native_handle(), "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set_psk_server_callback(tls_context.native_handle(), get_secret);
  SSL_CTX_set_psk_client_callback(tls_context.native_handle(),
                                  [](SSL* session, const char*, char* identity, unsigned,
                                     unsigned char* secret, unsigned capacity) {
                                    std::ranges::copy("id", identity);
                                    return get_secret(session, identity, secret, capacity);
                                  });
  asio::ssl::stream<tcp::socket&> tls_stream(socket, tls_context);
  if (options.use_tls) {
    tls_stream.handshake(is_client ? tls_stream.client : tls_stream.server);
  }
  asio::co_spawn(context,
                 options.use_tls ? exchange_batches(tls_stream, options, is_client)
                                 : exchange_batches(socket, options, is_client),
                 [](const std::exception_ptr& failure) { CHECK(!failure); });
  context.run();
}

void run_asio_contexts(const Options& options) {
  asio::io_context client_context(1);
  asio::io_context server_context(1);
  tcp::acceptor acceptor(server_context, {asio::ip::address_v4::loopback(), 0});
  tcp::socket client(client_context);
  client.connect(acceptor.local_endpoint());
  tcp::socket server = acceptor.accept();
  const std::jthread thread([&] { run_asio_peer(server_context, server, options, false); });
  run_asio_peer(client_context, client, options, true);
}

int run_experiment(int argument_count, char** arguments) {
  Options options;
  CLI::App app("Loopback ping-pong");
  app.add_flag("--asio", options.use_asio);
  app.add_flag("--tls", options.use_tls);
  app.add_option("--bytes", options.message_bytes);
  app.add_option("--batch", options.batch_size);
  app.add_option("--rounds", options.round_count);
  app.add_option("--polling-us", options.polling_us);
  CLI11_PARSE(app, argument_count, arguments);

  const auto start = std::chrono::steady_clock::now();
  const std::clock_t cpu_start = std::clock();
  (options.use_asio ? run_asio_contexts : run_event_loops)(options);
  const auto cpu_us = static_cast<double>(std::clock() - cpu_start);  // CLOCKS_PER_SEC is 10^6.
  const std::chrono::duration<double, std::micro> elapsed =
      std::chrono::steady_clock::now() - start;
  const auto round_count = static_cast<double>(options.round_count);
  fmt::print("{:.2f} us a round trip, {:.3f} us of CPU a message\n", elapsed.count() / round_count,
             cpu_us / round_count / static_cast<double>(2 * options.batch_size));
  return 0;
}

}  // namespace
}  // namespace tandemfs

// NOLINTNEXTLINE(bugprone-exception-escape): an exception aborts the experiment.
int main(int argument_count, char** arguments) {
  return tandemfs::run_experiment(argument_count, arguments);
}
