#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <type_traits>
#include <vector>

#include "base/buffer.h"

namespace tandemfs {

static_assert(std::endian::native == std::endian::little,
              "disk and wire structures are stored in little-endian host layout");

using Bytes = std::vector<uint8_t>;

inline constexpr uint64_t kKibibyte = 1024;
inline constexpr uint64_t kMebibyte = 1024 * kKibibyte;
inline constexpr uint64_t kGibibyte = 1024 * kMebibyte;
inline constexpr uint64_t kSectorBytes = 512;
inline constexpr uint64_t kBlockBytes = 4096;

constexpr uint64_t divide_rounding_up(uint64_t value, uint64_t unit) {
  return (value + unit - 1) / unit;
}
constexpr uint64_t round_up(uint64_t value, uint64_t unit) {
  return divide_rounding_up(value, unit) * unit;
}
constexpr uint64_t round_down(uint64_t value, uint64_t unit) { return value / unit * unit; }

// A structure without padding, whose object representation is its encoding.
template <typename T>
concept PackedStruct = std::has_unique_object_representations_v<T>;

inline ByteSpan as_byte_span(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}
inline std::string_view as_string_view(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}
template <PackedStruct T>
ByteSpan get_struct_bytes(const T& value) {
  return {reinterpret_cast<const uint8_t*>(&value), sizeof(T)};
}
inline void append_bytes(Bytes& output, ByteSpan bytes) {
  output.insert(output.end(), bytes.begin(), bytes.end());
}
template <PackedStruct T>
void append_struct(Bytes& output, const T& value) {
  append_bytes(output, get_struct_bytes(value));
}

// Bounds-checked sequential decoder. A read past the end returns nullopt and consumes nothing.
class ByteReader {
 public:
  explicit ByteReader(ByteSpan input) : input_(input) {}

  std::optional<ByteSpan> read_bytes(size_t count) {
    if (count > input_.size()) {
      return std::nullopt;
    }
    const ByteSpan bytes = input_.first(count);
    input_ = input_.subspan(count);
    return bytes;
  }

  template <PackedStruct T>
  std::optional<T> read_struct() {
    const auto bytes = read_bytes(sizeof(T));
    if (!bytes) {
      return std::nullopt;
    }
    T value;
    std::memcpy(&value, bytes->data(), sizeof(T));
    return value;
  }

  ByteSpan get_remaining() const { return input_; }
  bool empty() const { return input_.empty(); }

 private:
  ByteSpan input_;
};

}  // namespace tandemfs
