#pragma once

// TLS 1.3 with a pre-shared key, an ephemeral key exchange and AES-128-GCM. journal/event-loop.md
// compares GnuTLS with other libraries.

#include <gnutls/gnutls.h>

#include "net/cluster_key.h"
#include "net/socket.h"

namespace tandemfs {

enum class TlsRole { kClient, kServer };

// Owns a GnuTLS object, whose handle type is a pointer.
template <typename Handle>
using TlsHandle = std::unique_ptr<std::remove_pointer_t<Handle>, void (*)(Handle)>;

class TlsContext {
 public:
  explicit TlsContext(ClusterKey key);

 private:
  friend class TlsSession;

  ClusterKey key_;
  TlsHandle<gnutls_priority_t> priorities_;
  TlsHandle<gnutls_psk_client_credentials_t> client_credentials_;
  TlsHandle<gnutls_psk_server_credentials_t> server_credentials_;
};

// Reads records from `socket`, and adds the records that it writes to its send queue. After a
// failure the session must not be used.
class TlsSession {
 public:
  TlsSession(const TlsContext& context, TlsRole role, Socket& socket);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession() = default;

  // Returns whether the handshake is complete; if not, it needs more input. Fails with EACCES
  // only if the peer has another key, and with the socket's error if the connection is lost.
  Result<bool> advance_handshake();

  // Decrypts one record into `buffer`, which has at least kMaxRecordBytes. Returns 0 if it needs
  // more input.
  Result<size_t> read(std::span<uint8_t> buffer);

  Status write(ByteSpan bytes);
  // No write may follow.
  void write_closure_alert() { gnutls_bye(session_.get(), GNUTLS_SHUT_WR); }

  static constexpr size_t kMaxRecordBytes = 16 * kKibibyte;

 private:
  friend class TlsContext;

  static int get_server_secret(gnutls_session_t session, const char* identity,
                               gnutls_datum_t* secret);
  // Repeats `call` while it asks for input that the socket has, and returns its last result.
  ssize_t repeat_while_readable(const auto& call);
  // Succeeds if the call that returned `error_code` only lacks input.
  Status classify_failure(int error_code) const;

  const TlsContext& context_;
  Socket& socket_;
  TlsHandle<gnutls_session_t> session_;
  bool has_peer_offered_key_ = false;
};

}  // namespace tandemfs
