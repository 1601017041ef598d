#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <span>

namespace tandemfs {

// A vector that allocates only above `kInlineCount` elements, and converts to a span.
template <typename T, size_t kInlineCount>
class SmallVector : public boost::container::small_vector<T, kInlineCount> {
  using Base = boost::container::small_vector<T, kInlineCount>;

 public:
  using Base::Base;
  SmallVector() = default;
  SmallVector(const SmallVector&) = default;
  // The base's move takes 70 instructions even without elements.
  SmallVector(SmallVector&& other) noexcept {
    if (!other.empty()) {
      Base::operator=(std::move(other));
    }
  }
  SmallVector& operator=(const SmallVector&) = default;
  SmallVector& operator=(SmallVector&&) noexcept = default;
  ~SmallVector() = default;

  // NOLINTNEXTLINE(google-explicit-constructor): std::vector converts in the same way.
  operator std::span<const T>() const { return {this->data(), this->size()}; }

  friend void erase_if(SmallVector& vector, auto predicate) {
    vector.erase(std::remove_if(vector.begin(), vector.end(), predicate), vector.end());
  }
};

}  // namespace tandemfs
