#pragma once

// TLS 1.3 with a pre-shared key, an ephemeral key exchange and AES-128-GCM. journal/event-loop.md
// compares GnuTLS with other libraries.

#include <gnutls/gnutls.h>

#include <optional>

#include "net/cluster_key.h"
#include "net/socket.h"
#include "net/tls_records.h"

namespace tandemfs {

enum class TlsRole { kClient, kServer };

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

  // Decrypts one record into `buffer`, which has at least kMaxTlsPlaintextBytes. Returns 0 if it
  // needs more input. This function and the next two require a complete handshake.
  Result<size_t> read(std::span<uint8_t> buffer);
  void write(ByteSpan bytes) { records_->write_data(bytes, socket_.get_send_queue()); }
  // No write may follow.
  void write_closure_alert() { records_->write_closure_alert(socket_.get_send_queue()); }

 private:
  friend class TlsContext;

  static int get_server_secret(gnutls_session_t session, const char* identity,
                               gnutls_datum_t* secret);
  static int store_secrets(gnutls_session_t session, gnutls_record_encryption_level_t level,
                           const void* read_secret, const void* write_secret, size_t secret_bytes);
  void take_over_records();

  const TlsContext& context_;
  Socket& socket_;
  TlsHandle<gnutls_session_t> session_;  // Null after the handshake.
  std::optional<TlsSecret> read_secret_;
  std::optional<TlsSecret> write_secret_;
  std::optional<TlsRecords> records_;
  bool has_peer_offered_key_ = false;
};

}  // namespace tandemfs
