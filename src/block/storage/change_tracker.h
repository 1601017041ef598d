#pragma once

// Tells which regions of a file have changed, so that a snapshot can copy the rest while the writes
// continue.

#include <atomic>
#include <boost/dynamic_bitset.hpp>
#include <boost/noncopyable.hpp>
#include <mutex>
#include <vector>

#include "base/bytes.h"

namespace tandemfs {

inline constexpr uint64_t kChangeRegionBytes = kMebibyte;

// Thread-safe.
class ChangeTracker : boost::noncopyable {
 public:
  // Collects the changes that end during its lifetime.
  class Subscription : boost::noncopyable {
   public:
    explicit Subscription(ChangeTracker& tracker);
    ~Subscription();

    // Removes and returns the lowest indexes of changed regions, at most `max_count`.
    std::vector<uint64_t> take_regions(size_t max_count);

   private:
    friend ChangeTracker;

    ChangeTracker& tracker_;
    boost::dynamic_bitset<> regions_;
  };

  // Must follow the system call, also a failed one. A copy that starts after take_regions has
  // returned the region then has the change.
  void record_change(uint64_t offset, uint64_t length);

 private:
  std::mutex mutex_;
  std::vector<Subscription*> subscriptions_;
  std::atomic<bool> has_subscriptions_ = false;
};

}  // namespace tandemfs
