#pragma once

// The kernel opens a FIFO and connects to a socket without a request, and whoever has reached a
// FIFO's kernel inode can reopen it in both directions through /proc/self/fd. A caller who may not
// use the file therefore gets an isolated node: another kernel inode, which leads to no other
// user's pipe or socket by any route. The lookup still succeeds for stat, unlink and the like.

#include <string_view>

#include "base/result.h"
#include "fs/types.h"
#include "runtime/task.h"

namespace tandemfs {

// Returns whether the lookup must give an isolated node, or fails with EACCES if the thread is
// evidently opening or connecting. A FIFO needs both read and write permission, unless `caller`
// owns it or `has_one_way_fifos` is set.
Task<Result<bool>> check_special_file_access(pid_t thread_id, const Credentials& caller,
                                             std::string_view name, const Attributes& attributes,
                                             bool has_one_way_fifos);

}  // namespace tandemfs
