#pragma once

#include <string_view>

#include "net/network.h"

namespace tandemfs {

// Parses "HOST:PORT" or "[IPV6]:PORT". Fails with EINVAL.
Result<Endpoint> parse_endpoint(std::string_view text);

}  // namespace tandemfs
