#include "fuse/notifier.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/counter.h"
#include "fuse/kernel_protocol.h"
#include "runtime/wait.h"

namespace tandemfs {
namespace {

constexpr size_t kMaxPrunedNodeCount = 1024;
constexpr size_t kMaxNotificationBytes = 16 * kKibibyte;
constexpr Duration kFullQueueRetryInterval = std::chrono::milliseconds(5);

Counter pruned_node_count("fuse.pruned_nodes");
Counter invalidated_entry_count("fuse.invalidated_entries");
Counter page_invalidation_count("fuse.page_invalidations");

void fail_requests_after_daemon_exit(int socket, int device) {
  pollfd hangup{.fd = socket, .events = POLLRDHUP};
  while (poll(&hangup, 1, -1) < 0) {
  }
  Bytes request(kRequestBufferBytes);
  while (read(device, request.data(), request.size()) > 0 || errno == ENOENT) {
    const auto header = *ByteReader(request).read_struct<fuse_in_header>();
    const fuse_out_header reply{sizeof(reply), -ENOTCONN, header.unique};
    // The kernel rejects a reply to FORGET, which needs none.
    std::ignore = write(device, &reply, sizeof(reply));
  }
}

[[noreturn]] void run_notifier_process(int socket, int device) {
  prctl(PR_SET_NAME, "tandemfs-notify");
  // A signal to the process group must not end the child before the daemon.
  std::signal(SIGINT, SIG_IGN);
  std::signal(SIGTERM, SIG_IGN);
  std::thread(fail_requests_after_daemon_exit, socket, device).detach();
  Bytes notification(kMaxNotificationBytes);
  ssize_t byte_count = 0;
  while ((byte_count = recv(socket, notification.data(), notification.size(), 0)) > 0) {
    std::ignore = write(device, notification.data(), byte_count);
  }
  _exit(0);
}

}  // namespace

Result<std::unique_ptr<Notifier>> Notifier::start_process(
    std::span<const std::unique_ptr<Notifier>> others) {
  FileDescriptor device(open("/dev/fuse", O_RDWR | O_CLOEXEC));
  if (!device) {
    return make_system_error(errno, "cannot open /dev/fuse");
  }
  int sockets[2];
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets) != 0) {
    return make_system_error(errno, "cannot create the FUSE notifier's socket");
  }
  FileDescriptor parent_socket(sockets[0]);
  const FileDescriptor child_socket(sockets[1]);
  const pid_t process_id = fork();
  if (process_id < 0) {
    return make_system_error(errno, "cannot fork the FUSE notifier");
  }
  if (process_id == 0) {
    parent_socket = FileDescriptor();
    for (const std::unique_ptr<Notifier>& other : others) {
      other->socket_ = FileDescriptor();
      other->device_ = FileDescriptor();
    }
    run_notifier_process(child_socket.get(), device.get());
  }
  return std::unique_ptr<Notifier>(
      new Notifier(process_id, std::move(parent_socket), std::move(device)));
}

Notifier::~Notifier() {
  socket_ = FileDescriptor();
  waitpid(process_id_, nullptr, 0);
}

Status Notifier::attach_to_session(int session_device) {
  // The child shares this open file description.
  const FileDescriptor device = std::move(device_);
  if (ioctl(device.get(), FUSE_DEV_IOC_CLONE, &session_device) != 0) {
    return make_system_error(errno, "cannot clone the FUSE device");
  }
  return {};
}

Task<> Notifier::prune_nodes(std::span<const NodeId> nodes) {
  pruned_node_count.add(nodes.size());
  while (!nodes.empty()) {
    const auto batch = nodes.first(std::min(nodes.size(), kMaxPrunedNodeCount));
    const PruneNotification arguments{.count = static_cast<uint32_t>(batch.size())};
    co_await send_notification(
        kPruneNotificationCode, get_struct_bytes(arguments),
        {reinterpret_cast<const uint8_t*>(batch.data()), batch.size_bytes()});
    nodes = nodes.subspan(batch.size());
  }
}

Task<> Notifier::invalidate_entry(NodeId parent, std::string name) {
  invalidated_entry_count.add();
  const fuse_notify_inval_entry_out arguments{.parent = parent,
                                              .namelen = static_cast<uint32_t>(name.size())};
  name.push_back('\0');
  co_await send_notification(FUSE_NOTIFY_INVAL_ENTRY, get_struct_bytes(arguments),
                             as_byte_span(name));
}

Task<> Notifier::extend_size(NodeId node, uint64_t size, uint8_t last_byte) {
  const fuse_notify_store_out arguments{.nodeid = node, .offset = size - 1, .size = 1};
  co_await send_notification(FUSE_NOTIFY_STORE, get_struct_bytes(arguments), {&last_byte, 1});
}

Task<> Notifier::invalidate_pages(NodeId node, uint64_t offset, uint64_t length) {
  page_invalidation_count.add();
  const fuse_notify_inval_inode_out arguments{
      .ino = node, .off = static_cast<int64_t>(offset), .len = static_cast<int64_t>(length)};
  co_await send_notification(FUSE_NOTIFY_INVAL_INODE, get_struct_bytes(arguments), {});
}

Task<> Notifier::send_notification(int32_t code, ByteSpan arguments, ByteSpan tail) {
  const auto length =
      static_cast<uint32_t>(sizeof(fuse_out_header) + arguments.size() + tail.size());
  Bytes message;
  append_struct(message, fuse_out_header{.len = length, .error = code});
  append_bytes(message, arguments);
  append_bytes(message, tail);
  while (socket_ &&
         send(socket_.get(), message.data(), message.size(), MSG_DONTWAIT | MSG_NOSIGNAL) < 0) {
    if (errno == EPIPE || errno == ECONNRESET) {
      spdlog::error(
          "FUSE notifier process {} has exited; until this node is remounted, files "
          "unlinked on other nodes may keep their space",
          process_id_);
      socket_ = FileDescriptor();
    }
    co_await sleep_for(kFullQueueRetryInterval);
  }
}

}  // namespace tandemfs
