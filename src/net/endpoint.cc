#include "net/endpoint.h"

#include <fmt/format.h>

#include <charconv>

namespace tandemfs {

Result<Endpoint> parse_endpoint(std::string_view text) {
  const auto make_syntax_error = [text] {
    return make_error(
        EINVAL,
        fmt::format(
            "invalid address {:?}: expected HOST:PORT or [IPV6]:PORT, with PORT in 0..65535",
            text));
  };
  const size_t separator = text.rfind(':');
  if (separator == std::string_view::npos) {
    return make_syntax_error();
  }
  std::string_view host = text.substr(0, separator);
  const bool is_bracketed = host.starts_with('[') && host.ends_with(']');
  if (is_bracketed) {
    host = host.substr(1, host.size() - 2);
  }
  Endpoint endpoint{std::string(host)};
  const char* const text_end = text.data() + text.size();
  const auto [port_end, error] =
      std::from_chars(text.data() + separator + 1, text_end, endpoint.port);
  if (error != std::errc() || port_end != text_end || host.empty() ||
      host.find_first_of(is_bracketed ? "[]/, \t" : ":[]/, \t") != std::string_view::npos) {
    return make_syntax_error();
  }
  return endpoint;
}

}  // namespace tandemfs
