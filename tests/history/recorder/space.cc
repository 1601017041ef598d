// Compares statfs with the inodes that have a name.

#include <dirent.h>
#include <fmt/format.h>
#include <sys/statvfs.h>

#include <boost/unordered/unordered_flat_set.hpp>
#include <memory>
#include <thread>

#include "bench/posix.h"
#include "history/recorder/recorder.h"

namespace tandemfs::history {
namespace {

using InodeNumbers = boost::unordered_flat_set<uint64_t>;

// Adds those of all descendants of the directory `path`. It makes no call for each file.
Status collect_inode_numbers(const std::string& path, InodeNumbers& numbers) {
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(::opendir(path.c_str()), ::closedir);
  TRY(bench::check_call(stream ? 0 : -1, "opendir", path));
  for (;;) {
    errno = 0;
    const dirent* entry = ::readdir(stream.get());
    if (entry == nullptr) {
      return bench::check_call(errno == 0 ? 0 : -1, "readdir", path);
    }
    if (const std::string_view name = entry->d_name; name != "." && name != "..") {
      numbers.insert(entry->d_ino);
      if (entry->d_type == DT_DIR) {
        TRY(collect_inode_numbers(fmt::format("{}/{}", path, name), numbers));
      }
    }
  }
}

}  // namespace

Status wait_for_reclamation(const std::string& mount, double timeout_seconds) {
  InodeNumbers numbers;
  TRY(collect_inode_numbers(mount, numbers));
  const uint64_t expected_count = numbers.size() + 1;  // With the root.
  const auto deadline = bench::Clock::now() + std::chrono::duration<double>(timeout_seconds);
  for (;;) {
    struct statvfs statistics{};
    TRY(bench::check_call(::statvfs(mount.c_str(), &statistics), "statvfs", mount));
    const uint64_t used_count = statistics.f_files - statistics.f_ffree;
    if (used_count == expected_count) {
      return {};
    }
    if (bench::Clock::now() > deadline) {
      return make_error(
          ETIMEDOUT, fmt::format("{} inodes are in use after {} s, but {} have a name", used_count,
                                 timeout_seconds, expected_count));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
}

}  // namespace tandemfs::history
