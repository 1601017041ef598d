#include "fuse/process/blocking_call.h"

#include <boost/scope_exit.hpp>
#include <map>

namespace tandemfs {

Task<bool> acquire_thread_slot(std::counting_semaphore<>& thread_slots, Instant deadline) {
  using Waiters = std::multimap<Instant, WaitQueue*>;
  thread_local std::map<const void*, Waiters> waiters_by_semaphore;
  Waiters& waiters = waiters_by_semaphore[&thread_slots];
  WaitQueue predecessor_left;
  const auto entry = waiters.emplace(deadline, &predecessor_left);
  BOOST_SCOPE_EXIT_ALL(&) {
    waiters.erase(entry);
    if (!waiters.empty()) {
      waiters.begin()->second->notify_all();
    }
  };
  while (get_time() < deadline) {
    if (entry != waiters.begin()) {
      co_await predecessor_left.wait_until(deadline);
    } else if (thread_slots.try_acquire()) {
      co_return true;
    } else {
      co_await sleep_for(kBlockingCallPollInterval);
    }
  }
  co_return false;
}

}  // namespace tandemfs
