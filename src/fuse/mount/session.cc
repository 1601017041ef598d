#include "fuse/mount/session.h"

#include <fmt/format.h>
#include <linux/fuse.h>
#include <unistd.h>

#include "base/check.h"
#include "base/counter.h"
#include "fs/coherence/file_locks.h"
#include "fuse/process/thread_files.h"
#include "fuse/restart/kernel_mount.h"

namespace tandemfs {
namespace {

// Requests served before the event loop sends its buffered output and polls the network.
constexpr uint64_t kMaxRequestsBetweenPolls = 8;

Counter request_count("fuse.requests");
Counter wakeup_count("fuse.wakeups");

std::optional<EntryName> find_looked_up_name(const Request& request) {
  if (request.get_opcode() != FUSE_LOOKUP) {
    return std::nullopt;
  }
  return EntryName{request.get_node_id(), request.get_name()};
}

bool is_revalidation(const NodeTable& nodes, const Request& request) {
  const std::optional<EntryName> entry = find_looked_up_name(request);
  return entry && nodes.has_hashed_dentry(*entry);
}

// Another error than EINTR would detach the mounts below the directory.
bool is_directory_revalidation(const NodeTable& nodes, const Request& request) {
  const std::optional<EntryName> entry = find_looked_up_name(request);
  return entry && nodes.find_hashed_directory(*entry) != 0;
}

// The kernel holds the mount's rename mutex for it. fuse_rename2_in also starts with `newdir`.
bool is_in_serial_section(const Request& request) {
  return (request.get_opcode() == FUSE_RENAME || request.get_opcode() == FUSE_RENAME2) &&
         request.get_argument<fuse_rename_in>().newdir != request.get_node_id();
}

// No journal shows whether such a request has taken effect, so it must be repeated.
bool may_change_file_lock(const fuse_in_header& request) {
  return request.opcode == FUSE_SETLK || request.opcode == FUSE_SETLKW ||
         request.opcode == FUSE_FLUSH;
}

LostFileLocks& get_lost_locks(MountContext& context) {
  return context.file_system.get_file_locks().get_lost_locks();
}

// Resumes after the coroutines that are ready now.
class YieldAwaiter : public std::suspend_always {
 public:
  void await_suspend(std::coroutine_handle<> handle) {
    waiter_.suspend(handle);
    waiter_.wake();
  }

