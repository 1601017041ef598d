#include "fuse/names/listing_barrier.h"

#include <algorithm>

#include "base/counter.h"
#include "fuse/process/kernel_stack.h"

namespace tandemfs {
namespace {

using std::chrono::milliseconds;

constexpr Duration kMinSlowScanDuration = milliseconds(20);
// For the first scan of a directory with index pages.
constexpr Duration kLargeScanEstimate = milliseconds(60);
constexpr Duration kMaxRenameAge = std::chrono::seconds(5);
// About 30 renames that are queued for the mutex, with a flush of 1 ms.
constexpr Duration kMaxDrainDuration = milliseconds(50);
// From the reply to OPENDIR until the first READDIR.
constexpr Duration kMaxReaderDelay = milliseconds(20);
constexpr size_t kMaxDirectoryCount = 1024;

Counter delayed_rename_count("fuse.renames_delayed_by_listings");

}  // namespace

bool ListingBarrier::Directory::needs_barrier() const {
  return scan_duration >= kMinSlowScanDuration && get_time() < last_rename_time + kMaxRenameAge;
}

void ListingBarrier::record_rename(NodeId source_parent, NodeId target_parent) {
  for (const NodeId parent : {source_parent, target_parent}) {
    recent_renames_[parent % recent_renames_.size()] = {parent, get_time()};
    if (const auto found = directories_.find(parent); found != directories_.end()) {
      found->second.last_rename_time = get_time();
    }
  }
}

bool ListingBarrier::needs_estimate(NodeId directory) const {
  const Rename& rename = recent_renames_[directory % recent_renames_.size()];
  return rename.parent == directory && get_time() < rename.time + kMaxRenameAge &&
         !directories_.contains(directory);
}

void ListingBarrier::estimate_scan(NodeId directory, bool is_large) {
  Directory& state = find_or_add_directory(directory);
  state.scan_duration = is_large ? kLargeScanEstimate : Duration();
  state.last_rename_time = get_time();
}

ListingBarrier::Directory& ListingBarrier::find_or_add_directory(NodeId directory) {
  if (directories_.size() >= kMaxDirectoryCount && !directories_.contains(directory)) {
    directories_.clear();
  }
  return directories_[directory];
}

Instant ListingBarrier::announce_scan(NodeId directory) {
  const auto found = directories_.find(directory);
  if (found == directories_.end() || !found->second.needs_barrier() || is_closed(directory)) {
    return Instant::min();
  }
  const Instant start_time =
      get_time() + std::min(found->second.scan_duration / 4, kMaxDrainDuration);
  close_until(directory, start_time + kMaxReaderDelay);
  return start_time;
}

Task<Status> ListingBarrier::run_scan(NodeId directory, Task<Status> scan) {
  if (const auto found = directories_.find(directory);
      found != directories_.end() && found->second.needs_barrier()) {
    close_until(directory, Instant::max());
  }
  const Instant start_time = get_time();
  Status status = co_await scan;
  if (const Duration duration = get_time() - start_time;
      duration >= kMinSlowScanDuration || directories_.contains(directory)) {
    Directory& state = find_or_add_directory(directory);
    state.scan_duration = duration;
    state.opening_time = Instant::min();
  }
  scan_ended_.notify_all();
  co_return status;
}

bool ListingBarrier::is_closed(NodeId directory) const {
  const auto found = directories_.find(directory);
  return found != directories_.end() && get_time() < found->second.opening_time;
}

Task<> ListingBarrier::delay_rename(pid_t thread_id, NodeId directory) {
  if (!co_await is_walking_for_rename(thread_id)) {
    co_return;
  }
  delayed_rename_count.add();
  // A closure that begins later does not extend the wait, so readers cannot starve the rename.
  const auto get_closure_id = [&] {
    return is_closed(directory) ? directories_.at(directory).closure_id : 0;
  };
  for (const uint64_t id = get_closure_id(); id != 0 && get_closure_id() == id;) {
    co_await scan_ended_.wait_until(directories_.at(directory).opening_time);
  }
}

void ListingBarrier::close_until(NodeId directory, Instant opening_time) {
  Directory& state = directories_.at(directory);
  if (!is_closed(directory)) {
    state.closure_id = ++last_closure_id_;
  }
  state.opening_time = opening_time;
}

}  // namespace tandemfs
