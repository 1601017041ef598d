// A stream against a peer that uses GnuTLS directly, on a blocking socket.

#include <arpa/inet.h>
#include <gnutls/gnutls.h>
#include <gnutls/x509.h>
#include <gtest/gtest.h>
#include <netinet/tcp.h>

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
    stream_ = loop_.run(loop_.connect({"127.0.0.1", ntohs(address.sin_port)})).value();
    peer_socket_ = FileDescriptor(accept(acceptor_.get(), nullptr, nullptr));
    setsockopt(peer_socket_.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
    create_peer(GNUTLS_SERVER);
  }
  void TearDown() override { gnutls_deinit(peer_); }

  void create_peer(unsigned role) {
    gnutls_init(&peer_, role | GNUTLS_NO_SIGNAL);
    gnutls_priority_set_direct(peer_, "NORMAL:+ECDHE-PSK", nullptr);
    gnutls_transport_set_int(peer_, peer_socket_.get());
  }

  Status run_handshake() {
    const std::jthread peer_thread([this] { gnutls_handshake(peer_); });
    return loop_.run(stream_->start_tls());
  }

  static inline const ClusterKey kKey{Bytes(32, 7)};
  EventLoop loop_{kKey};
  FileDescriptor acceptor_{socket(AF_INET, SOCK_STREAM, 0)};
  std::unique_ptr<Stream> stream_;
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

class TlsKeyPeerTest : public TlsPeerTest {
 protected:
  void SetUp() override {
    TlsPeerTest::SetUp();
    gnutls_psk_allocate_server_credentials(&credentials_);
    gnutls_psk_set_server_credentials_function(
        credentials_, [](gnutls_session_t, const char*, gnutls_datum_t* secret) {
          *secret = {static_cast<uint8_t*>(gnutls_malloc(kKey.secret.size())),
                     static_cast<unsigned>(kKey.secret.size())};
          std::ranges::copy(kKey.secret, secret->data);
          return 0;
        });
    gnutls_credentials_set(peer_, GNUTLS_CRD_PSK, credentials_);
  }
  void TearDown() override {
    TlsPeerTest::TearDown();
    gnutls_psk_free_server_credentials(credentials_);
  }

  // Returns what the peer receives of `text`, up to its first error.
  std::string send_to_peer(std::string_view text) {
    stream_->send(as_byte_span(text));
    loop_.run(stream_->wait_for_send_buffer(0));
    std::string received(text.size(), '\0');
    size_t byte_count = 0;
    for (ssize_t result = GNUTLS_E_AGAIN;
         byte_count < text.size() && (result > 0 || result == GNUTLS_E_AGAIN);) {
      result = gnutls_record_recv(peer_, &received[byte_count], text.size() - byte_count);
      byte_count += std::max<ssize_t>(result, 0);
    }
    return received.substr(0, byte_count);
  }

  std::string receive_text(size_t byte_count) {
    return std::string(as_string_view(loop_.run(stream_->receive(byte_count)).value()));
  }

  gnutls_psk_server_credentials_t credentials_ = nullptr;
};

// GnuTLS updates its key by itself after 2^24 records.
TEST_F(TlsKeyPeerTest, DataDirectlyAfterAKeyUpdateIsReceived) {
  ASSERT_TRUE(run_handshake());
  EXPECT_EQ(gnutls_kx_get(peer_), GNUTLS_KX_ECDHE_PSK);
  for (const unsigned flags : {unsigned{GNUTLS_KU_PEER}, 0U, unsigned{GNUTLS_KU_PEER}}) {
    ASSERT_EQ(gnutls_session_key_update(peer_, flags), 0);
    ASSERT_EQ(gnutls_record_send(peer_, "a", 1), 1);
    EXPECT_EQ(receive_text(1), "a");
    EXPECT_EQ(send_to_peer("b"), "b");
  }
  // The stream has answered the last request with a new key, which has protected one record.
  std::array<uint8_t, 8> record_count{};
  gnutls_record_get_state(peer_, /*read=*/1, nullptr, nullptr, nullptr, record_count.data());
  EXPECT_EQ(record_count.back(), 1);
}

