#pragma once

#include "fs/node/file_system.h"
#include "fuse/handlers/request.h"

namespace tandemfs {

// An open directory.
class DirectoryHandle {
 public:
  // How long the thread that has opened a directory is expected to take for its next request.
  static constexpr Duration kMaxReaderDelay = std::chrono::milliseconds(100);

  DirectoryHandle(FileSystem& file_system, InodeId directory,
                  std::unique_ptr<DirectoryListing> listing)
      : file_system_(file_system), directory_(directory), listing_(std::move(listing)) {}

  // Scans the directory for the first READDIR, unless that has begun or an earlier scan is still
  // exact. `attributes` are current. The object may be destroyed meanwhile.
  Task<> prefetch_pass(const Attributes& attributes);
  void discard_prefetched_pass() { prefetched_pass_.reset(); }

  // Replies with at most `max_bytes` of the entries that follow `cookie`.
  Task<Status> reply_with_entries(Request& request, uint64_t cookie, size_t max_bytes);

 private:
  struct PrefetchedPass {
    std::vector<ListedEntry> first_entries;
    int64_t change_time_ns = 0;  // Of the directory, before the scan.
    // Until then the pass serves although the directory has changed. Set only if it did so during
    // the scan.
    Instant expiry = Instant::min();
  };

  Task<Status> run_prefetch(int64_t change_time_ns);
  // Returns the first entries of the prefetched pass, or none if a new one must start.
  Task<std::vector<ListedEntry>> take_prefetched_entries();

  FileSystem& file_system_;
  InodeId directory_;
  std::unique_ptr<DirectoryListing> listing_;
  std::optional<PrefetchedPass> prefetched_pass_;
  TaskScope prefetch_scope_;  // The first READDIR closes it.
};

}  // namespace tandemfs
