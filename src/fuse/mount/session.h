#pragma once

#include <filesystem>

#include "fuse/handlers/adapter.h"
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

  MountContext& get_context() { return *adapter_; }
  const MountRoot& get_mount_root() const { return mount_root_; }

 private:
  void unmount();
  Status create_session();
  Status attach_to_device(int device);
  void dispatch_request(std::span<uint8_t> request);
  // Fails the request if its caller may have lost a file lock.
  Task<> check_and_process_request(Bytes request);
  void process_request(std::span<uint8_t> request);

  EventLoop& loop_;
  Notifier& notifier_;
  SupervisorLink& link_;
  size_t mount_index_;
  ConnectionState& connection_;
  std::filesystem::path mount_point_;
  const FuseOptions& options_;
  MountRoot mount_root_;
  std::optional<FuseAdapter> adapter_;
  fuse_session* session_ = nullptr;
  bool has_extended_setxattr_ = false;
  std::vector<Bytes> inherited_requests_;
  CallerFilter caller_filter_;
  TaskScope caller_checks_;
};

}  // namespace tandemfs