// Each size takes other branches of the in-place encryption.
TEST_F(TlsKeyPeerTest, RecordsOfManySizesPassInBothDirections) {
  ASSERT_TRUE(run_handshake());
  std::string text;
  for (size_t size = 1; size <= 16384; size += size < 700 ? 1 : 1307) {
    while (text.size() < size) {
      text.push_back(static_cast<char>(text.size() % 251));
    }
    ASSERT_EQ(send_to_peer(text), text);
    ASSERT_EQ(gnutls_record_send(peer_, text.data(), size), size);
    ASSERT_EQ(receive_text(size), text);
  }
  EXPECT_EQ(text.size(), 16384);
}

TEST_F(TlsKeyPeerTest, PaddedRecordIsReceived) {
  ASSERT_TRUE(run_handshake());
  ASSERT_EQ(gnutls_record_send2(peer_, "a", 1, /*pad=*/1000, 0), 1);
  ASSERT_EQ(gnutls_record_send(peer_, "b", 1), 1);
  EXPECT_EQ(receive_text(2), "ab");
}

TEST_F(TlsKeyPeerTest, ClientWithARecordSizeLimitReceivesALongMessage) {
  std::array<int, 2> sockets{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()), 0);
  peer_socket_ = FileDescriptor(sockets[0]);
  stream_ = loop_.adopt_socket(sockets[1]);
  gnutls_deinit(peer_);
  create_peer(GNUTLS_CLIENT);
  gnutls_psk_client_credentials_t credentials = nullptr;
  gnutls_psk_allocate_client_credentials(&credentials);
  Bytes secret = kKey.secret;
  const gnutls_datum_t key{secret.data(), static_cast<unsigned>(secret.size())};
  gnutls_psk_set_client_credentials(credentials, "tandemfs", &key, GNUTLS_PSK_KEY_RAW);
  gnutls_credentials_set(peer_, GNUTLS_CRD_PSK, credentials);
  ASSERT_EQ(gnutls_record_set_max_recv_size(peer_, 512), 0);
  ASSERT_TRUE(run_handshake());
  const std::string text(5000, 'a');
  EXPECT_TRUE(send_to_peer(text) == text);
  gnutls_psk_free_client_credentials(credentials);
}

TEST_F(TlsKeyPeerTest, PeerAcceptsTheClosureAlert) {
  ASSERT_TRUE(run_handshake());
  stream_->shut_down();
  char received = 0;
  EXPECT_EQ(gnutls_record_recv(peer_, &received, 1), 0);
}

TEST_F(TlsKeyPeerTest, PlainTextAfterTheHandshakeIsRefused) {
  ASSERT_TRUE(run_handshake());
  const std::array<uint8_t, 7> closure_alert = {21, 3, 3, 0, 2, 1, 0};
  ASSERT_EQ(write(peer_socket_.get(), closure_alert.data(), closure_alert.size()), 7);
  EXPECT_EQ(loop_.run(stream_->receive(1)).error().code, EPROTO);
}

TEST_F(TlsPeerTest, ArrivalTimeLiesBetweenTheSendAndALateReceive) {
  const auto server = loop_.adopt_socket(peer_socket_.release());
  const Scheduler::Activation activation(loop_);
  const Instant deadline = get_time() + 60s;
  // The kernel starts to stamp packets some time after the first socket asks for it.
  for (bool is_stamped = false; !is_stamped;) {
    ASSERT_LT(get_time(), deadline);
    const Instant send_time = get_time();
    stream_->send(as_byte_span("a"));
    loop_.run(stream_->wait_for_send_buffer(0));
    std::this_thread::sleep_for(20ms);
    const Instant receive_time = get_time();
    ASSERT_TRUE(loop_.run(server->receive(1)));
    EXPECT_GE(server->get_arrival_time(), send_time);
    is_stamped = server->get_arrival_time() < receive_time;
  }
}

}  // namespace
}  // namespace tandemfs
