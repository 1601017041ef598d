#pragma once

// The records of an established TLS 1.3 connection with TLS_AES_128_GCM_SHA256 (RFC 8446, sections
// 4.6, 5 and 7.2). GnuTLS performs the handshake and all cryptography, and hands over its secrets
// as it does for kernel TLS. See journal/tls-records.md.

#include <gnutls/crypto.h>

#include <array>
#include <memory>

#include "base/result.h"
#include "net/byte_queue.h"

namespace tandemfs {

// Owns a GnuTLS object, whose handle type is a pointer.
template <typename Handle>
using TlsHandle = std::unique_ptr<std::remove_pointer_t<Handle>, void (*)(Handle)>;

using TlsSecret = std::array<uint8_t, 32>;

constexpr size_t kTlsHeaderBytes = 5;
constexpr size_t kMaxTlsContentBytes = 16 * kKibibyte;
// The content, its type and its padding.
constexpr size_t kMaxTlsPlaintextBytes = kMaxTlsContentBytes + 1;

// Protects the records of one direction.
class TlsTrafficKey {
 public:
  explicit TlsTrafficKey(const TlsSecret& secret);
  ~TlsTrafficKey();

  // Derives the next generation of the secret.
  void update_secret();
  // The number of records under the current secret.
  uint64_t get_record_count() const { return record_count_; }

  // `record` has its header, its plaintext and room for the tag.
  void encrypt_in_place(std::span<uint8_t> record);
  // Returns false if `record` is not authentic. `plaintext` has exactly the expected size.
  bool decrypt_record(ByteSpan record, std::span<uint8_t> plaintext);

 private:
  using Nonce = std::array<uint8_t, 12>;

  void derive_key();
  Nonce take_nonce();

  TlsSecret secret_;
  TlsHandle<gnutls_aead_cipher_hd_t> cipher_{nullptr, gnutls_aead_cipher_deinit};
  Nonce initialization_vector_{};
  uint64_t record_count_ = 0;
};

// Neither secret may have protected a record. After a failure the object must not be used.
class TlsRecords {
 public:
  // RFC 8446 allows 2^24.5 records under one AES-GCM key.
  TlsRecords(const TlsSecret& read_secret, const TlsSecret& write_secret,
             uint64_t max_records_per_key = uint64_t{1} << 24)
      : read_key_(read_secret),
        write_key_(write_secret),
        max_records_per_key_(max_records_per_key) {}

  // Returns the size of the record that starts with the kTlsHeaderBytes of `header`.
  static Result<size_t> decode_record_size(ByteSpan header);
  // Puts the record's application data into `buffer`, which has at least kMaxTlsPlaintextBytes, and
  // returns its size, which can be 0. Fails with ECONNRESET for the closure alert.
  Result<size_t> read_record(ByteSpan record, std::span<uint8_t> buffer);

  void write_data(ByteSpan bytes, ByteQueue& output);
  // No write may follow.
  void write_closure_alert(ByteQueue& output);

 private:
  enum class ContentType : uint8_t { kAlert = 21, kHandshake = 22, kApplicationData = 23 };

  Status read_handshake_messages(ByteSpan content);
  void write_record(ContentType type, ByteSpan content, ByteQueue& output);

  TlsTrafficKey read_key_;
  TlsTrafficKey write_key_;
  uint64_t max_records_per_key_;
  Bytes partial_handshake_message_;
  bool is_key_update_requested_ = false;
};

}  // namespace tandemfs
