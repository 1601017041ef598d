#pragma once

// Callers that procfs does not show to the node as an ordinary thread in a system call.

#include <liburing.h>

#include "cluster/local_cluster.h"

namespace tandemfs {

// Submits the operation that `prepare` describes, and returns its result or negated errno.
inline int run_with_io_uring(const std::function<void(io_uring_sqe*)>& prepare) {
  io_uring ring{};
  if (const int result = io_uring_queue_init(1, &ring, 0); result < 0) {
    throw std::system_error(-result, std::generic_category(), "io_uring_queue_init");
  }
  prepare(io_uring_get_sqe(&ring));
  io_uring_submit(&ring);
  io_uring_cqe* completion = nullptr;
  while (io_uring_wait_cqe(&ring, &completion) == -EINTR) {
  }
  const int result = completion->res;
  io_uring_queue_exit(&ring);
  return result;
}

inline bool is_io_uring_permitted() {
  io_uring_params parameters{};
  return static_cast<bool>(FileDescriptor(io_uring_setup(1, &parameters)));
}

inline bool can_create_pid_namespace() {
  return run_command({"unshare", "--pid", "--fork", "true"}).exit_code == 0;
}

// A further node in its own PID namespace, to which every caller has the thread ID 0.
class ContainedNode {
 public:
  ContainedNode(const Path& config_path, Path mount_point, const std::string& enabled_features = "")
      : mount_point_(std::move(mount_point)) {
    std::filesystem::create_directory(mount_point_);
    const dev_t parent_device = get_status(mount_point_).st_dev;
    CommandLine command = make_tandemfs_command({"mount", mount_point_, "--config", config_path,
                                                 "--id", "7", "--enable", enabled_features});
    command.insert(command.begin(), {"sh", "-c", kScript, mount_point_});
    process_.emplace(command);
    EXPECT_TRUE(wait_until([&] { return get_status(mount_point_).st_dev != parent_device; }));
  }

  ~ContainedNode() {
    const ProcessResult result = process_->wait_for_exit(std::chrono::seconds(60));
    EXPECT_EQ(result.exit_code, 0) << result.error_output;
  }

  const Path& get_mount() const { return mount_point_; }

 private:
  // Unmounts when the test closes the script's standard input or dies.
  static constexpr const char* kScript = R"(
timeout --signal=KILL 300 unshare --pid --fork --kill-child "$@" &
cat >/dev/null
umount --lazy "$0" && wait $!
)";

  Path mount_point_;
  std::optional<Subprocess> process_;
};

}  // namespace tandemfs
