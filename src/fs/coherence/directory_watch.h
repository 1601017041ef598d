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
  // Whether the node has been refused for good, so that no event will follow.
  bool has_failed() const { return has_failed_; }

 private:
  Task<> run_in_each_session(SessionProvider& sessions, InodeId directory);

  NameEventQueue queue_;
  bool has_failed_ = false;
  TaskScope scope_;
};

}  // namespace tandemfs
