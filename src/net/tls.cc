#include "net/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include "base/check.h"

namespace tandemfs {
namespace {

// The most that one recv returns, and so the bound on read-ahead.
constexpr size_t kReadBufferBytes = 128 * kKibibyte;

Socket& get_socket(BIO* bio) { return *static_cast<Socket*>(BIO_get_data(bio)); }

int read_from_socket(BIO* bio, char* buffer, size_t capacity, size_t* byte_count) {
  *byte_count = get_socket(bio).read({reinterpret_cast<uint8_t*>(buffer), capacity});
  BIO_clear_retry_flags(bio);
  if (*byte_count == 0) {
    BIO_set_retry_read(bio);
  }
  return *byte_count > 0 ? 1 : 0;
}

int write_to_socket(BIO* bio, const char* bytes, size_t size, size_t* byte_count) {
  get_socket(bio).queue_output(as_byte_span({bytes, size}));
  *byte_count = size;
  return 1;
}

const BIO_METHOD* get_socket_bio_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* created = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "tandemfs");
    CHECK(created != nullptr);
    BIO_meth_set_read_ex(created, read_from_socket);
    BIO_meth_set_write_ex(created, write_to_socket);
    BIO_meth_set_ctrl(created, [](BIO*, int command, long, void*) -> long {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return created;
  }();
  return method;
}

unsigned copy_secret(SSL* session, unsigned char* secret, unsigned capacity) {
  const auto& key = *static_cast<ClusterKey*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(session)));
  CHECK(key.secret.size() <= capacity);
  std::ranges::copy(key.secret, secret);
  return key.secret.size();
}

unsigned get_client_secret(SSL* session, const char* /*hint*/, char* identity,
                           unsigned identity_capacity, unsigned char* secret, unsigned capacity) {
  CHECK(kClusterKeyIdentity.size() < identity_capacity);
  *std::ranges::copy(kClusterKeyIdentity, identity).out = '\0';
  return copy_secret(session, secret, capacity);
}

unsigned get_server_secret(SSL* session, const char* identity, unsigned char* secret,
                           unsigned capacity) {
  return identity == kClusterKeyIdentity ? copy_secret(session, secret, capacity) : 0;
}

bool is_authentication_failure(int reason) {
  // OpenSSL 3.0 answers a wrong binder with illegal_parameter, and later versions with
  // decrypt_error.
  return reason == SSL_R_BINDER_DOES_NOT_VERIFY || reason == SSL_R_SSLV3_ALERT_ILLEGAL_PARAMETER ||
         reason == SSL_R_TLSV1_ALERT_DECRYPT_ERROR;
}

}  // namespace

TlsContext::TlsContext(ClusterKey key)
    : key_(std::move(key)), context_(SSL_CTX_new(TLS_method()), SSL_CTX_free) {
  SSL_CTX* const context = context_.get();
  CHECK(context != nullptr);
  CHECK(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1);
  CHECK(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1);
  // The host's OpenSSL configuration may prefer P-384, which is many times slower.
  CHECK(SSL_CTX_set1_groups_list(context, "X25519:P-256") == 1);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_default_read_buffer_len(context, kReadBufferBytes);
  SSL_CTX_set_app_data(context, &key_);
  SSL_CTX_set_psk_client_callback(context, get_client_secret);
  SSL_CTX_set_psk_server_callback(context, get_server_secret);
}

TlsSession::TlsSession(const TlsContext& context, TlsRole role, Socket& socket)
    : socket_(socket), session_(SSL_new(context.context_.get()), SSL_free) {
  BIO* const bio = BIO_new(get_socket_bio_method());
  CHECK(session_ != nullptr && bio != nullptr);
  BIO_set_data(bio, &socket);
  BIO_set_init(bio, 1);
  SSL_set_bio(session_.get(), bio, bio);
  if (role == TlsRole::kClient) {
    // No authority is trusted, so a server that offers a certificate instead of the key fails.
    SSL_set_verify(session_.get(), SSL_VERIFY_PEER, nullptr);
    SSL_set_connect_state(session_.get());
  } else {
    SSL_set_accept_state(session_.get());
  }
}

Result<bool> TlsSession::advance_handshake() {
  const int return_code = SSL_do_handshake(session_.get());
  if (return_code == 1) {
    return true;
  }
  TRY(classify_failure(return_code));
  return false;
}

Result<size_t> TlsSession::read(std::span<uint8_t> buffer) {
  size_t byte_count = 0;
  if (SSL_read_ex(session_.get(), buffer.data(), buffer.size(), &byte_count) != 1) {
    TRY(classify_failure(0));
  }
  return byte_count;
}

bool TlsSession::has_buffered_input() const { return SSL_has_pending(session_.get()) == 1; }

Status TlsSession::write(ByteSpan bytes) {
  size_t byte_count = 0;
  if (SSL_write_ex(session_.get(), bytes.data(), bytes.size(), &byte_count) != 1) {
    ERR_clear_error();
    return make_error(EPROTO, "TLS encryption failed");
  }
  return {};
}

Status TlsSession::classify_failure(int return_code) {
  const int error = SSL_get_error(session_.get(), return_code);
  if (error == SSL_ERROR_WANT_READ) {
    return socket_.get_error() == 0 ? Status() : make_error(socket_.get_error());
  }
  const unsigned long library_error = ERR_get_error();
  ERR_clear_error();
  if (error == SSL_ERROR_ZERO_RETURN) {
    return make_error(ECONNRESET);
  }
  if (is_authentication_failure(ERR_GET_REASON(library_error))) {
    return make_error(EACCES, "authentication failed: the peer has a different cluster key");
  }
  const char* const reason = ERR_reason_error_string(library_error);
  return make_error(EPROTO, std::string("TLS error: ") + (reason != nullptr ? reason : "unknown"));
}

}  // namespace tandemfs
