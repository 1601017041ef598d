#pragma once

// Callers that procfs does not show to the node as an ordinary thread in a system call.

#include <liburing.h>
#include <sched.h>
#include <sys/mount.h>

#include <boost/noncopyable.hpp>

#include "cluster/local_cluster.h"

namespace tandemfs {

// Whether the thread sleeps in the system call `number`.
inline bool is_in_system_call(pid_t thread_id, int64_t number) {
  return thread_id != 0 && read_file(Path("/proc") / std::to_string(thread_id) / "syscall")
                               .starts_with(std::to_string(number) + ' ');
}

class IoUring : boost::noncopyable {
 public:
  IoUring() {
    if (const int result = io_uring_queue_init(1, &ring_, 0); result < 0) {
      throw std::system_error(-result, std::generic_category(), "io_uring_queue_init");
    }
  }
  ~IoUring() { io_uring_queue_exit(&ring_); }

  // Submits the operation that `prepare` describes, and returns its result or negated errno.
  int run_operation(const std::function<void(io_uring_sqe*)>& prepare) {
    prepare(io_uring_get_sqe(&ring_));
    io_uring_submit(&ring_);
    io_uring_cqe* completion = nullptr;
    while (io_uring_wait_cqe(&ring_, &completion) == -EINTR) {
    }
    const int result = completion->res;
    io_uring_cqe_seen(&ring_, completion);
    return result;
  }

 private:
  io_uring ring_{};
};

inline int run_with_io_uring(const std::function<void(io_uring_sqe*)>& prepare) {
  return IoUring().run_operation(prepare);
}

// Also gives the calling thread its own mount namespace and working directory.
inline void mount_private_tmpfs(const Path& mount_point) {
  ASSERT_EQ(unshare(CLONE_NEWNS | CLONE_FS), 0);
  ASSERT_EQ(mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr), 0);
  ASSERT_EQ(mount("none", mount_point.c_str(), "tmpfs", 0, nullptr), 0);
}

inline bool is_io_uring_permitted() {
  io_uring_params parameters{};
  return static_cast<bool>(FileDescriptor(io_uring_setup(1, &parameters)));
}

inline bool can_read_kernel_stacks() {
  return run_command({"grep", "-q", "proc_pid_stack", "/proc/self/stack"}).exit_code == 0;
}

}  // namespace tandemfs
