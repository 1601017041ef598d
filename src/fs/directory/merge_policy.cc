#include "fs/directory/merge_policy.h"

namespace tandemfs {
namespace {

constexpr int64_t kIdleBucketAgeNs = 10'000'000'000;
// Of 4,096 buckets that take 400 changes a second, a third are idle for 10 s by chance.
constexpr int64_t kIdleSharedBucketAgeNs = 60'000'000'000;

}  // namespace

// Nodes that merge at once queue for the same indexes with the root held, which stalls its writers.
// While there are any, only the last one merges.
std::optional<int64_t> get_mergeable_change_time_ns(const DirectoryContext& session,
                                                    const DirectoryNode& root) {
  const int64_t now_ns = get_wall_time_ns();
  if (root.last_writer != session.node.options.node_id + 1 &&
      (root.is_shared() || std::abs(now_ns - root.change_time_ns) < kIdleBucketAgeNs)) {
    return std::nullopt;
  }
  return now_ns - (root.is_shared() ? kIdleSharedBucketAgeNs : kIdleBucketAgeNs);
}

}  // namespace tandemfs
