#pragma once

// ENOENT for the revalidation of a moved directory's old name makes the kernel unhash that dentry,
// wherever it is by then, and detach all mounts below it. The node avoids that by letting the
// LOOKUP succeed, and failing the GETATTR of the directory that the same system call sends next.
// If the name has another inode by then, that request waits for the move and restarts the call.

#include <sys/types.h>

#include <span>
#include <string>

#include "runtime/task.h"

namespace tandemfs {

// Whether the thread's unanswered LOOKUP is a revalidation whose success, for a directory that is
// no mount point, has no effect before such a GETATTR.
Task<bool> is_revalidation_before_getattr(pid_t thread_id);

// Whether the thread's namespace may have a mount point whose last component is one of `names`.
bool may_have_mount_point(pid_t thread_id, std::span<const std::string> names);

}  // namespace tandemfs
