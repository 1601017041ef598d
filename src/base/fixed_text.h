#pragma once

#include <algorithm>
#include <array>
#include <string>

namespace tandemfs {

// A diagnostic text within a packed structure. It is truncated to kCapacity bytes.
template <size_t kCapacity>
class FixedText {
 public:
  FixedText() = default;
  explicit FixedText(std::string_view text) { text.copy(characters_.data(), kCapacity); }

  // The bytes may come from a peer or a disk, so all but printable ASCII become '?'.
  std::string to_string() const {
    std::string text(characters_.begin(), std::ranges::find(characters_, '\0'));
    std::ranges::replace_if(
        text, [](char character) { return character < ' ' || character > '~'; }, '?');
    return text;
  }

 private:
  std::array<char, kCapacity> characters_{};
};

}  // namespace tandemfs
