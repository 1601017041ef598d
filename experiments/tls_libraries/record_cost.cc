// Prints the CPU time to encrypt and decrypt one TLS 1.3 message in memory, for each library. The
// cold column evicts the core's caches before each side, as a thread finds them after a wakeup.
// Results are in journal/event-loop.md.

#include <fmt/format.h>
#include <gnutls/gnutls.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <chrono>
#include <numeric>

#include "base/check.h"
#include "net/byte_queue.h"

namespace tandemfs {
namespace {

constexpr std::array<uint8_t, 32> kKey = {1};

struct Pipes {
  ByteQueue& input;
  ByteQueue& output;

  size_t read(void* buffer, size_t capacity) const {
    const size_t byte_count = std::min(capacity, input.size());
    std::copy_n(input.get_bytes().data(), byte_count, static_cast<uint8_t*>(buffer));
    input.consume(byte_count);
    return byte_count;
  }
  void write(const void* bytes, size_t size) const {
    output.append({static_cast<const uint8_t*>(bytes), size});
  }
};

class OpenSslPeer {
 public:
  OpenSslPeer(Pipes pipes, bool is_client) : pipes_(pipes) {
    SSL_CTX* context = SSL_CTX_new(TLS_method());
    SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
    SSL_CTX_set_num_tickets(context, 0);
    SSL_CTX_set_read_ahead(context, 1);
    SSL_CTX_set_default_read_buffer_len(context, 128 * kKibibyte);
    SSL_CTX_set_psk_client_callback(
        context, [](SSL*, const char*, char* identity, unsigned, uint8_t* secret, unsigned) {
          std::copy_n("a", 2, identity);
          return unsigned(std::ranges::copy(kKey, secret).out - secret);
        });
    SSL_CTX_set_psk_server_callback(context, [](SSL*, const char*, uint8_t* secret, unsigned) {
      return unsigned(std::ranges::copy(kKey, secret).out - secret);
    });
    BIO_METHOD* method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "pipes");
    BIO_meth_set_read_ex(method, [](BIO* bio, char* buffer, size_t capacity, size_t* count) {
      *count = static_cast<Pipes*>(BIO_get_data(bio))->read(buffer, capacity);
      BIO_set_retry_read(bio);
      return *count > 0 ? 1 : 0;
    });
    BIO_meth_set_write_ex(method, [](BIO* bio, const char* bytes, size_t size, size_t* count) {
      static_cast<Pipes*>(BIO_get_data(bio))->write(bytes, *count = size);
      return 1;
    });
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) -> long {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    BIO* bio = BIO_new(method);
    BIO_set_data(bio, &pipes_);
    BIO_set_init(bio, 1);
    session_ = SSL_new(context);
    SSL_set_bio(session_, bio, bio);
    is_client ? SSL_set_connect_state(session_) : SSL_set_accept_state(session_);
  }

  bool advance_handshake() { return SSL_do_handshake(session_) == 1; }
  ssize_t write(ByteSpan bytes) { return SSL_write(session_, bytes.data(), int(bytes.size())); }
  ssize_t read(std::span<uint8_t> buffer) {
    return SSL_read(session_, buffer.data(), int(buffer.size()));
  }

 private:
  Pipes pipes_;
  SSL* session_;
};

class GnuTlsPeer {
 public:
  GnuTlsPeer(Pipes pipes, bool is_client) : pipes_(pipes) {
    gnutls_init(&session_,
                (is_client ? GNUTLS_CLIENT : GNUTLS_SERVER) | GNUTLS_NONBLOCK | GNUTLS_NO_TICKETS);
    CHECK(gnutls_priority_set_direct(
              session_, "NORMAL:-VERS-ALL:+VERS-TLS1.3:-CIPHER-ALL:+AES-128-GCM:+ECDHE-PSK",
              nullptr) == 0);
    if (is_client) {
      gnutls_psk_client_credentials_t credentials = nullptr;
      gnutls_psk_allocate_client_credentials(&credentials);
      const gnutls_datum_t key{const_cast<uint8_t*>(kKey.data()), kKey.size()};
      gnutls_psk_set_client_credentials(credentials, "a", &key, GNUTLS_PSK_KEY_RAW);
      gnutls_credentials_set(session_, GNUTLS_CRD_PSK, credentials);
    } else {
      gnutls_psk_server_credentials_t credentials = nullptr;
      gnutls_psk_allocate_server_credentials(&credentials);
      gnutls_psk_set_server_credentials_function(
          credentials, [](gnutls_session_t, const char*, gnutls_datum_t* key) {
            *key = {static_cast<uint8_t*>(gnutls_malloc(kKey.size())), kKey.size()};
            std::ranges::copy(kKey, key->data);
            return 0;
          });
      gnutls_credentials_set(session_, GNUTLS_CRD_PSK, credentials);
    }
    gnutls_transport_set_ptr(session_, &pipes_);
    gnutls_transport_set_pull_function(session_, [](void* pipes, void* buffer, size_t capacity) {
      const auto byte_count = ssize_t(static_cast<Pipes*>(pipes)->read(buffer, capacity));
      errno = EAGAIN;
      return byte_count > 0 ? byte_count : -1;
    });
    gnutls_transport_set_push_function(session_, [](void* pipes, const void* bytes, size_t size) {
      static_cast<Pipes*>(pipes)->write(bytes, size);
      return ssize_t(size);
    });
  }

  bool advance_handshake() { return gnutls_handshake(session_) == 0; }
  ssize_t write(ByteSpan bytes) { return gnutls_record_send(session_, bytes.data(), bytes.size()); }
  ssize_t read(std::span<uint8_t> buffer) {
    return gnutls_record_recv(session_, buffer.data(), buffer.size());
  }

 private:
  Pipes pipes_;
  gnutls_session_t session_ = nullptr;
};

// Returns the microseconds that `step` takes.
double measure_step(bool is_cold, const auto& step) {
  static Bytes eviction_buffer(4 * kMebibyte);
  if (is_cold) {
    for (size_t index = 0; index < eviction_buffer.size(); index += 64) {
      ++eviction_buffer[index];
    }
  }
  const auto start_time = std::chrono::steady_clock::now();
  step();
  return std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - start_time)
      .count();
}

template <typename Peer>
void print_costs(std::string_view name) {
  ByteQueue requests;
  ByteQueue replies;
  Peer client({replies, requests}, true);
  Peer server({requests, replies}, false);
  while (!client.advance_handshake()) {
    server.advance_handshake();
  }
  CHECK(server.advance_handshake());
  for (const size_t size : {64, 4096, 262144}) {
    Bytes message(size);
    const auto transfer = [&](auto call) {
      for (size_t done = 0; done < size;) {
        const ssize_t count = call(std::span(message).subspan(done));
        CHECK(count > 0);
        done += count;
      }
    };
    fmt::print("{:8} {:6} bytes:", name, size);
    for (const bool is_cold : {false, true}) {
      std::vector<double> times(1001);
      for (double& time : times) {
        time = measure_step(is_cold, [&] { transfer([&](auto s) { return client.write(s); }); });
        time += measure_step(is_cold, [&] { transfer([&](auto s) { return server.read(s); }); });
      }
      std::ranges::sort(times);
      fmt::print(" {} {:7.2f} us", is_cold ? "cold" : "warm", times[times.size() / 2]);
    }
    fmt::print("\n");
  }
}

}  // namespace
}  // namespace tandemfs

int main() {
  tandemfs::print_costs<tandemfs::OpenSslPeer>("OpenSSL");
  tandemfs::print_costs<tandemfs::GnuTlsPeer>("GnuTLS");
}
