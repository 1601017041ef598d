#pragma once

#include <cerrno>
#include <string>
#include <system_error>
#include <tl/expected.hpp>
#include <utility>

namespace tandemfs {

// An expected failure: an errno value and, where an operator reads it, a message.
struct Error {
  int code = 0;
  std::string message;

  std::string to_string() const {
    return message.empty() ? std::generic_category().message(code) : message;
  }
};

template <typename T>
using Result = tl::expected<T, Error>;
using Status = Result<void>;

inline tl::unexpected<Error> make_error(int code, std::string message = {}) {
  return tl::unexpected<Error>(Error{code, std::move(message)});
}

template <typename T>
T take_value(Result<T>& result) {
  if constexpr (!std::is_void_v<T>) {
    return std::move(*result);
  }
}

}  // namespace tandemfs

// Evaluates to the value of a Result, or leaves the enclosing function with its error.
// NOLINTBEGIN(bugprone-macro-parentheses): return_keyword is a keyword.
#define TANDEMFS_TRY(return_keyword, ...)                           \
  ({                                                                \
    auto try_result = (__VA_ARGS__);                                \
    if (!try_result) {                                              \
      return_keyword tl::unexpected(std::move(try_result.error())); \
    }                                                               \
    ::tandemfs::take_value(try_result);                             \
  })
// NOLINTEND(bugprone-macro-parentheses)
#define TRY(...) TANDEMFS_TRY(return, __VA_ARGS__)
// Use CO_TRY only as a whole statement, initializer or right-hand side of a simple assignment:
// temporaries of an enclosing expression do not survive a suspension inside it.
#define CO_TRY(...) TANDEMFS_TRY(co_return, __VA_ARGS__)
