#include "net/tls_records.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <string_view>

#include "base/check.h"

namespace tandemfs {
namespace {

constexpr size_t kKeyBytes = 16;
constexpr size_t kTagBytes = 16;
// The type and version that every protected record shows.
constexpr std::array<uint8_t, 3> kHeaderPrefix = {23, 3, 3};

constexpr size_t kHandshakeHeaderBytes = 4;  // The type, and the length in 24 bits.
constexpr size_t kMaxHandshakeMessageBytes = 256 * kKibibyte;
constexpr uint8_t kNewSessionTicketType = 4;
constexpr std::array<uint8_t, 5> kKeyUpdate = {24, 0, 0, 1, 0};
constexpr std::array<uint8_t, 5> kKeyUpdateWithRequest = {24, 0, 0, 1, 1};
constexpr std::array<uint8_t, 2> kClosureAlert = {1, 0};  // The level, and the description.

// HKDF-Expand-Label with an empty context.
template <size_t kByteCount>
std::array<uint8_t, kByteCount> expand_label(TlsSecret& secret, std::string_view label) {
  const std::string full_label = "tls13 " + std::string(label);
  Bytes info = {0, kByteCount, static_cast<uint8_t>(full_label.size())};
  info.insert(info.end(), full_label.begin(), full_label.end());
  info.push_back(0);
  const gnutls_datum_t secret_datum{secret.data(), static_cast<unsigned>(secret.size())};
  const gnutls_datum_t info_datum{info.data(), static_cast<unsigned>(info.size())};
  std::array<uint8_t, kByteCount> output;
  CHECK(gnutls_hkdf_expand(GNUTLS_MAC_SHA256, &secret_datum, &info_datum, output.data(),
                           output.size()) == GNUTLS_E_SUCCESS);
  return output;
}

[[gnu::cold]] auto make_protocol_error(std::string_view reason) {
  return make_error(EPROTO, fmt::format("TLS error: {}", reason));
}

}  // namespace

TlsTrafficKey::TlsTrafficKey(const TlsSecret& secret) : secret_(secret) { derive_key(); }

TlsTrafficKey::~TlsTrafficKey() { gnutls_memset(secret_.data(), 0, secret_.size()); }

void TlsTrafficKey::update_secret() {
  secret_ = expand_label<sizeof(secret_)>(secret_, "traffic upd");
  derive_key();
}

void TlsTrafficKey::derive_key() {
  auto key = expand_label<kKeyBytes>(secret_, "key");
  const gnutls_datum_t key_datum{key.data(), kKeyBytes};
  gnutls_aead_cipher_hd_t cipher = nullptr;
  CHECK(gnutls_aead_cipher_init(&cipher, GNUTLS_CIPHER_AES_128_GCM, &key_datum) ==
        GNUTLS_E_SUCCESS);
  gnutls_memset(key.data(), 0, key.size());
  cipher_.reset(cipher);
  initialization_vector_ = expand_label<sizeof(Nonce)>(secret_, "iv");
  record_count_ = 0;
}

TlsTrafficKey::Nonce TlsTrafficKey::take_nonce() {
  Nonce nonce = initialization_vector_;
  uint8_t* const suffix = nonce.data() + nonce.size() - sizeof(record_count_);
  boost::endian::store_big_u64(suffix, boost::endian::load_big_u64(suffix) ^ record_count_++);
  return nonce;
}

void TlsTrafficKey::encrypt_in_place(std::span<uint8_t> record) {
  const Nonce nonce = take_nonce();
  uint8_t* const body = record.data() + kTlsHeaderBytes;
  size_t body_bytes = record.size() - kTlsHeaderBytes;
  CHECK(gnutls_aead_cipher_encrypt(cipher_.get(), nonce.data(), nonce.size(), record.data(),
                                   kTlsHeaderBytes, kTagBytes, body, body_bytes - kTagBytes, body,
                                   &body_bytes) == GNUTLS_E_SUCCESS);
}

bool TlsTrafficKey::decrypt_record(ByteSpan record, std::span<uint8_t> plaintext) {
  const Nonce nonce = take_nonce();
  const ByteSpan body = record.subspan(kTlsHeaderBytes);
  size_t plaintext_bytes = plaintext.size();
  return gnutls_aead_cipher_decrypt(cipher_.get(), nonce.data(), nonce.size(), record.data(),
                                    kTlsHeaderBytes, kTagBytes, body.data(), body.size(),
                                    plaintext.data(), &plaintext_bytes) == GNUTLS_E_SUCCESS;
}

Result<size_t> TlsRecords::decode_record_size(ByteSpan header) {
  if (header[0] != kHeaderPrefix[0]) {
    return make_protocol_error(fmt::format("a record of type {} is not protected", header[0]));
  }
  const size_t body_bytes = boost::endian::load_big_u16(&header[kHeaderPrefix.size()]);
  if (body_bytes <= kTagBytes || body_bytes > kMaxTlsPlaintextBytes + kTagBytes) {
    return make_protocol_error(fmt::format("a record has the invalid length {}", body_bytes));
  }
  return kTlsHeaderBytes + body_bytes;
}

Result<size_t> TlsRecords::read_record(ByteSpan record, std::span<uint8_t> buffer) {
  const size_t plaintext_bytes = record.size() - kTlsHeaderBytes - kTagBytes;
  CHECK(plaintext_bytes <= buffer.size());
  std::span<uint8_t> plaintext = buffer.first(plaintext_bytes);
  if (!read_key_.decrypt_record(record, plaintext)) {
    return make_protocol_error("a record is not authentic");
  }
  while (plaintext.size() > 1 && plaintext.back() == 0) {
    plaintext = plaintext.first(plaintext.size() - 1);
  }
  const auto type = static_cast<ContentType>(plaintext.back());
  const ByteSpan content = plaintext.first(plaintext.size() - 1);
  if (type == ContentType::kApplicationData && partial_handshake_message_.empty()) [[likely]] {
    return content.size();
  }
  if (type == ContentType::kHandshake && !content.empty()) {
    TRY(read_handshake_messages(content));
    return 0;
  }
  if (type != ContentType::kAlert || content.size() != kClosureAlert.size()) {
    return make_protocol_error(fmt::format("unexpected content of type {}", plaintext.back()));
  }
  if (content.back() == kClosureAlert.back()) {
    return make_error(ECONNRESET, "the peer has shut the TLS session down");
  }
  return make_protocol_error(fmt::format("the peer has sent alert {}", content.back()));
}

// A ticket is ignored, because no session is resumed.
Status TlsRecords::read_handshake_messages(ByteSpan content) {
  Bytes& input = partial_handshake_message_;
  input.insert(input.end(), content.begin(), content.end());
  while (input.size() >= kHandshakeHeaderBytes) {
    const size_t message_bytes = kHandshakeHeaderBytes + boost::endian::load_big_u24(&input[1]);
    if (message_bytes > kMaxHandshakeMessageBytes) {
      return make_protocol_error(fmt::format("a handshake message has {} bytes", message_bytes));
    }
    if (input.size() < message_bytes) {
      break;
    }
    // Nothing may follow a key update in its record.
    const bool requests_update = std::ranges::equal(input, kKeyUpdateWithRequest);
    if (requests_update || std::ranges::equal(input, kKeyUpdate)) {
      read_key_.update_secret();
      is_key_update_requested_ |= requests_update;
    } else if (input[0] != kNewSessionTicketType) {
      return make_protocol_error(fmt::format("unexpected handshake message of type {}", input[0]));
    }
    input.erase(input.begin(), input.begin() + static_cast<ptrdiff_t>(message_bytes));
  }
  return {};
}

void TlsRecords::write_data(ByteSpan bytes, ByteQueue& output) {
  while (!bytes.empty()) {
    // The key update or the closure alert is the last record under its key.
    if (is_key_update_requested_ || write_key_.get_record_count() + 1 >= max_records_per_key_)
        [[unlikely]] {
      write_record(ContentType::kHandshake, kKeyUpdate, output);
      write_key_.update_secret();
      is_key_update_requested_ = false;
    }
    const size_t content_bytes = std::min(bytes.size(), kMaxTlsContentBytes);
    write_record(ContentType::kApplicationData, bytes.first(content_bytes), output);
    bytes = bytes.subspan(content_bytes);
  }
}

void TlsRecords::write_closure_alert(ByteQueue& output) {
  write_record(ContentType::kAlert, kClosureAlert, output);
}

void TlsRecords::write_record(ContentType type, ByteSpan content, ByteQueue& output) {
  const size_t body_bytes = content.size() + sizeof(type) + kTagBytes;
  const size_t record_bytes = kTlsHeaderBytes + body_bytes;
  const std::span<uint8_t> record = output.reserve(record_bytes).first(record_bytes);
  std::ranges::copy(kHeaderPrefix, record.data());
  boost::endian::store_big_u16(&record[kHeaderPrefix.size()], static_cast<uint16_t>(body_bytes));
  *std::copy_n(content.data(), content.size(), &record[kTlsHeaderBytes]) =
      static_cast<uint8_t>(type);
  write_key_.encrypt_in_place(record);
  output.commit(record_bytes);
}

}  // namespace tandemfs
