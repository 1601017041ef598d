#include "block/storage/change_tracker.h"

namespace tandemfs {

ChangeTracker::Subscription::Subscription(ChangeTracker& tracker) : tracker_(tracker) {
  const std::lock_guard lock(tracker_.mutex_);
  tracker_.subscriptions_.push_back(this);
  tracker_.has_subscriptions_ = true;
}

ChangeTracker::Subscription::~Subscription() {
  const std::lock_guard lock(tracker_.mutex_);
  std::erase(tracker_.subscriptions_, this);
  tracker_.has_subscriptions_ = !tracker_.subscriptions_.empty();
}

std::vector<uint64_t> ChangeTracker::Subscription::take_regions(size_t max_count) {
  const std::lock_guard lock(tracker_.mutex_);
  std::vector<uint64_t> indexes;
  for (size_t index = regions_.find_first(); index < regions_.size() && indexes.size() < max_count;
       index = regions_.find_next(index)) {
    regions_.reset(index);
    indexes.push_back(index);
  }
  return indexes;
}

void ChangeTracker::record_change(uint64_t offset, uint64_t length) {
  if (!has_subscriptions_ || length == 0) {
    return;
  }
  const uint64_t begin = offset / kChangeRegionBytes;
  const uint64_t end = divide_rounding_up(offset + length, kChangeRegionBytes);
  const std::lock_guard lock(mutex_);
  for (Subscription* const subscription : subscriptions_) {
    boost::dynamic_bitset<>& regions = subscription->regions_;
    regions.resize(std::max(regions.size(), end));
    regions.set(begin, end - begin, true);
  }
}

}  // namespace tandemfs
