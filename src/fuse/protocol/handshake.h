#pragma once

// INIT, which negotiates the features of a connection.

#include <linux/fuse.h>

#include "base/bytes.h"

namespace tandemfs {

// `message` includes the header.
fuse_init_in decode_init_request(ByteSpan message);
fuse_init_out make_init_reply(const fuse_init_in& init);

}  // namespace tandemfs
