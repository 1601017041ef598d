#pragma once

#include "block/storage/group_committer.h"
#include "net/event_loop.h"
#include "runtime/wait.h"

namespace tandemfs {

// The result of another thread's work. That thread shares it, because the waiting coroutines may be
// cancelled.
struct Completion {
  Event event;
  Status status;
};

// Returns a function that any thread may call to set `completion` on `loop`.
GroupCommitter::Callback create_completion_callback(EventLoop& loop,
                                                    std::shared_ptr<Completion> completion);

// Lets the coroutines of one event loop wait for a GroupCommitter. The loop must outlive that.
class CommitWaiter {
 public:
  CommitWaiter(EventLoop& loop, GroupCommitter& committer) : loop_(loop), committer_(committer) {}

  // Returns the number of a commit that starts after this call.
  uint64_t request_commit();
  Task<Status> wait_for_commit(uint64_t commit_number);

 private:
  EventLoop& loop_;
  GroupCommitter& committer_;
  uint64_t requested_commit_number_ = 0;
  // The commit that this loop last began to wait for. All its waiters share one wakeup.
  std::shared_ptr<Completion> completion_;
  uint64_t awaited_commit_number_ = 0;
};

}  // namespace tandemfs
