#include "fs/window_time.h"

#include "base/counter.h"

namespace tandemfs {
namespace {

Counter absorbed_stat_count("fs.absorbed_window_times");

// A time that is ahead of the clocks advances by 1 ns for each stat, within this range.
constexpr int64_t kMinTimeRangeNs = 1'000'000;
constexpr std::string_view kOverwriteKey = "time";

int64_t decode_time_ns(const SharedBytes& value, int64_t limit_ns) {
  const auto time_ns = value ? ByteReader(*value).read_struct<int64_t>() : std::nullopt;
  return std::min(time_ns.value_or(limit_ns), limit_ns);
}

}  // namespace

int64_t get_window_time_limit_ns(const DirectoryNode& root) {
  return std::max(root.write_window_end_ns, root.change_time_ns + kMinTimeRangeNs);
}

// No holder of this lock waits for anything, so a caller may hold any other.
Task<int64_t> advance_window_time(LockClient& locks, const DirectoryNode& root) {
  const ResourceId resource = make_resource(ResourceClass::kWindowTime, root.get_address());
  const int64_t limit_ns = get_window_time_limit_ns(root);
  const LockGuard guard = co_await locks.acquire_unless_overwritten(resource, kOverwriteKey);
  if (!guard) {
    // Another node has advanced the time during this call, so a queue costs only one turn.
    absorbed_stat_count.add();
    co_return decode_time_ns(co_await locks.read_snapshot(resource), limit_ns);
  }
  guard.return_when_idle();
  SharedBytes& value = guard.get_cache().value;
  const int64_t last_time_ns = std::max(decode_time_ns(value, limit_ns), root.change_time_ns);
  const int64_t time_ns = std::min(std::max(get_wall_time_ns(), last_time_ns + 1), limit_ns);
  Bytes bytes;
  append_struct(bytes, time_ns);
  value = share_bytes(std::move(bytes));
  guard.record_overwrite(std::string(kOverwriteKey));
  co_return time_ns;
}

}  // namespace tandemfs
