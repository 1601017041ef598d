#include "fuse/process/descriptor_inspector.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/kcmp.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <algorithm>
#include <csignal>
#include <sstream>

#include "base/counter.h"
#include "base/file_descriptor.h"
#include "fuse/process/blocking_call.h"
#include "fuse/process/thread_files.h"

namespace tandemfs {
namespace {

constexpr ptrdiff_t kMaxRunningInspectionCount = 4;
// A thread outlives its inspection while the close of a duplicate waits for the kernel's inode
// lock, which a caller that awaits an inspection may hold. Beyond this count, handles stay unknown.
constexpr size_t kMaxThreadCount = 256;
constexpr int kPidfdThreadFlag = O_EXCL;  // PIDFD_THREAD of Linux 6.9.
// A read of the mappings can wait for a page fault, whose request waits for that read.
constexpr Duration kMappingReadTimeout = std::chrono::seconds(1);

Counter inspection_count("fuse.descriptor_inspections");
std::counting_semaphore<> inspection_slots(kMaxRunningInspectionCount);
std::counting_semaphore<> mapping_read_slots(kMaxThreadCount);
std::atomic<size_t> thread_count;

// It is thread-local, so that the descriptors are closed after the result has been delivered.
struct Duplicates {
  Duplicates() { ++thread_count; }
  Duplicates(const Duplicates&) = delete;
  Duplicates& operator=(const Duplicates&) = delete;
  ~Duplicates() {
    descriptors.clear();
    --thread_count;
  }

  std::vector<FileDescriptor> descriptors;
};

bool contains_file(const FileSet& files, int directory, const std::string& path) {
  const auto file = identify_file(directory, path);
  return file && files.devices.contains(file->first) && files.inode_numbers.contains(file->second);
}

// Returns the path in procfs of each of the thread's descriptors of `files`.
std::map<uint32_t, std::string> find_descriptors(uint32_t thread_id, const FileSet& files) {
  std::map<uint32_t, std::string> paths;
  if (files.inode_numbers.empty()) {
    return paths;
  }
  for (const uint32_t descriptor : list_numeric_names(fmt::format("/proc/{}/fd", thread_id))) {
    const std::string path = fmt::format("/proc/{}/fd/{}", thread_id, descriptor);
    if (contains_file(files, AT_FDCWD, path)) {
      paths.emplace(descriptor, path);
    }
  }
  return paths;
}

// The device number alone may have been reused by another filesystem.
bool find_disconnected_file(uint32_t thread_id, const FileSet& files) {
  return std::ranges::any_of(find_descriptors(thread_id, files), [](const auto& entry) {
    struct statfs statistics{};
    return statfs(entry.second.c_str(), &statistics) != 0 &&
           (errno == ENOTCONN || errno == ECONNABORTED);
  });
}

std::set<uint32_t> list_sibling_threads(uint32_t thread_id) {
  return list_numeric_names(fmt::format("/proc/{}/task", thread_id));
}

// A main thread that has exited stays listed, without its process's descriptors and mappings.
uint32_t find_running_thread(uint32_t thread_id) {
  const auto is_running = [](uint32_t id) {
    char byte = 0;
    return readlink(fmt::format("/proc/{}/exe", id).c_str(), &byte, 1) > 0;
  };
  if (!is_running(thread_id)) {
    for (const uint32_t id : list_sibling_threads(thread_id)) {
      if (is_running(id)) {
        return id;
      }
    }
  }
  return thread_id;
}

FileDescriptor open_pidfd(uint32_t thread_id) {
  if (FileDescriptor thread{
          static_cast<int>(syscall(SYS_pidfd_open, thread_id, kPidfdThreadFlag))}) {
    return thread;
  }
  // Older kernels accept only the leader, which usually has the lowest ID. It may have exited, or
  // have other descriptors.
  for (const uint32_t id : list_sibling_threads(thread_id)) {
    if (FileDescriptor process{static_cast<int>(syscall(SYS_pidfd_open, id, 0))}) {
      return id == thread_id || syscall(SYS_kcmp, id, thread_id, KCMP_FILES, 0, 0) <= 0
                 ? std::move(process)
                 : FileDescriptor();
    }
  }
  return FileDescriptor();
}

std::set<uint32_t> read_real_and_saved_uids(uint32_t thread_id) {
  const std::string status = read_thread_file(static_cast<pid_t>(thread_id), "status");
  std::istringstream values{std::string(find_status_value(status, "Uid"))};
  uint32_t real_uid = 0;
  uint32_t effective_uid = 0;
  uint32_t saved_uid = 0;
  values >> real_uid >> effective_uid >> saved_uid;
  return {real_uid, saved_uid};
}

// Returns nullopt if the mappings are not readable.
std::optional<bool> read_has_mapping(uint32_t thread_id, const FileSet& files) {
  const auto running_id = static_cast<pid_t>(find_running_thread(thread_id));
  std::istringstream mappings(read_thread_table(running_id, "maps"));
  for (std::string line; std::getline(mappings, line);) {
    std::string skipped_field;
    unsigned major_number = 0;
    unsigned minor_number = 0;
    char colon = 0;
    uint64_t inode_number = 0;
    std::istringstream(line) >> skipped_field >> skipped_field >> skipped_field >> std::hex >>
        major_number >> colon >> minor_number >> std::dec >> inode_number;
    if (files.devices.contains(makedev(major_number, minor_number)) &&
        files.inode_numbers.contains(inode_number)) {
      return true;
    }
  }
  return open_thread_file(running_id, "maps") ? std::optional(false) : std::nullopt;
}

std::optional<ProcessSnapshot> read_snapshot(uint32_t thread_id, const FileSet& files) {
  if (!open_thread_file(static_cast<pid_t>(thread_id), "fd")) {
    return std::nullopt;
  }
  thread_local Duplicates duplicates;
  // Before Linux 5.9 the thread shares the descriptors of the node.
  const bool may_duplicate = thread_count <= kMaxThreadCount &&
                             close_range(STDERR_FILENO + 1, UINT_MAX, CLOSE_RANGE_UNSHARE) == 0;
  const FileDescriptor process = may_duplicate ? open_pidfd(thread_id) : FileDescriptor();
  ProcessSnapshot snapshot{.uids = read_real_and_saved_uids(thread_id)};
  for (const auto& [descriptor, path] : find_descriptors(thread_id, files)) {
    const auto duplicate = static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), descriptor, 0));
    // The process may have closed the descriptor since the listing, and reused its number.
    if (duplicate < 0) {
      snapshot.has_unknown_handle |=
          (!process || errno != EBADF) && contains_file(files, AT_FDCWD, path);
      continue;
    }
    duplicates.descriptors.emplace_back(duplicate);
    if (!contains_file(files, duplicate, "") || (fcntl(duplicate, F_GETFL) & O_PATH) != 0) {
      continue;
    }
    if (struct flock lock{.l_type = F_WRLCK}; fcntl(duplicate, F_OFD_GETLK, &lock) == 0) {
      snapshot.handles.insert(lock.l_start);
    } else {
      snapshot.has_unknown_handle = true;
    }
  }
  return snapshot;
}

}  // namespace

