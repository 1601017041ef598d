#include "fs/directory/idle_directory.h"

#include "fs/directory/directory.h"

namespace tandemfs {
namespace {

// A directory that has changed this recently is expected to change again.
constexpr int64_t kMinIdleTimeNs = 100'000'000;

template <typename Page>
std::optional<Page> find_cached_page(LockClient& locks, ResourceId resource) {
  const LockGuard guard = locks.try_acquire(resource, LockMode::kShared);
  return guard && guard.get_cache().value ? Page::decode(*guard.get_cache().value) : std::nullopt;
}

}  // namespace

bool is_idle_directory(LockClient& locks, InodeId directory) {
  const auto inode = find_cached_page<InodePage>(locks, get_inode_resource(directory));
  if (!inode) {
    return false;
  }
  const auto root = find_cached_page<DirectoryPage>(
      locks, make_resource(ResourceClass::kRoot, inode->directory_root_address));
  return root && root->sharing_state != kInSharedPeriod &&
         std::abs(get_wall_time_ns() - root->change_time_ns) >= kMinIdleTimeNs;
}

}  // namespace tandemfs
