#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "base/result.h"

namespace tandemfs::bench {

// A message is this header followed by pseudorandom bytes that depend on run_id and id.
struct MessageHeader {
  // Covers every later byte of the message.
  uint64_t checksum;
  uint64_t run_id;
  uint64_t id;
  uint64_t length_bytes;
};

// The SplitMix64 output function.
constexpr uint64_t mix_bits(uint64_t value) {
  value += 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// The result points into `buffer`. Requires length_bytes >= sizeof(MessageHeader).
ByteSpan encode_message(uint64_t run_id, uint64_t id, size_t length_bytes, Bytes& buffer);

// Returns the message's id, or EBADMSG unless `content` is one whole message of run `run_id`.
Result<uint64_t> decode_message(uint64_t run_id, ByteSpan content);

}  // namespace tandemfs::bench
