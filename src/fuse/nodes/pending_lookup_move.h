#pragma once

#include <boost/static_string.hpp>
#include <climits>

#include "fuse/nodes/node_table.h"

namespace tandemfs {

// A helper thread's lookup of a new name has returned `node`. Only the result of its system call
// tells whether the kernel has then moved the dentry, and that is lost with the process.
struct PendingLookupMove {
  NodeId node = 0;
  pid_t thread_id = 0;
  NodeId parent = 0;
  boost::static_string<NAME_MAX> name;
  bool is_retired = false;  // The value of KernelNode::is_retired after the move.
};

}  // namespace tandemfs
