#pragma once

// Covers the attributes of a directory that a kernel uses without a request
// (fuse/directory_attributes.h). They cannot change while the node holds the directory's inode and
// root page shared, unless several nodes are writing the directory.

#include <functional>

#include "base/result.h"
#include "fs/types.h"
#include "runtime/task.h"

namespace tandemfs {

class SessionSupervisor;

class AttributeLocks {
 public:
  using AttributeUser = std::function<Task<>(const Attributes&)>;

  explicit AttributeLocks(SessionSupervisor& supervisor) : supervisor_(supervisor) {}

  // Whether the node has both locks cached, and `directory` has had no recent change.
  bool is_idle(InodeId directory) const;

  // If is_idle(directory), runs `use` with the current attributes, and cancels it before they can
  // change or the node gives up its admission.
  Task<Status> hold_attributes(InodeId directory, AttributeUser use);

 private:
  SessionSupervisor& supervisor_;
};

}  // namespace tandemfs
