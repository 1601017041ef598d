#pragma once

#include <filesystem>

#include "fuse/handlers/adapter.h"
#include "fuse/handlers/resumption.h"
#include "fuse/mount/options.h"
#include "fuse/process/caller_filter.h"
#include "fuse/restart/supervisor_link.h"
#include "net/event_loop.h"

namespace tandemfs {

// The kernel mount and the loop that reads its requests. Destruction cancels the requests in
// progress and unmounts.
class FuseSession : boost::noncopyable {
 public:
  FuseSession(EventLoop& loop, FileSystem& file_system, Notifier& notifier, SupervisorLink& link,
              size_t mount_index, const FuseOptions& options);
  ~FuseSession();

  Status mount();
  // Instead of mount, takes over the connection of the node's previous process.
  Task<Status> resume_mount();
  // Returns when the kernel has ended the connection.
  Task<Status> serve_requests();
  // Follows the cancellation of serve_requests. Until the destruction, new calls get ENOTCONN, and
  // the helper threads are served, since running calls and other nodes may wait for them.
  void start_draining();

  MountContext& get_context() { return *adapter_; }
  const MountRoot& get_mount_root() const { return mount_root_; }

 private:
  void unmount();
  Status attach_to_device(FileDescriptor device);
  void dispatch_request(const ReceivedRequest& received);
  // Returns the error with which `request` must fail instead of running, or 0.
  int find_refusal(const Request& request);
  Task<> drain_requests();
  Task<> serve_request(ReceivedRequest received);

  EventLoop& loop_;
  Notifier& notifier_;
  SupervisorLink& link_;
  size_t mount_index_;
  ConnectionState& connection_;
  std::filesystem::path mount_point_;
  const FuseOptions& options_;
  MountRoot mount_root_;
  FileDescriptor device_;
  std::optional<FuseAdapter> adapter_;
  std::vector<RepeatedRequest> inherited_requests_;
  CallerFilter caller_filter_;
  bool has_served_ = false;
  bool is_draining_ = false;
  TaskScope page_drops_;
  TaskScope drain_scope_;
};

}  // namespace tandemfs
