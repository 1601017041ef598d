// Records that no well-behaved peer sends. tls_test.cc compares the others with GnuTLS.

#include "net/tls_records.h"

#include <gtest/gtest.h>

namespace tandemfs {
namespace {

constexpr TlsSecret kClientSecret = {1};
constexpr TlsSecret kServerSecret = {2};
constexpr uint8_t kAlert = 21;
constexpr uint8_t kHandshake = 22;
constexpr uint8_t kData = 23;

class TlsRecordsTest : public testing::Test {
 protected:
  // `plaintext` ends with the content's type and any padding.
  static Bytes encrypt_record(TlsTrafficKey& key, const Bytes& plaintext) {
    const size_t body_bytes = plaintext.size() + 16;
    Bytes record = {kData, 3, 3, static_cast<uint8_t>(body_bytes >> 8),
                    static_cast<uint8_t>(body_bytes)};
    record.insert(record.end(), plaintext.begin(), plaintext.end());
    record.resize(kTlsHeaderBytes + body_bytes);
    key.encrypt_in_place(record);
    return record;
  }
  Bytes encrypt_record(const Bytes& plaintext) { return encrypt_record(client_key_, plaintext); }

  static Result<Bytes> read_record(TlsRecords& records, ByteSpan record) {
    if (TRY(TlsRecords::decode_record_size(record)) != record.size()) {
      return make_error(EPROTO);
    }
    Bytes buffer(kMaxTlsPlaintextBytes);
    buffer.resize(TRY(records.read_record(record, buffer)));
    return buffer;
  }

  Result<Bytes> transfer_record(const Bytes& plaintext) {
    return read_record(server_, encrypt_record(plaintext));
  }

  static int get_error_code(const Result<Bytes>& result) {
    return result ? 0 : result.error().code;
  }

  TlsTrafficKey client_key_{kClientSecret};
  TlsRecords server_{kClientSecret, kServerSecret};
};

TEST_F(TlsRecordsTest, EveryChangedBitIsRefused) {
  const Bytes record = encrypt_record({'a', 'b', kData});
  for (size_t bit_index = 0; bit_index < 8 * record.size(); ++bit_index) {
    Bytes changed_record = record;
    changed_record[bit_index / 8] ^= 1 << (bit_index % 8);
    TlsRecords server(kClientSecret, kServerSecret);
    EXPECT_EQ(get_error_code(read_record(server, changed_record)), EPROTO) << bit_index;
  }
  EXPECT_EQ(read_record(server_, record).value(), (Bytes{'a', 'b'}));
}

TEST_F(TlsRecordsTest, RepeatedRecordIsRefused) {
  const Bytes record = encrypt_record({'a', kData});
  ASSERT_TRUE(read_record(server_, record));
  EXPECT_EQ(get_error_code(read_record(server_, record)), EPROTO);
}

TEST_F(TlsRecordsTest, RecordAfterAGapIsRefused) {
  encrypt_record({'a', kData});
  EXPECT_EQ(get_error_code(transfer_record({'b', kData})), EPROTO);
}

TEST_F(TlsRecordsTest, ReflectedRecordIsRefused) {
  ByteQueue output;
  server_.write_data(as_byte_span("a"), output);
  EXPECT_EQ(get_error_code(read_record(server_, output.get_bytes())), EPROTO);
}

TEST_F(TlsRecordsTest, PaddingIsRemovedButNotZerosOfTheContent) {
  EXPECT_EQ(transfer_record({'a', 0, kData, 0, 0}).value(), (Bytes{'a', 0}));
  EXPECT_EQ(transfer_record({kData, 0}).value(), Bytes());
}

TEST_F(TlsRecordsTest, ContentIsLimitedTo16KiB) {
  EXPECT_EQ(transfer_record(Bytes(kMaxTlsContentBytes + 1, kData)).value().size(), 16384);
  EXPECT_EQ(get_error_code(transfer_record(Bytes(kMaxTlsContentBytes + 2, kData))), EPROTO);
}

TEST_F(TlsRecordsTest, InvalidPlaintextsAreRefused) {
  const std::vector<Bytes> plaintexts = {
      {},
      {0, 0},                                        // No type.
      {1, 20},                                       // change_cipher_spec
      {kHandshake},                                  // Empty.
      {13, 0, 0, 0, kHandshake},                     // certificate_request
      {4, 255, 255, 255, kHandshake},                // A ticket of 16 MiB.
      {24, 0, 0, 1, 2, kHandshake},                  // A key update with an invalid request.
      {24, 0, 0, 1, 0, 24, 0, 0, 1, 0, kHandshake},  // A message follows the key update.
      {0, kAlert},
      {2, 20, kAlert},  // bad_record_mac
  };
  for (const Bytes& plaintext : plaintexts) {
    TlsRecords server(kClientSecret, kServerSecret);
    TlsTrafficKey client_key(kClientSecret);
    EXPECT_EQ(get_error_code(read_record(server, encrypt_record(client_key, plaintext))), EPROTO)
        << testing::PrintToString(plaintext);
  }
}

TEST_F(TlsRecordsTest, ClosureAlertEndsTheStream) {
  TlsRecords client(kServerSecret, kClientSecret);
  ByteQueue output;
  client.write_closure_alert(output);
  EXPECT_EQ(get_error_code(read_record(server_, output.get_bytes())), ECONNRESET);
}

TEST_F(TlsRecordsTest, HandshakeMessagesMaySpanRecords) {
  EXPECT_EQ(transfer_record({4, 0, 0, 2, 7, kHandshake}).value(), Bytes());
  EXPECT_EQ(transfer_record({7, 24, 0, kHandshake}).value(), Bytes());
  EXPECT_EQ(transfer_record({0, 1, 0, kHandshake}).value(), Bytes());
  client_key_.update_secret();
  EXPECT_EQ(transfer_record({'a', kData}).value(), Bytes{'a'});
}

TEST_F(TlsRecordsTest, DataWithinAHandshakeMessageIsRefused) {
  ASSERT_TRUE(transfer_record({24, 0, kHandshake}));
  EXPECT_EQ(get_error_code(transfer_record({'a', kData})), EPROTO);
}

TEST_F(TlsRecordsTest, WriterUpdatesItsKeyAtTheLimit) {
  TlsRecords client(kServerSecret, kClientSecret,
                    /*max_records_per_key=*/3);
  ByteQueue output;
  for (const char* text : {"a", "b", "c", "d", "e"}) {
    client.write_data(as_byte_span(text), output);
  }
  std::string received;
  while (!output.empty()) {
    const size_t record_bytes = TlsRecords::decode_record_size(output.get_bytes()).value();
    const Bytes data = read_record(server_, output.get_bytes().first(record_bytes)).value();
    received += data.empty() ? "|" : as_string_view(data);
    output.consume(record_bytes);
  }
  EXPECT_EQ(received, "ab|cd|e");
}

}  // namespace
}  // namespace tandemfs
