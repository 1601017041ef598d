#include "fuse/coherence/size_channel.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "base/counter.h"
#include "fuse/nodes/node_opener.h"
#include "fuse/process/blocking_call.h"
#include "fuse/protocol/notifications.h"

namespace tandemfs {
namespace {

constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;
constexpr ptrdiff_t kMaxThreadCount = 256;
// The kernel has yet to process the reply to CREATE.
constexpr int kInodeMissing = EAGAIN;
constexpr Duration kMissingInodeRetryInterval = std::chrono::milliseconds(1);

// An update waits for i_rwsem, whose holder may wait for a call that takes no lock.
std::counting_semaphore<> update_thread_slots(kMaxThreadCount);
std::counting_semaphore<> read_thread_slots(kMaxThreadCount);
std::counting_semaphore<> handle_thread_slots(kMaxThreadCount);

Counter size_update_count("fuse.size_updates");
Counter finished_size_update_count("fuse.finished_size_updates");

Result<uint64_t> set_marker_time(int64_t time_ns, const FileDescriptor& file) {
  const timespec times[] = {{0, UTIME_OMIT},
                            {time_ns / kNanosecondsPerSecond, time_ns % kNanosecondsPerSecond}};
  if (utimensat(file.get(), "", times, AT_EMPTY_PATH) != 0 &&
      errno != SizeChannel::kSizeIsCurrent) {
    return make_error(errno);
  }
  return 0;
}

}  // namespace

Result<uint64_t> read_size(int flags, const FileDescriptor& file) {
  struct statx status{};
  if (statx(file.get(), "", flags | AT_EMPTY_PATH, STATX_SIZE, &status) != 0) {
    return make_error(errno);
  }
  return status.stx_size;
}

SizeChannel::SizeChannel() : marker_time_ns_(static_cast<int64_t>(generate_random() >> 2)) {}

void SizeChannel::attach_to_mount(int device, const MountRoot& root) {
  device_ = device;
  root_ = root;
}

Task<Result<uint64_t>> SizeChannel::call_with_handle(NodeId node, Instant deadline,
                                                     FileFunction function,
                                                     std::counting_semaphore<>& thread_slots) {
  if (!invalidate_attributes(node)) {
    co_return make_error(kInodeMissing);
  }
  auto call = [function = std::move(function), node, root = root_]() -> Result<uint64_t> {
    const FileDescriptor file = open_by_node_id(root, node);
    return file ? function(file) : make_error(errno);
  };
  const auto result = co_await run_blocking_call(thread_slots, deadline, std::move(call));
  co_return result.value_or(make_error(ETIMEDOUT));
}

Task<Result<uint64_t>> SizeChannel::call_with_file(NodeId node, FileFunction function) {
  return call_with_handle(node, Instant::max(), std::move(function), handle_thread_slots);
}

Task<bool> SizeChannel::request_attributes(NodeId node) {
  size_update_count.add();
  while (true) {
    const Result<uint64_t> result = co_await call_with_handle(
        node, Instant::max(), std::bind_front(set_marker_time, marker_time_ns_),
        update_thread_slots);
    if (result || result.error().code != kInodeMissing) {
      if (!result && !std::exchange(has_logged_failure_, true)) {
        spdlog::warn("cannot update the kernel's file sizes through the mount point: {}",
                     result.error().to_string());
      }
      finished_size_update_count.add();
      co_return result.has_value();
    }
    co_await sleep_for(kMissingInodeRetryInterval);
  }
}

Task<Result<uint64_t>> SizeChannel::read_kernel_size(NodeId node, Instant deadline) {
  return call_with_handle(node, deadline, std::bind_front(read_size, AT_STATX_DONT_SYNC),
                          read_thread_slots);
}

Task<Result<uint64_t>> SizeChannel::refresh_kernel_size(NodeId node) {
  return call_with_handle(node, Instant::max(), std::bind_front(read_size, AT_STATX_FORCE_SYNC),
                          read_thread_slots);
}

bool SizeChannel::invalidate_attributes(NodeId node) {
  return invalidate_kernel_attributes(device_, node);
}

}  // namespace tandemfs
