#include "net/tls.h"

#include "base/check.h"

namespace tandemfs {
namespace {

// No session has credentials for a certificate, so only the pre-shared key can authenticate.
constexpr const char* kPriorities =
    "NORMAL:-VERS-ALL:+VERS-TLS1.3:-CIPHER-ALL:+AES-128-GCM:-KX-ALL:+ECDHE-PSK:-GROUP-ALL:"
    "+GROUP-X25519:+GROUP-SECP256R1";

// `allocate` is a GnuTLS function that stores a new handle through its first parameter.
template <typename Handle, typename... Parameters>
TlsHandle<Handle> create_handle(void (*release)(Handle), int (*allocate)(Handle*, Parameters...),
                                std::type_identity_t<Parameters>... arguments) {
  Handle handle = nullptr;
  CHECK(allocate(&handle, arguments...) == GNUTLS_E_SUCCESS);
  return {handle, release};
}

ssize_t read_from_socket(void* socket, void* buffer, size_t capacity) {
  const size_t byte_count =
      static_cast<Socket*>(socket)->read_buffered({static_cast<uint8_t*>(buffer), capacity});
  return byte_count > 0 ? static_cast<ssize_t>(byte_count) : -1;
}

ssize_t write_to_socket(void* socket, const void* bytes, size_t size) {
  static_cast<Socket*>(socket)->queue_output({static_cast<const uint8_t*>(bytes), size});
  return static_cast<ssize_t>(size);
}

}  // namespace

TlsContext::TlsContext(ClusterKey key)
    : key_(std::move(key)),
      priorities_(
          create_handle(gnutls_priority_deinit, gnutls_priority_init, kPriorities, nullptr)),
      client_credentials_(create_handle(gnutls_psk_free_client_credentials,
                                        gnutls_psk_allocate_client_credentials)),
      server_credentials_(create_handle(gnutls_psk_free_server_credentials,
                                        gnutls_psk_allocate_server_credentials)) {
  const gnutls_datum_t secret{key_.secret.data(), static_cast<unsigned>(key_.secret.size())};
  CHECK(gnutls_psk_set_client_credentials(client_credentials_.get(),
                                          std::string(kClusterKeyIdentity).c_str(), &secret,
                                          GNUTLS_PSK_KEY_RAW) == GNUTLS_E_SUCCESS);
  gnutls_psk_set_server_credentials_function(server_credentials_.get(),
                                             TlsSession::get_server_secret);
}

TlsSession::TlsSession(const TlsContext& context, TlsRole role, Socket& socket)
    : context_(context),
      socket_(socket),
      session_(create_handle(gnutls_deinit, gnutls_init,
                             (role == TlsRole::kClient ? GNUTLS_CLIENT : GNUTLS_SERVER) |
                                 GNUTLS_NONBLOCK | GNUTLS_NO_TICKETS)) {
  gnutls_session_t session = session_.get();
  void* const credentials = role == TlsRole::kClient
                                ? static_cast<void*>(context.client_credentials_.get())
                                : context.server_credentials_.get();
  CHECK(gnutls_priority_set(session, context.priorities_.get()) == GNUTLS_E_SUCCESS);
  CHECK(gnutls_credentials_set(session, GNUTLS_CRD_PSK, credentials) == GNUTLS_E_SUCCESS);
  gnutls_session_set_ptr(session, this);
  gnutls_handshake_set_timeout(session, 0);  // The callers have their own timeouts.
  gnutls_transport_set_ptr(session, &socket);
  gnutls_transport_set_pull_function(session, read_from_socket);
  gnutls_transport_set_push_function(session, write_to_socket);
  // The socket keeps its own error, which classify_failure reports.
  gnutls_transport_set_errno_function(session, [](void*) { return EAGAIN; });
}

int TlsSession::get_server_secret(gnutls_session_t session, const char* identity,
                                  gnutls_datum_t* secret) {
  auto& self = *static_cast<TlsSession*>(gnutls_session_get_ptr(session));
  self.has_peer_offered_key_ = true;
  if (identity != kClusterKeyIdentity) {
    return -1;
  }
  const Bytes& key = self.context_.key_.secret;
  *secret = {static_cast<uint8_t*>(gnutls_malloc(key.size())), static_cast<unsigned>(key.size())};
  CHECK(secret->data != nullptr);
  std::ranges::copy(key, secret->data);
  return 0;
}

// GnuTLS also returns GNUTLS_E_AGAIN after a record without data, such as a key update.
ssize_t TlsSession::repeat_while_readable(const auto& call) {
  ssize_t result = call();
  while (result == GNUTLS_E_AGAIN && socket_.is_readable()) {
    result = call();
  }
  return result;
}

Result<bool> TlsSession::advance_handshake() {
  const auto result =
      static_cast<int>(repeat_while_readable([this] { return gnutls_handshake(session_.get()); }));
  if (result == GNUTLS_E_SUCCESS) {
    return true;
  }
  if (result != GNUTLS_E_AGAIN) {
    gnutls_alert_send_appropriate(session_.get(), result);
  }
  const gnutls_alert_description_t alert = gnutls_alert_get(session_.get());
  // A server answers a wrong binder with one of these two alerts, depending on its library.
  if ((result == GNUTLS_E_RECEIVED_ILLEGAL_PARAMETER && has_peer_offered_key_) ||
      (result == GNUTLS_E_FATAL_ALERT_RECEIVED &&
       (alert == GNUTLS_A_ILLEGAL_PARAMETER || alert == GNUTLS_A_DECRYPT_ERROR))) {
    return make_error(EACCES, "authentication failed: the peer has a different cluster key");
  }
  TRY(classify_failure(result));
  return false;
}

Result<size_t> TlsSession::read(std::span<uint8_t> buffer) {
  const ssize_t result = repeat_while_readable(
      [&] { return gnutls_record_recv(session_.get(), buffer.data(), buffer.size()); });
  if (result > 0) {
    return result;
  }
  if (result == 0) {
    return make_error(ECONNRESET, "the peer has shut the TLS session down");
  }
  TRY(classify_failure(static_cast<int>(result)));
  return 0;
}

Status TlsSession::write(ByteSpan bytes) {
  while (!bytes.empty()) {
    const ssize_t byte_count = gnutls_record_send(session_.get(), bytes.data(), bytes.size());
    if (byte_count <= 0) {
      return make_error(EPROTO, "TLS encryption failed");
    }
    bytes = bytes.subspan(byte_count);
  }
  return {};
}

Status TlsSession::classify_failure(int error_code) const {
  if (error_code == GNUTLS_E_AGAIN) {
    return socket_.get_error() == 0 ? Status() : make_error(socket_.get_error());
  }
  return make_error(EPROTO, std::string("TLS error: ") + gnutls_strerror(error_code));
}

}  // namespace tandemfs
