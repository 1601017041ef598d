// A stream against a peer that uses GnuTLS directly, on a blocking socket.

#include <arpa/inet.h>
#include <gnutls/gnutls.h>
#include <gnutls/x509.h>
#include <gtest/gtest.h>

#include <thread>

#include "net/event_loop.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

class TlsPeerTest : public testing::Test {
 protected:
  void SetUp() override {
    const int enabled = 1;
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof(address);
    ASSERT_EQ(setsockopt(acceptor_.get(), SOL_SOCKET, SO_TIMESTAMPNS, &enabled, sizeof(enabled)),
              0);
    ASSERT_EQ(bind(acceptor_.get(), reinterpret_cast<sockaddr*>(&address), size), 0);
    ASSERT_EQ(listen(acceptor_.get(), 1), 0);
    ASSERT_EQ(getsockname(acceptor_.get(), reinterpret_cast<sockaddr*>(&address), &size), 0);
    client_ = loop_.run(loop_.connect({"127.0.0.1", ntohs(address.sin_port)})).value();
    peer_socket_ = FileDescriptor(accept(acceptor_.get(), nullptr, nullptr));
    gnutls_init(&peer_, GNUTLS_SERVER | GNUTLS_NO_SIGNAL);
    gnutls_priority_set_direct(peer_, "NORMAL:+ECDHE-PSK", nullptr);
    gnutls_transport_set_int(peer_, peer_socket_.get());
  }
  void TearDown() override { gnutls_deinit(peer_); }

  Status run_handshake() {
    const std::jthread peer_thread([this] { gnutls_handshake(peer_); });
    return loop_.run(client_->start_tls());
  }

  static inline const ClusterKey kKey{Bytes(32, 7)};
  EventLoop loop_{kKey};
  FileDescriptor acceptor_{socket(AF_INET, SOCK_STREAM, 0)};
  std::unique_ptr<Stream> client_;
  FileDescriptor peer_socket_;
  gnutls_session_t peer_ = nullptr;
};

TEST_F(TlsPeerTest, ClientRefusesACertificateInPlaceOfTheKey) {
  gnutls_x509_privkey_t key = nullptr;
  gnutls_x509_crt_t certificate = nullptr;
  gnutls_certificate_credentials_t credentials = nullptr;
  gnutls_x509_privkey_init(&key);
  gnutls_x509_privkey_generate(key, GNUTLS_PK_ECDSA, 256, 0);
  gnutls_x509_crt_init(&certificate);
  gnutls_x509_crt_set_key(certificate, key);
  gnutls_x509_crt_set_serial(certificate, "1", 1);
  gnutls_x509_crt_set_activation_time(certificate, time(nullptr));
  gnutls_x509_crt_set_expiration_time(certificate, time(nullptr) + 3600);
  gnutls_x509_crt_sign2(certificate, certificate, key, GNUTLS_DIG_SHA256, 0);
  gnutls_certificate_allocate_credentials(&credentials);
  EXPECT_EQ(gnutls_certificate_set_x509_key(credentials, &certificate, 1, key), 0);
  gnutls_credentials_set(peer_, GNUTLS_CRD_CERTIFICATE, credentials);
  EXPECT_FALSE(run_handshake());
  gnutls_certificate_free_credentials(credentials);
  gnutls_x509_crt_deinit(certificate);
  gnutls_x509_privkey_deinit(key);
}

// GnuTLS updates its key by itself after 2^24 records.
TEST_F(TlsPeerTest, DataDirectlyAfterAKeyUpdateIsReceived) {
  gnutls_psk_server_credentials_t credentials = nullptr;
  gnutls_psk_allocate_server_credentials(&credentials);
  gnutls_psk_set_server_credentials_function(
      credentials, [](gnutls_session_t, const char*, gnutls_datum_t* secret) {
        *secret = {static_cast<uint8_t*>(gnutls_malloc(kKey.secret.size())),
                   static_cast<unsigned>(kKey.secret.size())};
        std::ranges::copy(kKey.secret, secret->data);
        return 0;
      });
  gnutls_credentials_set(peer_, GNUTLS_CRD_PSK, credentials);
  ASSERT_TRUE(run_handshake());
  EXPECT_EQ(gnutls_kx_get(peer_), GNUTLS_KX_ECDHE_PSK);
  ASSERT_EQ(gnutls_session_key_update(peer_, GNUTLS_KU_PEER), 0);
  ASSERT_EQ(gnutls_record_send(peer_, "a", 1), 1);
  EXPECT_EQ(as_string_view(loop_.run(client_->receive(1)).value()), "a");

  client_->send(as_byte_span("b"));
  loop_.run(client_->wait_for_send_buffer(0));
  char received = 0;
  while (gnutls_record_recv(peer_, &received, 1) == GNUTLS_E_AGAIN) {
  }
  EXPECT_EQ(received, 'b');
  gnutls_psk_free_server_credentials(credentials);
}

TEST_F(TlsPeerTest, ArrivalTimeLiesBetweenTheSendAndALateReceive) {
  const auto server = loop_.adopt_socket(peer_socket_.release());
  const Scheduler::Activation activation(loop_);
  const Instant deadline = get_time() + 60s;
  // The kernel starts to stamp packets some time after the first socket asks for it.
  for (bool is_stamped = false; !is_stamped;) {
    ASSERT_LT(get_time(), deadline);
    const Instant send_time = get_time();
    client_->send(as_byte_span("a"));
    loop_.run(client_->wait_for_send_buffer(0));
    std::this_thread::sleep_for(20ms);
    const Instant receive_time = get_time();
    ASSERT_TRUE(loop_.run(server->receive(1)));
    EXPECT_GE(server->get_arrival_time(), send_time);
    is_stamped = server->get_arrival_time() < receive_time;
  }
}

}  // namespace
}  // namespace tandemfs
