#include "fuse/process/submount_cache.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>

#include "base/counter.h"
#include "fuse/process/mount_table.h"
#include "fuse/process/thread_files.h"

namespace tandemfs {
namespace {

constexpr size_t kMaxTableCount = 64;

Counter read_count("fuse.submount_table_reads");

bool has_table_changed(const FileDescriptor& file) {
  pollfd table{.fd = file.get(), .events = POLLPRI};
  return poll(&table, 1, /*timeout=*/0) != 0;
}

}  // namespace

bool SubmountCache::has_submount(pid_t thread_id, dev_t device) {
  const auto identify_link = [=](std::string_view name) {
    return identify_file(AT_FDCWD, fmt::format("/proc/{0}/task/{0}/{1}", thread_id, name));
  };
  const std::optional<FileId> mount_namespace = identify_link("ns/mnt");
  const std::optional<FileId> root = identify_link("root");
  const auto key = std::pair(mount_namespace.value_or(FileId()), root.value_or(FileId()));
  if (const auto found = tables_.find(key); found != tables_.end()) {
    if (!has_table_changed(found->second.file)) {
      return found->second.has_submount;
    }
    tables_.erase(found);
  }
  // It is opened first, so that it reports each change after the read.
  FileDescriptor file = open_thread_file(thread_id, "mountinfo");
  read_count.add();
  const std::vector<MountEntry> mounts = read_mount_table(thread_id);
  const bool has_submount = !list_submount_paths(mounts, device).empty();
  if (mount_namespace && root && file && !mounts.empty() && tables_.size() < kMaxTableCount) {
    tables_.emplace(key, Table{std::move(file), has_submount});
  }
  return has_submount;
}

}  // namespace tandemfs
