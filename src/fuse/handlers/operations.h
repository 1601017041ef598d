#pragma once

#include <fuse_lowlevel.h>

namespace tandemfs {

// The libfuse callbacks of a session whose user data is a FuseAdapter. They copy their arguments
// out of the request buffer and start the adapter's handlers.
fuse_lowlevel_ops make_fuse_operations();

}  // namespace tandemfs
