#pragma once

#include "net/network.h"
#include "net/tls.h"

namespace tandemfs {

std::unique_ptr<Stream> create_socket_stream(Poller& poller, const TlsContext& tls_context,
                                             TlsRole role, FileDescriptor descriptor,
                                             std::string peer_name);

}  // namespace tandemfs
