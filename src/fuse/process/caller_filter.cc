#include "fuse/process/caller_filter.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "fuse/process/thread_files.h"

namespace tandemfs {
namespace {

constexpr Duration kWarningInterval = std::chrono::minutes(1);
// A thread can enter another security domain, and its ID can be reused.
constexpr Duration kInspectionValidity = std::chrono::seconds(1);

Counter refusal_count("fuse.refused_unidentified_requests");

// `umount` needs STATFS, and the last close of a file can unlock it from any thread.
bool is_served_for_any_caller(ByteSpan request) {
  ByteReader reader(request);
  switch (reader.read_struct<fuse_in_header>()->opcode) {
    case FUSE_STATFS:
      return true;
    case FUSE_SETLK:
    case FUSE_SETLKW:
      return reader.read_struct<fuse_lk_in>()->lk.type == F_UNLCK;
    default:
      return is_exempt_from_caller_check(request);
  }
}

// An OPEN never truncates: the kernel sends SETATTR afterwards.
bool is_change(uint32_t opcode) {
  switch (opcode) {
    case FUSE_COPY_FILE_RANGE:
    case FUSE_CREATE:
    case FUSE_FALLOCATE:
    case FUSE_IOCTL:
    case FUSE_LINK:
    case FUSE_MKDIR:
    case FUSE_MKNOD:
    case FUSE_REMOVEXATTR:
    case FUSE_RENAME:
    case FUSE_RENAME2:
    case FUSE_RMDIR:
    case FUSE_SETATTR:
    case FUSE_SETLK:
    case FUSE_SETLKW:
    case FUSE_SETXATTR:
    case FUSE_SYMLINK:
    case FUSE_UNLINK:
    case FUSE_WRITE:
      return true;
    default:
      return false;
  }
}

}  // namespace

bool is_exempt_from_caller_check(ByteSpan request) {
  switch (ByteReader(request).read_struct<fuse_in_header>()->opcode) {
    case FUSE_BATCH_FORGET:
    case FUSE_DESTROY:
    case FUSE_FLUSH:
    case FUSE_FORGET:
    case FUSE_INIT:
    case FUSE_INTERRUPT:
    case FUSE_NOTIFY_REPLY:
    case FUSE_RELEASE:
    case FUSE_RELEASEDIR:
      return true;
    default:
      return false;
  }
}

bool CallerFilter::must_refuse(ByteSpan request) {
  if (is_served_for_any_caller(request)) {
    return false;
  }
  const fuse_in_header header = *ByteReader(request).read_struct<fuse_in_header>();
  if (header.pid == 0) {
    record_refusal(header,
                   "it is outside the node's PID namespace; run the node in the host's, as with "
                   "--pid=host or hostPID");
    return true;
  }
  if (is_change(header.opcode) && is_inspection_denied(header.pid)) {
    record_refusal(header, fmt::format("the node has no ptrace access to thread {}; permit that in "
                                       "the security policy, and keep kernel.yama.ptrace_scope "
                                       "below 3",
                                       header.pid));
    return true;
  }
  return false;
}

// "personality" has the access check of "syscall" and "stack", but does not stop the thread.
bool CallerFilter::is_inspection_denied(uint32_t thread_id) {
  InspectedThread& cached = inspected_threads_[thread_id % inspected_threads_.size()];
  if (cached.thread_id == thread_id && get_time() < cached.expiry_time) {
    return false;
  }
  const FileDescriptor file = open_thread_file(static_cast<pid_t>(thread_id), "personality");
  if (!read_thread_file(file).empty()) {
    cached = {thread_id, get_time() + kInspectionValidity};
    return false;
  }
  // With hidepid, procfs denies access by ENOENT. A thread cannot exit before its reply.
  return errno == EPERM || errno == EACCES || errno == ENOENT;
}

void CallerFilter::record_refusal(const fuse_in_header& header, std::string_view explanation) {
  refusal_count.add();
  if (get_time() >= next_warning_time_) {
    next_warning_time_ = get_time() + kWarningInterval;
    spdlog::warn("a process of user {} gets EAGAIN, because {}", header.uid, explanation);
  }
}

}  // namespace tandemfs
