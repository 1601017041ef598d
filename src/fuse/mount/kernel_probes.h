#pragma once

// Tests of the running kernel. Each forks a short-lived child, which uses a temporary FUSE mount
// that is in no namespace.

#include "base/result.h"

namespace tandemfs {

// Some kernels, 6.18 and 7.3 among them, serve `splice` and `sendfile` from the page cache although
// the file has FOPEN_DIRECT_IO. Those calls then have the limits of docs/posix.md. A version number
// does not show this, because distributions backport both the regression and its fix.
Result<bool> is_splice_cached();

// Fails unless `open` sends GETATTR for a file that it has created, and returns the error of that
// request. Linux does so without documenting it.
Status verify_getattr_after_create();

}  // namespace tandemfs