 private:
  Waiter waiter_;
};

}  // namespace

FuseSession::FuseSession(EventLoop& loop, FileSystem& file_system, Notifier& notifier,
                         SupervisorLink& link, size_t mount_index, const FuseOptions& options)
    : loop_(loop),
      notifier_(notifier),
      link_(link),
      mount_index_(mount_index),
      connection_(link.connections[mount_index]),
      mount_point_(options.mount_points[mount_index]),
      options_(options),
      adapter_(std::in_place, file_system, notifier, connection_, options.max_node_count) {}

FuseSession::~FuseSession() {
  drain_scope_.close();
  adapter_.reset();
  if (device_) {
    unmount();
  }
}

// After a lazy unmount, the mount point may lead to another process's mount.
void FuseSession::unmount() {
  // The device number identifies the mount only until the kernel has ended the connection.
  const auto is_connected = [this] { return !has_connection_ended(device_.get()); };
  const FileDescriptor root = is_connected() ? mount_root_.open_mount_point() : FileDescriptor();
  if (root && is_connected()) {
    MountRoot::detach_mount(root);
  }
}

Status FuseSession::mount() {
  KernelMount mount = TRY(create_kernel_mount(mount_point_, options_.mount_flags));
  mount_root_ = mount.root;
  connection_.record_mount(mount_root_);
  TRY(attach_to_device(std::move(mount.device)));
  send_supervisor_message(link_.message_socket.get(), device_.get());
  return {};
}

Task<Status> FuseSession::resume_mount() {
  mount_root_ = connection_.get_mount_root();
  // Another mount can have the device number of a connection that has ended.
  if (has_connection_ended(link_.devices[mount_index_].get())) {
    co_return make_error(ENOTCONN, fmt::format("cannot resume {}, whose connection has ended",
                                               mount_root_.get_mount_point().string()));
  }
  CO_TRY(attach_to_device(std::move(link_.devices[mount_index_])));
  // The kernel refuses a second reply.
  if (const Bytes init = connection_.copy_init_request(); !init.empty()) {
    dispatch_request({init});
  }
  inherited_requests_ = co_await resume_connection(*adapter_, adapter_->directory_handlers,
                                                   adapter_->pending_creates, device_.get());
  // The earlier notifier and its watchdog may have died too.
  for (const NodeId node : connection_.list_nodes_with_pages()) {
    page_drops_.spawn(notifier_.drop_pages(node, 0, 0));
  }
  co_return {};
}

Status FuseSession::attach_to_device(FileDescriptor device) {
  device_ = std::move(device);
  CHECK(fcntl(device_.get(), F_SETFL, O_NONBLOCK) == 0);
  adapter_->attach_to_mount(device_.get(), mount_root_);
  if (options_.caches_directories) {
    adapter_->enable_directory_cache();
  }
  if (options_.serves_rename_ioctl) {
    adapter_->control_channel.enable_ioctls();
  }
  if (options_.answers_creates_early) {
    adapter_->pending_creates.enable_early_replies();
  }
  return notifier_.attach_to_session(device_.get());
}

Task<Status> FuseSession::serve_requests() {
  const int device = device_.get();
  if (!std::exchange(has_served_, true)) {
    link_.record_successful_start();
  }
  for (const auto& [record, reduced_message] : std::exchange(inherited_requests_, {})) {
    const Result<Bytes> message =
        reduced_message.empty() ? connection_.read_message(*record) : reduced_message;
    if (!message) {
      Request(adapter_->requests, {get_struct_bytes(record->header), record}).reply_with_error(EIO);
      continue;
    }
    const ReceivedRequest received{*message, record};
    // The GETATTR that ends an `open` must not fail once the file exists.
    const NodeId node = record->header.nodeid;
    if (++record->repetition_count >= kMaxCrashCount && link_.is_crash_loop &&
        !may_change_file_lock(record->header) &&
        (!connection_.is_end_of_open(record->header) ||
         adapter_->pending_creates.contains_node(node))) {
      // It has had no effect, or gets a short count. Postfix retries after EAGAIN.
      Request(adapter_->requests, received).reply_with_error(EAGAIN);
    } else {
      dispatch_request(received);
    }
  }
  const auto watcher = loop_.watch_input(device);
  uint64_t served_count = 0;
  while (true) {
    const ReceivedRequest request = connection_.read_request(device);
    const int error = errno;
    if (!request.message.empty()) {
      dispatch_request(request);
      // The coroutines that the handler has woken run before the next read.
      if (++served_count % kMaxRequestsBetweenPolls == 0) {
        co_await sleep_for(Duration::zero());
      } else if (loop_.has_ready_coroutines()) {
        co_await YieldAwaiter();
      }
    } else if (error == EAGAIN) {
      co_await watcher->wait_for_event();
      wakeup_count.add();
      served_count = 0;
    } else if (error == ENODEV || error == ECONNABORTED) {
      co_return {};
    } else if (error != EINTR && error != ENOENT) {
      co_return make_system_error(error, "cannot read /dev/fuse");
    }
  }
}

void FuseSession::start_draining() {
  is_draining_ = true;
  adapter_->unbounded_waits.close();
  if (has_served_) {
    drain_scope_.spawn(drain_requests());
  }
}

Task<> FuseSession::drain_requests() { std::ignore = co_await serve_requests(); }

void FuseSession::dispatch_request(const ReceivedRequest& received) {
  request_count.add();
  if (!adapter_->handle_notification(received.message)) {
    adapter_->handlers.spawn_inline(serve_request(received));
  }
}

int FuseSession::find_refusal(const Request& request) {
  if (is_draining_ && !is_exempt_from_caller_check(request.get_message()) &&
      !is_own_thread(request.get_thread_id())) {
    return ENOTCONN;
  }
  if (link_.is_predecessor_thread(request.get_header().pid) &&
      !is_exempt_from_caller_check(request.get_message())) {
    // The RENAME of DentryMover and the SETATTR of SizeChannel must not change the volume. Another
    // error for a LOOKUP would unhash the dentry.
    return EINTR;
  }
  if (caller_filter_.must_refuse(request.get_message())) {
    return kUnidentifiedCallerError;
  }
  if (!connection_.has_capacity_for(request.get_opcode()) &&
      !is_revalidation(adapter_->nodes, request)) {
    return ENFILE;
  }
  return 0;
}

Task<> FuseSession::serve_request(ReceivedRequest received) {
  Request request(adapter_->requests, received);
  if (const int error = find_refusal(request); error != 0) {
    request.reply_with_error(error);
    co_return;
  }
  if (LostFileLocks& lost_locks = get_lost_locks(*adapter_);
      lost_locks.must_check_calls() && !is_exempt_from_caller_check(request.get_message())) {
    const Writer caller{.thread_id = request.get_header().pid, .uid = request.get_header().uid};
    if (const Status status = co_await lost_locks.check_call(caller); !status) {
      // A repetition of the call fails at its first permission check.
      request.reply_with_error(
          is_directory_revalidation(adapter_->nodes, request) ? EINTR : status.error().code);
      co_return;
    }
  }
  const Instant serial_start_time = is_in_serial_section(request) ? get_time() : Instant::max();
  if (const Status status = co_await adapter_->start_handler(request); !status) {
    request.reply_with_error(status.error().code);
  }
  if (serial_start_time != Instant::max()) {
    adapter_->file_system.record_serial_section(mount_index_, serial_start_time);
  }
}

}  // namespace tandemfs
