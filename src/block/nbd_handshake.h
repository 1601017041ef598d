#pragma once

// Both sides of the NBD fixed newstyle handshake with mandatory TLS.

#include "block/nbd_protocol.h"

namespace tandemfs::nbd {

struct Export {
  uint64_t size = 0;
  uint64_t boot_id = 0;
  ProgramVersion program_version;  // Only the client gets it.
};

// Returns when the transmission phase begins, or nullopt if the client ended the handshake
// in an orderly way. Reveals nothing about `served_export` before TLS is established.
Task<Result<std::optional<ClientFeatures>>> negotiate_as_server(Stream& stream,
                                                                Export served_export);

// Fails with EACCES for a wrong key, EPROTONOSUPPORT for another extension version, and EPROTO if
// the peer is not a tandemfs block server.
Task<Result<Export>> negotiate_as_client(Stream& stream);

}  // namespace tandemfs::nbd
