#pragma once

// Name resolution and the establishment of TCP connections.

#include <functional>

#include "net/network.h"
#include "net/poller.h"

namespace tandemfs {

// Returns the numeric addresses of `endpoint`. Blocks unless is_numeric_address(endpoint).
Result<std::vector<Endpoint>> resolve_endpoint(const Endpoint& endpoint);
bool is_numeric_address(const Endpoint& endpoint);
// The numeric address that a server for `endpoint` binds to.
Result<Endpoint> resolve_listen_address(const Endpoint& endpoint);

// `address` is numeric.
Task<Result<FileDescriptor>> connect_socket(Poller& poller, Endpoint address);

using StreamFactory = std::function<std::unique_ptr<Stream>(FileDescriptor)>;
Result<std::unique_ptr<Listener>> create_listener(Poller& poller, const Endpoint& endpoint,
                                                  StreamFactory create_stream);

std::string get_socket_peer_name(int fd);

}  // namespace tandemfs
