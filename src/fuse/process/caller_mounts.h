#pragma once

#include <sys/types.h>

namespace tandemfs {

// Whether the thread's mount namespace has exactly one mount of the filesystem `device`, with no
// mount inside it. A rename by that thread can then meet neither EXDEV nor EBUSY. Returns false if
// that is unknown.
bool has_single_uncovered_mount(pid_t thread_id, dev_t device);

}  // namespace tandemfs
