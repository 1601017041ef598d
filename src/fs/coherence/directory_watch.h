#pragma once

// The names that any node adds to a directory or removes from it, once those changes are durable.
// It outlives the node's sessions. See fs/directory/name_event_protocol.h.

#include "fs/directory/name_event_queue.h"
#include "fs/types.h"
#include "runtime/task_scope.h"

namespace tandemfs {

class SessionProvider;

class DirectoryWatch {
 public:
  DirectoryWatch(SessionProvider& sessions, InodeId directory);

  NameEventQueue& get_queue() { return queue_; }
  // Whether no event will follow.
  bool has_failed() const { return error_ != 0; }
  // ENOENT if the directory has been removed, and otherwise EIO.
  int get_error() const { return error_; }

 private:
  Task<> run_in_each_session(SessionProvider& sessions, InodeId directory);

  NameEventQueue queue_;
  int error_ = 0;
  TaskScope scope_;
};

}  // namespace tandemfs
