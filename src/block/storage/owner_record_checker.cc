#include "block/storage/owner_record_checker.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"

namespace tandemfs {
namespace {

Counter ownership_check_counter("block.server.ownership_checks");

class LoopConfirmer final : public OwnershipConfirmer {
 public:
  LoopConfirmer(EventLoop& loop, GroupCommitter& checks) : waiter_(loop, checks) {}

  Task<bool> confirm_ownership() override {
    co_return (co_await waiter_.wait_for_commit(waiter_.request_commit())).has_value();
  }

 private:
  CommitWaiter waiter_;
};

}  // namespace

OwnerRecordChecker::OwnerRecordChecker(std::function<Status()> check_record)
    : check_record_(std::move(check_record)),
      checks_("block-confirm", [this] { return run_check(); }, Duration::zero()) {}

std::unique_ptr<OwnershipConfirmer> OwnerRecordChecker::create_confirmer(EventLoop& loop) {
  return std::make_unique<LoopConfirmer>(loop, checks_);
}

Status OwnerRecordChecker::run_check() {
  ownership_check_counter.add();
  Status status = check_record_();
  if (!std::exchange(has_last_check_failed_, !status) && !status) {
    spdlog::warn("replies wait for a confirmation of the ownership: {}",
                 status.error().to_string());
  }
  return status;
}

}  // namespace tandemfs
