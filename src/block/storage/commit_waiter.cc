#include "block/storage/commit_waiter.h"

namespace tandemfs {

GroupCommitter::Callback create_completion_callback(EventLoop& loop,
                                                    std::shared_ptr<Completion> completion) {
  return [&loop, completion = std::move(completion)](const Status& status) {
    loop.post([completion, status] {
      completion->status = status;
      completion->event.set();
    });
  };
}

uint64_t CommitWaiter::request_commit() {
  if (requested_commit_number_ != committer_.get_next_commit_number()) {
    requested_commit_number_ = committer_.request_commit();
  }
  return requested_commit_number_;
}

Task<Status> CommitWaiter::wait_for_commit(uint64_t commit_number) {
  if (std::exchange(awaited_commit_number_, commit_number) != commit_number) {
    completion_ = std::make_shared<Completion>();
    committer_.call_after_commit(commit_number, create_completion_callback(loop_, completion_));
  }
  const auto completion = completion_;
  co_await completion->event.wait();
  co_return completion->status;
}

}  // namespace tandemfs
