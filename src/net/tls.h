#pragma once

// TLS 1.3 with a pre-shared key, an ephemeral key exchange and AES-128-GCM.

#include <openssl/types.h>

#include "net/cluster_key.h"
#include "net/socket.h"

namespace tandemfs {

enum class TlsRole { kClient, kServer };

class TlsContext {
 public:
  explicit TlsContext(ClusterKey key);
  TlsContext(const TlsContext&) = delete;
  TlsContext& operator=(const TlsContext&) = delete;
  ~TlsContext() = default;

 private:
  friend class TlsSession;

  ClusterKey key_;
  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context_;
};

// Reads records directly from `socket`, and adds the records that it writes to its send queue.
// After a failure the session must not be used.
class TlsSession {
 public:
  TlsSession(const TlsContext& context, TlsRole role, Socket& socket);

  // Returns whether the handshake is complete; if not, it needs more input. Fails with EACCES
  // only if the peer has another key, and with the socket's error if the connection is lost.
  Result<bool> advance_handshake();

  // Decrypts up to one record. Returns 0 if it needs more input.
  Result<size_t> read(std::span<uint8_t> buffer);
  bool has_buffered_input() const;

  Status write(ByteSpan bytes);

 private:
  // Succeeds if the failed call that returned `return_code` only lacks input.
  Status classify_failure(int return_code);

  Socket& socket_;
  std::unique_ptr<SSL, void (*)(SSL*)> session_;
};

}  // namespace tandemfs
