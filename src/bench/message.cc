#include "bench/message.h"

#include <fmt/format.h>

#include "base/check.h"
#include "base/checksum.h"

namespace tandemfs::bench {
namespace {

uint64_t compute_message_checksum(ByteSpan content) {
  return compute_checksum(content.subspan(sizeof(MessageHeader::checksum)), 0);
}

}  // namespace

ByteSpan encode_message(uint64_t run_id, uint64_t id, size_t length_bytes, Bytes& buffer) {
  CHECK(length_bytes >= sizeof(MessageHeader));
  buffer.resize(std::max<size_t>(buffer.size(), round_up(length_bytes, sizeof(uint64_t))));
  uint8_t* const output = buffer.data();
  const uint64_t key = mix_bits(run_id ^ mix_bits(id));
  for (size_t offset = sizeof(MessageHeader); offset < length_bytes; offset += sizeof(uint64_t)) {
    const uint64_t word = mix_bits(key + offset);
    std::memcpy(output + offset, &word, sizeof(word));
  }
  const MessageHeader header{0, run_id, id, length_bytes};
  std::memcpy(output, &header, sizeof(header));
  const ByteSpan content(output, length_bytes);
  const uint64_t checksum = compute_message_checksum(content);
  std::memcpy(output, &checksum, sizeof(checksum));
  return content;
}

Result<uint64_t> decode_message(uint64_t run_id, ByteSpan content) {
  const auto header = ByteReader(content).read_struct<MessageHeader>();
  if (!header) {
    return make_error(EBADMSG, fmt::format("truncated to {} bytes", content.size()));
  }
  if (header->run_id != run_id) {
    return make_error(EBADMSG, fmt::format("foreign content: run id {:x}, expected {:x}",
                                           header->run_id, run_id));
  }
  if (header->length_bytes != content.size()) {
    return make_error(EBADMSG, fmt::format("message {} has {} bytes, expected {}", header->id,
                                           content.size(), header->length_bytes));
  }
  if (header->checksum != compute_message_checksum(content)) {
    return make_error(EBADMSG, fmt::format("message {} has a wrong checksum", header->id));
  }
  return header->id;
}

}  // namespace tandemfs::bench
