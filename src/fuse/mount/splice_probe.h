#pragma once

// Some kernels, 6.18 and 7.3 among them, serve `splice` and `sendfile` from the page cache although
// the file has FOPEN_DIRECT_IO. Those calls then have the limits of docs/posix.md. A version number
// does not show this, because distributions backport both the regression and its fix.

#include "base/result.h"

namespace tandemfs {

// Splices from a temporary FUSE mount that is in no namespace. Forks a short-lived child.
Result<bool> is_splice_cached();

}  // namespace tandemfs
