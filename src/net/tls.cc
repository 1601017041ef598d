#include "net/tls.h"

#include <cstring>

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
  static_cast<Socket*>(socket)->get_send_queue().append({static_cast<const uint8_t*>(bytes), size});
  return static_cast<ssize_t>(size);
}

// The connection then has full-size records, as with a server that does not know these extensions.
// The client role connects only to such servers.
void decline_record_size_extensions(gnutls_session_t session) {
  constexpr int kMaxFragmentLength = 1;
  constexpr int kRecordSizeLimit = 28;
  for (const int type : {kMaxFragmentLength, kRecordSizeLimit}) {
    CHECK(gnutls_session_ext_register(
              session, "declined", type, GNUTLS_EXT_MANDATORY,
              [](gnutls_session_t, const uint8_t*, size_t) { return 0; },
              [](gnutls_session_t, gnutls_buffer_t) { return 0; }, nullptr, nullptr, nullptr,
              GNUTLS_EXT_FLAG_OVERRIDE_INTERNAL) == GNUTLS_E_SUCCESS);
  }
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
  if (role == TlsRole::kServer) {
    decline_record_size_extensions(session);
  }
  gnutls_session_set_ptr(session, this);
  gnutls_handshake_set_timeout(session, 0);  // The callers have their own timeouts.
  gnutls_handshake_set_secret_function(session, store_secrets);
  gnutls_transport_set_ptr(session, &socket);
  gnutls_transport_set_pull_function(session, read_from_socket);
  gnutls_transport_set_push_function(session, write_to_socket);
  // The socket keeps its own error, which advance_handshake reports.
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

int TlsSession::store_secrets(gnutls_session_t session, gnutls_record_encryption_level_t level,
                              const void* read_secret, const void* write_secret,
                              size_t secret_bytes) {
  auto& self = *static_cast<TlsSession*>(gnutls_session_get_ptr(session));
  for (const auto& [source, target] :
       {std::pair(read_secret, &self.read_secret_), std::pair(write_secret, &self.write_secret_)}) {
    if (level == GNUTLS_ENCRYPTION_LEVEL_APPLICATION && source != nullptr) {
      CHECK(secret_bytes == sizeof(TlsSecret));
      std::memcpy(target->emplace().data(), source, secret_bytes);
    }
  }
  return 0;
}

// GnuTLS reads no byte beyond a record, so all later input is still in the socket's buffer.
void TlsSession::take_over_records() {
  CHECK(read_secret_ && write_secret_);
  // A record that GnuTLS had sent would share its nonce with the first one of records_.
  uint64_t sent_record_count = 0;
  CHECK(gnutls_record_get_state(session_.get(), /*read=*/0, nullptr, nullptr, nullptr,
                                reinterpret_cast<uint8_t*>(&sent_record_count)) == 0);
  CHECK(sent_record_count == 0);
  records_.emplace(*read_secret_, *write_secret_);
  gnutls_memset(read_secret_->data(), 0, sizeof(TlsSecret));
  gnutls_memset(write_secret_->data(), 0, sizeof(TlsSecret));
  session_.reset();
}

Result<bool> TlsSession::advance_handshake() {
  int result = gnutls_handshake(session_.get());
  // GnuTLS also returns GNUTLS_E_AGAIN after a record that it ignores.
  while (result == GNUTLS_E_AGAIN && socket_.is_readable()) {
    result = gnutls_handshake(session_.get());
  }
  if (result == GNUTLS_E_SUCCESS) {
    take_over_records();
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
  if (result != GNUTLS_E_AGAIN) {
    return make_error(EPROTO, std::string("TLS error: ") + gnutls_strerror(result));
  }
  if (socket_.get_error() != 0) {
    return make_error(socket_.get_error());
  }
  return false;
}

Result<size_t> TlsSession::read(std::span<uint8_t> buffer) {
  size_t data_bytes = 0;
  while (data_bytes == 0 && socket_.fill_input(kTlsHeaderBytes)) {
    ByteQueue& input = socket_.get_buffered_input();
    const size_t record_bytes = TRY(TlsRecords::decode_record_size(input.get_bytes()));
    if (!socket_.fill_input(record_bytes)) {
      break;
    }
    data_bytes = TRY(records_->read_record(input.get_bytes().first(record_bytes), buffer));
    input.consume(record_bytes);
  }
  return data_bytes;
}

}  // namespace tandemfs
