#pragma once

// Random bytes rarely pass a magic number, a checksum or an epoch check. The fuzzers therefore
// start from valid structures, and their input selects which ones and how to corrupt them.

#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>

#include "base/bytes.h"

namespace tandemfs {

class FuzzInput : public FuzzedDataProvider {
 public:
  FuzzInput(const uint8_t* data, size_t size) : FuzzedDataProvider(data, size) {
    spdlog::set_level(spdlog::level::critical);
  }

  bool empty() { return remaining_bytes() == 0; }

  template <typename Container>
  const auto& select_element(const Container& elements) {
    return elements[ConsumeIntegralInRange<size_t>(0, elements.size() - 1)];
  }

  // Applies up to three edits to `bytes`, and keeps at least `min_size` of them.
  Bytes mutate_bytes(Bytes bytes, size_t min_size = 0) {
    for (int edit_count = ConsumeIntegralInRange(0, 3); edit_count > 0; --edit_count) {
      if (bytes.empty() || ConsumeIntegralInRange(0, 7) == 7) {
        bytes.resize(ConsumeIntegralInRange<size_t>(min_size, bytes.size() + 64));
      } else {
        const auto offset = ConsumeIntegralInRange<size_t>(0, bytes.size() - 1);
        const auto length = ConsumeIntegralInRange<size_t>(1, sizeof(uint64_t));
        ConsumeData(bytes.data() + offset, std::min(length, bytes.size() - offset));
      }
    }
    return bytes;
  }
};

template <PackedStruct... Parts>
Bytes concatenate_structs(const Parts&... parts) {
  Bytes bytes;
  (append_struct(bytes, parts), ...);
  return bytes;
}

}  // namespace tandemfs
