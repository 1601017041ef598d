#include "fuse/mount/session.h"

#include <fmt/format.h>
#include <linux/fuse.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cstring>

#include "base/check.h"
#include "base/counter.h"
#include "fs/coherence/file_locks.h"
#include "fuse/handlers/resumption.h"
#include "fuse/protocol/kernel_protocol.h"
#include "fuse/restart/kernel_mount.h"

namespace tandemfs {
namespace {

// Requests served before the event loop sends its buffered output and polls the network.
constexpr uint64_t kMaxRequestsBetweenPolls = 8;

// libfuse 3.14 never sends these. Without the first, lookups in one directory are serialized.
// Without the second, the kernel clears set-ID bits by a chmod that the caller may not perform.
// The third adds kSetxattrFlagClearSetgid.
constexpr uint32_t kAddedInitFlags =
    FUSE_PARALLEL_DIROPS | FUSE_HANDLE_KILLPRIV | FUSE_SETXATTR_EXT;

Counter request_count("fuse.requests");
Counter wakeup_count("fuse.wakeups");

// Set while libfuse processes INIT, which it answers before it returns.
thread_local bool is_answering_init = false;

ssize_t write_reply(int device, iovec* parts, int part_count, void* user_data) {
  if (is_answering_init && part_count == 2) {
    auto* reply = static_cast<fuse_init_out*>(parts[1].iov_base);
    reply->flags |= kAddedInitFlags;
  }
  return static_cast<MountContext*>(user_data)->connection.write_reply(
      device, std::span(parts, part_count));
}

// Converts the request in place to the layout without FUSE_SETXATTR_EXT, which libfuse expects.
std::span<uint8_t> shorten_setxattr_request(std::span<uint8_t> request) {
  constexpr size_t kExtensionBytes = sizeof(fuse_setxattr_in) - FUSE_COMPAT_SETXATTR_IN_SIZE;
  ByteReader reader(request);
  fuse_in_header header = *reader.read_struct<fuse_in_header>();
  fuse_setxattr_in arguments = *reader.read_struct<fuse_setxattr_in>();
  header.len -= kExtensionBytes;
  if ((arguments.setxattr_flags & FUSE_SETXATTR_ACL_KILL_SGID) != 0) {
    arguments.flags |= kSetxattrFlagClearSetgid;
  }
  request = request.subspan(kExtensionBytes);
  std::memcpy(request.data(), &header, sizeof(header));
  std::memcpy(&request[sizeof(header)], &arguments, FUSE_COMPAT_SETXATTR_IN_SIZE);
  return request;
}

std::optional<EntryName> find_looked_up_name(ByteSpan request) {
  const fuse_in_header header = *ByteReader(request).read_struct<fuse_in_header>();
  if (header.opcode != FUSE_LOOKUP) {
    return std::nullopt;
  }
  return EntryName{header.nodeid, reinterpret_cast<const char*>(request.data() + sizeof(header))};
}

bool is_revalidation(const NodeTable& nodes, ByteSpan request) {
  const std::optional<EntryName> entry = find_looked_up_name(request);
  return entry && nodes.has_hashed_dentry(*entry);
}

// Another error than EINTR would detach the mounts below the directory.
bool is_directory_revalidation(const NodeTable& nodes, ByteSpan request) {
  const std::optional<EntryName> entry = find_looked_up_name(request);
  return entry && nodes.find_hashed_directory(*entry) != 0;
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
  adapter_.reset();
  if (session_ != nullptr) {
    unmount();
    fuse_session_destroy(session_);
  }
}

// After a lazy unmount, the mount point may lead to another process's mount.
void FuseSession::unmount() {
  // The device number identifies the mount only until the kernel has ended the connection.
  const auto is_connected = [this] { return !has_connection_ended(fuse_session_fd(session_)); };
  const FileDescriptor root = is_connected() ? mount_root_.open_mount_point() : FileDescriptor();
  if (root && is_connected()) {
    MountRoot::detach_mount(root);
  }
}

Status FuseSession::create_session() {
  std::string program = "tandemfs";
  char* values[] = {program.data()};
  fuse_args arguments = FUSE_ARGS_INIT(1, values);
  const fuse_lowlevel_ops operations = make_fuse_operations();
  session_ = fuse_session_new(&arguments, &operations, sizeof(operations), &get_context());
  fuse_opt_free_args(&arguments);
  return session_ != nullptr ? Status() : make_error(EIO, "cannot create a FUSE session");
}

Status FuseSession::mount() {
  TRY(create_session());
  KernelMount mount = TRY(create_kernel_mount(mount_point_, options_.mount_flags));
  mount_root_ = mount.root;
  connection_.record_mount(mount_root_);
  TRY(attach_to_device(mount.device.release()));
  send_supervisor_message(link_.message_socket.get(), fuse_session_fd(session_));
  return {};
}

Task<Status> FuseSession::resume_mount() {
  mount_root_ = connection_.get_mount_root();
  // Another mount can have the device number of a connection that has ended.
  if (has_connection_ended(link_.devices[mount_index_].get())) {
    co_return make_error(ENOTCONN, fmt::format("cannot resume {}, whose connection has ended",
                                               mount_root_.get_mount_point().string()));
  }
  CO_TRY(create_session());
  const int device = link_.devices[mount_index_].release();
  CO_TRY(attach_to_device(device));
  // libfuse needs INIT first. The kernel refuses a second reply.
  if (Bytes init = connection_.copy_init_request(); !init.empty()) {
    process_request(init);
  }
  inherited_requests_ = co_await resume_connection(*adapter_, adapter_->directory_handlers, device);
  // The earlier notifier and its watchdog may have died too.
  for (const NodeId node : connection_.list_nodes_with_pages()) {
    caller_checks_.spawn(notifier_.drop_pages(node, 0, 0));
  }
  co_return {};
}

Status FuseSession::attach_to_device(int device) {
  const fuse_custom_io io{
      .writev = write_reply,
      .read = [](int fd, void* buffer, size_t length, void*) { return read(fd, buffer, length); }};
  CHECK(fuse_session_custom_io(session_, &io, device) == 0);
  CHECK(fcntl(device, F_SETFL, O_NONBLOCK) == 0);
  adapter_->attach_to_mount(session_, mount_root_);
  if (options_.serves_rename_ioctl) {
    adapter_->rename_channel.enable_ioctl(mount_root_.get_device_number());
  }
  return notifier_.attach_to_session(device);
}

Task<Status> FuseSession::serve_requests() {
  const int device = fuse_session_fd(session_);
  link_.record_successful_start();
  for (Bytes& request : std::exchange(inherited_requests_, {})) {
    if (link_.is_crash_loop) {
      // It has had no effect. Postfix retries after EAGAIN.
      connection_.write_reply(device, *ByteReader(request).read_struct<fuse_in_header>(), EAGAIN);
    } else {
      dispatch_request(request);
    }
  }
  const auto watcher = loop_.watch_input(device);
  uint64_t served_count = 0;
  while (true) {
    const std::span<uint8_t> request = connection_.read_request(device);
    const int error = errno;
    if (!request.empty()) {
      dispatch_request(request);
      // The handler runs before the next read, which may then find its caller's next request.
      if (++served_count % kMaxRequestsBetweenPolls == 0) {
        co_await sleep_for(Duration::zero());
      } else {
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

void FuseSession::dispatch_request(std::span<uint8_t> request) {
  const fuse_in_header header = *ByteReader(request).read_struct<fuse_in_header>();
  if (link_.is_predecessor_thread(header.pid) && !is_exempt_from_caller_check(request)) {
    // The RENAME of DentryMover and the SETATTR of SizeChannel must not change the volume. Another
    // error for a LOOKUP would unhash the dentry.
    connection_.write_reply(fuse_session_fd(session_), header, EINTR);
  } else if (caller_filter_.must_refuse(request)) {
    connection_.write_reply(fuse_session_fd(session_), header, kUnidentifiedCallerError);
  } else if (!connection_.has_capacity_for(header.opcode) &&
             !is_revalidation(adapter_->nodes, request)) {
    connection_.write_reply(fuse_session_fd(session_), header, ENFILE);
  } else if (get_lost_locks(*adapter_).must_check_calls() &&
             !is_exempt_from_caller_check(request)) {
    caller_checks_.spawn(check_and_process_request(Bytes(request.begin(), request.end())));
  } else {
    process_request(request);
  }
}

Task<> FuseSession::check_and_process_request(Bytes request) {
  const fuse_in_header header = *ByteReader(request).read_struct<fuse_in_header>();
  const Writer caller{.thread_id = header.pid, .uid = header.uid};
  if (const Status status = co_await get_lost_locks(*adapter_).check_call(caller)) {
    process_request(request);
  } else {
    // A repetition of the call fails at its first permission check.
    const int error =
        is_directory_revalidation(adapter_->nodes, request) ? EINTR : status.error().code;
    connection_.write_reply(fuse_session_fd(session_), header, error);
  }
}

void FuseSession::process_request(std::span<uint8_t> request) {
  request_count.add();
  const uint64_t request_id = ByteReader(request).read_struct<fuse_in_header>()->unique;
  connection_.set_current_request(request_id);
  if (adapter_->rename_channel.answer_control_request(fuse_session_fd(session_), request)) {
    connection_.erase_request(request_id);
    return;
  }
  ByteReader reader(request);
  const uint32_t opcode = reader.read_struct<fuse_in_header>()->opcode;
  is_answering_init = opcode == FUSE_INIT;
  if (is_answering_init) {
    fuse_init_in init{};  // Older kernels send a shorter structure.
    const ByteSpan body = request.subspan(sizeof(fuse_in_header));
    std::memcpy(&init, body.data(), std::min(body.size(), sizeof(init)));
    has_extended_setxattr_ = (init.flags & FUSE_SETXATTR_EXT) != 0;
    adapter_->use_kernel_features(init);
  } else if (opcode == FUSE_SETXATTR && has_extended_setxattr_) {
    request = shorten_setxattr_request(request);
  }
  const fuse_buf buffer{.size = request.size(), .mem = request.data()};
  fuse_session_process_buf(session_, &buffer);
  is_answering_init = false;
}

}  // namespace tandemfs
