#include "lock/node_lock_table.h"
#include "runtime/latency_histogram.h"

namespace tandemfs {
namespace {
LatencyHistogram wait_latency("lock.client.wait");
}  // namespace

LockRequest::LockRequest(LockClient& client, ResourceId resource, LockMode mode,
                         std::string_view overwrite_key) {
  NodeLockTable& table = client.get_table();
  waiter_.guard = table.try_acquire(resource, mode);
  if (waiter_.guard) {
    return;
  }
  waiter_.mode = mode;
  waiter_.overwrite_key = overwrite_key;
  entry_ = &table.find_or_create_entry(resource);
  entry_->waiters.push_back(waiter_);
  table.advance_entry(*entry_);
}

// A request that is cancelled after its admission owns a guard, whose destructor passes the turn
// on.
LockRequest::~LockRequest() {
  if (waiter_.is_linked()) {
    waiter_.unlink();
    entry_->table.advance_entry(*entry_);
  }
}

void LockRequest::await_suspend(std::coroutine_handle<> handle) {
  suspension_time_ = get_time();
  waiter_.caller.suspend(handle);
}

LockGuard LockRequest::await_resume() {
  if (waiter_.caller.handle) {
    wait_latency.record(get_time() - suspension_time_);
  }
  return std::move(waiter_.guard);
}

Task<LockGuard> LockClient::acquire(ResourceId resource, LockMode mode) {
  co_return co_await request_lock(resource, mode);
}

Task<LockGuard> LockClient::acquire_unless_overwritten(ResourceId resource, std::string_view key) {
  co_return co_await request_lock(resource, LockMode::kExclusive, key);
}

}  // namespace tandemfs
