#include "block/ownership_confirmer.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"

namespace tandemfs {
namespace {

Counter ownership_check_counter("block.server.ownership_checks");

}  // namespace

Task<bool> OwnershipConfirmer::confirm_ownership() {
  const uint64_t check_number = started_check_count_ + 1;
  while (finished_check_count_ < check_number) {
    if (started_check_count_ != finished_check_count_) {
      co_await check_waiters_.wait();
      continue;
    }
    ++started_check_count_;
    ownership_check_counter.add();
    if (const Status status = co_await check_owner_record_()) {
      last_successful_check_number_ = started_check_count_;
    } else if (last_successful_check_number_ == finished_check_count_) {
      spdlog::warn("replies wait for a confirmation of the ownership: {}",
                   status.error().to_string());
    }
    ++finished_check_count_;
    check_waiters_.notify_all();
  }
  co_return last_successful_check_number_ >= check_number;
}

}  // namespace tandemfs
