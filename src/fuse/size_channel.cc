#include "fuse/size_channel.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <boost/scope_exit.hpp>

#include "base/counter.h"
#include "fuse/blocking_call.h"
#include "fuse/rename_channel.h"

namespace tandemfs {
namespace {

// No node has the ID 0, so no control file has this one.
constexpr NodeId kDirectoryId = RenameChannel::kControlBit;
constexpr double kDirectoryTimeoutSeconds = 86400;
constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;
constexpr ptrdiff_t kMaxThreadCount = 256;
// The kernel has yet to process the reply to CREATE.
constexpr int kInodeMissing = EAGAIN;
constexpr Duration kMissingInodeRetryInterval = std::chrono::milliseconds(1);
constexpr Duration kOpenTimeout = std::chrono::seconds(1);

// An update waits for i_rwsem, whose holder may wait for a call that takes no lock.
std::counting_semaphore<> update_thread_slots(kMaxThreadCount);
std::counting_semaphore<> read_thread_slots(kMaxThreadCount);
std::counting_semaphore<> handle_thread_slots(kMaxThreadCount);

Counter size_update_count("fuse.size_updates");

struct stat make_directory_attributes() {
  struct stat attributes{};
  attributes.st_mode = S_IFDIR | S_IXUSR;
  attributes.st_nlink = 1;
  attributes.st_uid = geteuid();
  attributes.st_gid = getegid();
  return attributes;
}

Result<uint64_t> set_marker_time(int64_t time_ns, int directory, const char* path) {
  const timespec times[] = {{0, UTIME_OMIT},
                            {time_ns / kNanosecondsPerSecond, time_ns % kNanosecondsPerSecond}};
  if (utimensat(directory, path, times, AT_EMPTY_PATH) != 0 &&
      errno != SizeChannel::kSizeIsCurrent) {
    return make_error(errno);
  }
  return 0;
}

Result<uint64_t> read_cached_change_time(int directory, const char* path) {
  struct statx status{};
  if (statx(directory, path, AT_STATX_DONT_SYNC | AT_EMPTY_PATH, STATX_CTIME, &status) != 0) {
    return make_error(errno);
  }
  return status.stx_ctime.tv_sec * kNanosecondsPerSecond + status.stx_ctime.tv_nsec;
}

}  // namespace

Result<uint64_t> read_size(int flags, int directory, const char* path) {
  struct statx status{};
  if (statx(directory, path, flags | AT_EMPTY_PATH, STATX_SIZE, &status) != 0) {
    return make_error(errno);
  }
  return status.stx_size;
}

FileDescriptor open_by_node_id(const MountRoot& root, NodeId id) {
  FileDescriptor root_path = root.open_root();
  if (id == kRootNodeId) {
    return root_path;
  }
  return open_node(FileDescriptor(openat(root_path.get(), ".", O_DIRECTORY | O_CLOEXEC)), id);
}

SizeChannel::SizeChannel(FileSystem& file_system, const NodeTable& nodes)
    : file_system_(file_system),
      nodes_(nodes),
      directory_name_(fmt::format(".tandemfs-{:016x}", generate_random())),
      marker_time_ns_(static_cast<int64_t>(generate_random() >> 2)),
      last_entry_number_(generate_random()) {}

void SizeChannel::attach_to_mount(fuse_session* session, const MountRoot& root) {
  session_ = session;
  root_ = root;
}

Task<Result<uint64_t>> SizeChannel::call_with_path(NodeId node, Instant deadline,
                                                   PathFunction function,
                                                   ThreadSlots& thread_slots) {
  // The thread of a cancelled call may still look its name up, so no name is used twice.
  const std::string name = std::to_string(++last_entry_number_);
  entries_[name] = node;
  BOOST_SCOPE_EXIT_ALL(&) { entries_.erase(name); };
  auto call = [function = std::move(function), root = root_, path = directory_name_ + '/' + name] {
    const FileDescriptor directory = root.open_root();
    Result<uint64_t> result = function(directory.get(), path.c_str());
    // The dentry would delay the node's FORGET.
    std::ignore = faccessat(directory.get(), path.c_str(), F_OK, 0);
    return result;
  };
  const auto result = co_await run_blocking_call(thread_slots, deadline, std::move(call));
  co_return result.value_or(make_error(ETIMEDOUT));
}

Task<std::optional<Result<uint64_t>>> SizeChannel::call_with_handle(NodeId node, Instant deadline,
                                                                    FileFunction function,
                                                                    ThreadSlots& thread_slots) {
  if (!invalidate_attributes(node)) {
    co_return make_error(kInodeMissing);
  }
  auto call = [function = std::move(function), node,
               root = root_]() -> std::optional<Result<uint64_t>> {
    const FileDescriptor file = open_by_node_id(root, node);
    return file ? std::optional(function(file)) : std::nullopt;
  };
  const auto outcome = co_await run_blocking_call(thread_slots, deadline, std::move(call));
  co_return outcome.value_or(Result<uint64_t>(make_error(ETIMEDOUT)));
}

Task<Result<uint64_t>> SizeChannel::call_with_handle_or_path(NodeId node, Instant deadline,
                                                             PathFunction function,
                                                             ThreadSlots& thread_slots) {
  FileFunction call = [function](const FileDescriptor& file) { return function(file.get(), ""); };
  if (const auto result =
          co_await call_with_handle(node, deadline, std::move(call), thread_slots)) {
    co_return *result;
  }
  co_return co_await call_with_path(node, deadline, std::move(function), thread_slots);
}

Task<Result<uint64_t>> SizeChannel::call_with_file(NodeId node, FileFunction function) {
  if (const auto result =
          co_await call_with_handle(node, Instant::max(), function, handle_thread_slots)) {
    co_return *result;
  }
  co_return co_await call_with_file_by_path(node, std::move(function));
}

Task<Result<uint64_t>> SizeChannel::call_with_file_by_path(NodeId node, FileFunction function) {
  // Set by the open or by the timeout, so `function` never runs after ETIMEDOUT.
  const auto is_decided = std::make_shared<std::atomic<bool>>(false);
  const PathFunction open_and_call = [function = std::move(function), is_decided](
                                         int directory, const char* path) -> Result<uint64_t> {
    const FileDescriptor file(openat(directory, path, O_PATH | O_CLOEXEC));
    if (!file) {
      return make_error(errno);
    }
    return is_decided->exchange(true) ? make_error(ETIMEDOUT) : function(file);
  };
  Result<uint64_t> result = make_error(ETIMEDOUT);
  Event is_finished;
  const auto run_call = [&]() -> Task<> {
    result = co_await call_with_path(node, Instant::max(), open_and_call, read_thread_slots);
    is_finished.set();
  };
  TaskScope scope;
  scope.spawn(run_call());
  co_await is_finished.wait(get_time() + kOpenTimeout);
  if (is_decided->exchange(true)) {
    co_await scope.join();
  }
  co_return result;
}

Task<bool> SizeChannel::request_attributes(NodeId node) {
  size_update_count.add();
  while (true) {
    const Result<uint64_t> result = co_await call_with_handle_or_path(
        node, Instant::max(), std::bind_front(set_marker_time, marker_time_ns_),
        update_thread_slots);
    if (result || result.error().code != kInodeMissing) {
      if (!result && !std::exchange(has_logged_failure_, true)) {
        spdlog::warn("cannot update the kernel's file sizes through the mount point: {}",
                     result.error().to_string());
      }
      co_return result.has_value();
    }
    co_await sleep_for(kMissingInodeRetryInterval);
  }
}

Task<Result<uint64_t>> SizeChannel::read_kernel_size(NodeId node, Instant deadline) {
  return call_with_handle_or_path(node, deadline, std::bind_front(read_size, AT_STATX_DONT_SYNC),
                                  read_thread_slots);
}

Task<Result<uint64_t>> SizeChannel::read_kernel_change_time(NodeId node, Instant deadline) {
  return call_with_handle_or_path(node, deadline, read_cached_change_time, read_thread_slots);
}

Task<Result<uint64_t>> SizeChannel::refresh_kernel_size(NodeId node) {
  return call_with_handle_or_path(
      node, Instant::max(), std::bind_front(read_size, AT_STATX_FORCE_SYNC), read_thread_slots);
}

bool SizeChannel::invalidate_attributes(NodeId node) {
  return fuse_lowlevel_notify_inval_inode(session_, node, -1, 0) == 0;
}

bool SizeChannel::answer_lookup(fuse_req_t request, NodeId parent, std::string_view name) {
  if (parent == kDirectoryId) {
    reply_with_file(request, name);
    return true;
  }
  if (parent != kRootNodeId || name != directory_name_) {
    return false;
  }
  // The kernel may ignore a timeout for these attributes, so only GETATTR gives one.
  const fuse_entry_param entry{.ino = kDirectoryId,
                               .attr = make_directory_attributes(),
                               .entry_timeout = kDirectoryTimeoutSeconds};
  fuse_reply_entry(request, &entry);
  return true;
}

bool SizeChannel::answer_attribute_request(fuse_req_t request, NodeId node) {
  if (node == kDirectoryId) {
    const struct stat attributes = make_directory_attributes();
    fuse_reply_attr(request, &attributes, kDirectoryTimeoutSeconds);
  }
  return node == kDirectoryId;
}

void SizeChannel::reply_with_file(fuse_req_t request, std::string_view name) {
  const auto found = entries_.find(name);
  if (found == entries_.end() || nodes_.find_node(found->second) == nullptr) {
    fuse_reply_err(request, ENOENT);
    return;
  }
  const KernelNode& node = nodes_.get_node(found->second);
  entries_.erase(found);
  if (!invalidate_attributes(node.id)) {
    fuse_reply_err(request, kInodeMissing);
    return;
  }
  fuse_entry_param entry{.ino = node.id};
  entry.attr.st_mode = S_IFREG;
  if (fuse_reply_entry(request, &entry) == 0) {
    ++node.lookup_count;
    file_system_.add_reference(node.inode);
  }
}

}  // namespace tandemfs
