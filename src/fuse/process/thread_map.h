#pragma once

// State for each calling thread. No request tells of a thread's exit, so insertions remove the
// entries of the threads that no longer exist, at two system calls for each insertion.

#include <sched.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <cerrno>

namespace tandemfs {

template <typename Value>
class ThreadMap : boost::unordered_flat_map<pid_t, Value> {
  using Map = boost::unordered_flat_map<pid_t, Value>;

 public:
  static constexpr size_t kMinSweepSize = 256;

  using Map::begin, Map::contains, Map::end, Map::erase, Map::find, Map::size;

  // An insertion invalidates all references.
  Value& operator[](pid_t thread_id) {
    if (size() >= sweep_size_ && !contains(thread_id)) {
      boost::unordered::erase_if(static_cast<Map&>(*this), [](const auto& entry) {
        return sched_getscheduler(entry.first) < 0 && errno == ESRCH;
      });
      sweep_size_ = std::max(kMinSweepSize, 2 * size());
      Map::rehash(0);  // Returns the memory of a burst of threads.
    }
    return Map::operator[](thread_id);
  }

 private:
  size_t sweep_size_ = kMinSweepSize;
};

}  // namespace tandemfs
