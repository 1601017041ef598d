#pragma once

namespace tandemfs {

[[noreturn]] void abort_on_failed_check(const char* expression, const char* file, int line);

}  // namespace tandemfs

// Verifies an invariant in every build type. A violation stops the process before it can write
// to the shared disk. Never use it on input from the disk, the network or a caller.
#define CHECK(condition) \
  ((condition) ? void() : ::tandemfs::abort_on_failed_check(#condition, __FILE__, __LINE__))
