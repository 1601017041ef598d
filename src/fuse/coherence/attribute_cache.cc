#include "fuse/coherence/attribute_cache.h"

#include <boost/scope_exit.hpp>

#include "base/counter.h"
#include "fuse/protocol/conversions.h"

namespace tandemfs {
namespace {

using namespace std::chrono_literals;

// A period costs about as much CPU time as 20 requests, and this rate saves 80 in one.
constexpr Duration kCountInterval = 250ms;
constexpr uint32_t kMinRequestCount = 16;
constexpr Duration kMinUnchangedTime = 20ms;
// For an unchanged directory whose period has just ended.
constexpr uint32_t kMinRenewalRequestCount = 2;
// A fetch disturbs the writers as a stat does.
constexpr uint32_t kMinFetchRequestCount = 24;
constexpr Duration kFetchInterval = 2s;

Counter fetch_count("fuse.attribute_cache_fetches");
Counter period_count("fuse.attribute_cache_periods");

}  // namespace

uint64_t AttributeCache::get_period_id(NodeId id) const {
  const auto found = directories_.find(id);
  return found != directories_.end() && found->second.period_id != 0 &&
                 get_time() < found->second.expiry
             ? found->second.period_id
             : 0;
}

Duration AttributeCache::grant_timeout(NodeId id, const Attributes& attributes,
                                       uint64_t period_id) {
  if (!on_period_start) {
    return {};
  }
  if (period_id == 0 || !is_complete(attributes) || period_id != get_period_id(id)) {
    count_request(id, attributes);
    return {};
  }
  Directory& directory = directories_.at(id);
  directory.attributes = attributes;
  return std::max(directory.expiry - get_time(), Duration::zero());
}

void AttributeCache::count_request(NodeId id, const Attributes& attributes) {
  const TimePoint now = CoarseClock::now();
  if (now >= usage_end_time_) {
    usages_.clear();
    usage_end_time_ = now + kCountInterval;
  }
  Usage& usage = usages_[id];
  // No permission check fetches the times of a directory that is only walked through.
  if (!is_complete(attributes)) {
    if (++usage.incomplete_count == kMinFetchRequestCount &&
        now >= directories_[id].next_fetch_time) {
      directories_[id].next_fetch_time = now + kFetchInterval;
      tasks_.spawn(fetch_times(attributes.id));
    }
    return;
  }
  if (usage.count == 0 || usage.change_time_ns != attributes.change_time_ns) {
    usage = {attributes.change_time_ns, now};
  }
  if (++usage.count < kMinRenewalRequestCount || usage.has_started_period) {
    return;
  }
  const auto found = directories_.find(id);
  const bool is_renewal = found != directories_.end() && found->second.has_expired &&
                          found->second.attributes &&
                          found->second.end_time > now - kCountInterval &&
                          found->second.attributes->change_time_ns == attributes.change_time_ns;
  if (!is_renewal &&
      (usage.count < kMinRequestCount || now < usage.start_time + kMinUnchangedTime)) {
    return;
  }
  if (Directory& directory = directories_[id]; !directory.has_task && !directory.is_excluded) {
    directory.has_task = usage.has_started_period = true;
    tasks_.spawn(run_period(id, attributes.id));
  }
}

void AttributeCache::record_file_lookup(NodeId parent) {
  if (const auto found = usages_.find(parent); found != usages_.end()) {
    found->second.incomplete_count = 0;
  }
}

Task<> AttributeCache::fetch_times(InodeId inode) {
  if (!nodes_.find_nodes_of_inode(inode).empty()) {
    fetch_count.add();
    std::ignore = co_await file_system_.get_attributes(inode);
  }
}

Task<> AttributeCache::run_period(NodeId id, InodeId inode) {
  if (nodes_.find_node(id) != nullptr) {
    co_await file_system_.run_attribute_period(
        inode, std::bind_front(&AttributeCache::allow_timeouts, this, id));
  }
  if (const auto found = directories_.find(id); found != directories_.end()) {
    found->second.has_task = false;
  }
}

Task<> AttributeCache::allow_timeouts(NodeId id, AttributePeriod period) {
  on_period_start(id);
  co_await notifier_.set_page_expiry(id, period.invalidation_deadline);
  const auto found = directories_.find(id);
  if (found == directories_.end() || found->second.is_excluded) {
    co_return;
  }
  period_count.add();
  found->second.period_id = ++last_period_id_;
  found->second.expiry = period.expiry;
  BOOST_SCOPE_EXIT_ALL(&) { end_period(id); };
  co_await sleep_until(period.expiry);
}

void AttributeCache::end_period(NodeId id) {
  if (const auto found = directories_.find(id);
      found != directories_.end() && std::exchange(found->second.period_id, 0) != 0) {
    channel_.invalidate_attributes(id);
    found->second.end_time = CoarseClock::now();
    found->second.has_expired = get_time() >= found->second.expiry;
    usages_.erase(id);
  }
}

void AttributeCache::insert_cached_fields(NodeId id, fuse_attr& reply) const {
  const auto found = directories_.find(id);
  if (found == directories_.end() || !found->second.attributes || reply.nlink == 0) {
    return;
  }
  const fuse_attr cached = convert_to_fuse_attributes(*found->second.attributes);
  reply.size = cached.size;
  reply.blocks = cached.blocks;
  reply.blksize = cached.blksize;
  reply.nlink = cached.nlink;
  reply.mtime = cached.mtime;
  reply.mtimensec = cached.mtimensec;
  reply.ctime = cached.ctime;
  reply.ctimensec = cached.ctimensec;
}

AttributeCache::TimePoint AttributeCache::get_end_time(NodeId id) const {
  const auto found = directories_.find(id);
  if (found == directories_.end()) {
    return TimePoint::min();
  }
  return found->second.period_id != 0 ? TimePoint::max() : found->second.end_time;
}

void AttributeCache::exclude_directory(NodeId id) {
  end_period(id);
  directories_[id].is_excluded = true;
}

void AttributeCache::record_forget(NodeId id) {
  if (nodes_.find_node(id) == nullptr) {
    directories_.erase(id);
  }
}

}  // namespace tandemfs