Task<bool> has_disconnected_file(uint32_t thread_id, FileSet files, Instant deadline) {
  auto inspect =
      std::bind_front(find_disconnected_file, find_running_thread(thread_id), std::move(files));
  co_return (co_await run_blocking_call(inspection_slots, deadline, std::move(inspect)))
      .value_or(true);
}

Task<std::optional<ProcessSnapshot>> DescriptorInspector::inspect_process(
    uint32_t thread_id, std::set<uint64_t> inode_numbers) {
  if (is_own_thread(static_cast<pid_t>(thread_id))) {
    co_return ProcessSnapshot();
  }
  inspection_count.add();
  auto inspect = [thread_id = find_running_thread(thread_id),
                  files = FileSet{devices_, std::move(inode_numbers)},
                  disconnected_files = disconnected_files_] {
    std::optional<ProcessSnapshot> snapshot = read_snapshot(thread_id, files);
    if (snapshot) {
      snapshot->has_disconnected_file = find_disconnected_file(thread_id, disconnected_files);
    }
    return snapshot;
  };
  co_return (co_await run_blocking_call(inspection_slots, Instant::max(), std::move(inspect)))
      .value_or(std::nullopt);
}

Task<std::optional<bool>> DescriptorInspector::has_mapping(uint32_t thread_id,
                                                           std::set<uint64_t> inode_numbers) {
  if (inode_numbers.empty() || is_own_thread(static_cast<pid_t>(thread_id))) {
    co_return false;
  }
  auto inspect =
      std::bind_front(read_has_mapping, thread_id, FileSet{devices_, std::move(inode_numbers)});
  co_return (co_await run_blocking_call(mapping_read_slots, get_time() + kMappingReadTimeout,
                                        std::move(inspect)))
      .value_or(std::nullopt);
}

bool DescriptorInspector::is_inspecting_thread(pid_t thread_id) {
  return thread_count > 0 && is_own_thread(thread_id);
}

}  // namespace tandemfs
