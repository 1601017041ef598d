#include "fuse/nodes/notifier.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <boost/scope_exit.hpp>
#include <csignal>
#include <thread>

#include "base/check.h"
#include "base/counter.h"
#include "fuse/nodes/expired_page_dropper.h"
#include "fuse/process/procfs_process.h"
#include "fuse/process/socket_pair.h"
#include "fuse/protocol/kernel_protocol.h"
#include "runtime/wait.h"

namespace tandemfs {
namespace {

constexpr size_t kMaxPrunedNodeCount = 1024;
constexpr size_t kMaxNotificationBytes = 16 * kKibibyte;
constexpr Duration kFullQueueRetryInterval = std::chrono::milliseconds(1);

Counter pruned_node_count("fuse.pruned_nodes");
Counter invalidated_entry_count("fuse.invalidated_entries");
Counter expired_entry_count("fuse.expired_entries");
Counter page_invalidation_count("fuse.page_invalidations");
Counter size_extension_count("fuse.size_extensions");

void wait_for_hangup(int socket) {
  pollfd hangup{.fd = socket, .events = POLLRDHUP};
  while (poll(&hangup, 1, -1) < 0) {
  }
}

void fail_requests(int device) {
  Bytes request(kRequestBufferBytes);
  while (read(device, request.data(), request.size()) > 0 || errno == ENOENT) {
    const auto header = *ByteReader(request).read_struct<fuse_in_header>();
    const fuse_out_header reply{sizeof(reply), -ENOTCONN, header.unique};
    // The kernel rejects a reply to FORGET, which needs none.
    std::ignore = write(device, &reply, sizeof(reply));
  }
}

void fail_requests_after_daemon_exit(int socket, int supervision_socket, int device) {
  wait_for_hangup(socket);
  wait_for_hangup(supervision_socket);
  fail_requests(device);
}

// Closes the other descriptors that the daemon has opened, since the child can outlive it. Those
// that the daemon has inherited stay open: their locks show that a process of the node remains.
void close_daemon_descriptors(const std::set<int>& kept_descriptors) {
  for (const uint32_t number : list_numeric_names("/proc/self/fd")) {
    if (const auto descriptor = static_cast<int>(number);
        !kept_descriptors.contains(descriptor) && fcntl(descriptor, F_GETFD) == FD_CLOEXEC) {
      close(descriptor);
    }
  }
}

// Drops all pages if the notifier is killed, because the daemon may be paused.
//
// A notifier that is killed while the kernel makes it wait cannot exit, and keeps the connection
// alive with nobody to answer. The watchdog fails the requests until the notifier's end of
// `notifier_socket` is closed, which happens only when all its threads have exited.
[[noreturn]] void run_watchdog_process(int socket, int supervision_socket, int notifier_socket,
                                       int device, const PagedNodeLister& list_paged_nodes) {
  prctl(PR_SET_NAME, "fuse-watchdog");
  setsid();
  std::thread(fail_requests_after_daemon_exit, socket, supervision_socket, device).detach();
  // The notifier sends a byte once it has dropped the pages itself.
  if (char byte = 0; TEMP_FAILURE_RETRY(recv(notifier_socket, &byte, 1, 0)) != 1) {
    ExpiredPageDropper dropper(device);
    for (const NodeId node : list_paged_nodes()) {
      dropper.add_node(node);
    }
  }
  _exit(0);
}

[[noreturn]] void run_notifier_process(int socket, int supervision_socket, int page_socket,
                                       int device, const PagedNodeLister& list_paged_nodes) {
  close_daemon_descriptors({socket, supervision_socket, page_socket, device});
  prctl(PR_SET_NAME, "tandemfs-notify");
  // A signal to the daemon's process group or service must not stop or end the child.
  setsid();
  std::signal(SIGINT, SIG_IGN);
  std::signal(SIGTERM, SIG_IGN);
  Result<SocketPair> watchdog_sockets = create_socket_pair();
  const pid_t watchdog_id = watchdog_sockets ? fork() : -1;
  CHECK(watchdog_id >= 0);
  if (watchdog_id == 0) {
    close(page_socket);
    watchdog_sockets->parent = FileDescriptor();
    run_watchdog_process(socket, supervision_socket, watchdog_sockets->child.get(), device,
                         list_paged_nodes);
  }
  std::thread(fail_requests_after_daemon_exit, socket, supervision_socket, device).detach();
  std::thread page_thread(serve_page_commands, page_socket, device);
  Bytes notification(kMaxNotificationBytes);
  ssize_t byte_count = 0;
  while ((byte_count = recv(socket, notification.data(), notification.size(), 0)) > 0) {
    // A PageCompletion is shorter than any notification; see wait_for_queued_notifications.
    std::ignore = byte_count == sizeof(PageCompletion)
                      ? send(page_socket, notification.data(), byte_count, MSG_NOSIGNAL)
                      : write(device, notification.data(), byte_count);
  }
  page_thread.join();
  send(watchdog_sockets->parent.get(), "", 1, MSG_NOSIGNAL);
  waitpid(watchdog_id, nullptr, 0);
  _exit(0);
}

}  // namespace

Result<std::unique_ptr<Notifier>> Notifier::start_process(int supervision_socket,
                                                          const PagedNodeLister& list_paged_nodes) {
  FileDescriptor device(open("/dev/fuse", O_RDWR | O_CLOEXEC));
  if (!device) {
    return make_system_error(errno, "cannot open /dev/fuse");
  }
  SocketPair sockets = TRY(create_socket_pair());
  SocketPair page_sockets = TRY(create_socket_pair());
  const pid_t process_id = fork();
  if (process_id < 0) {
    return make_system_error(errno, "cannot fork the FUSE notifier");
  }
  if (process_id == 0) {
    run_notifier_process(sockets.child.get(), supervision_socket, page_sockets.child.get(),
                         device.get(), list_paged_nodes);
  }
  return std::unique_ptr<Notifier>(new Notifier(process_id, std::move(sockets.parent),
                                                std::move(page_sockets.parent), std::move(device)));
}

Notifier::~Notifier() {
  socket_ = FileDescriptor();
  page_socket_ = FileDescriptor();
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

Task<> Notifier::wait_for_queued_notifications() {
  static_assert(sizeof(PageCompletion) <= sizeof(fuse_out_header));
  const PageCompletion completion{.id = ++last_command_id_};
  PendingCommand& pending = pending_commands_[completion.id];
  BOOST_SCOPE_EXIT_ALL(&) { pending_commands_.erase(completion.id); };
  co_await send_message(socket_, get_struct_bytes(completion));
  co_await pending.is_complete.wait();
}

Task<bool> Notifier::expire_entry(NodeId parent, std::string_view name) {
  expired_entry_count.add();
  PageCommand command{.kind = PageCommand::Kind::kExpireEntry, .node = parent};
  command.length = name.copy(command.name, NAME_MAX);
  return run_page_command(command);
}

Task<> Notifier::drop_pages(NodeId node, uint64_t offset, uint64_t length) {
  page_invalidation_count.add();
  co_await run_page_command(
      {.kind = PageCommand::Kind::kDropPages, .node = node, .offset = offset, .length = length});
}

Task<> Notifier::extend_size(NodeId node, uint64_t size) {
  size_extension_count.add();
  co_await run_page_command({.kind = PageCommand::Kind::kExtendSize, .node = node, .length = size});
}

Task<> Notifier::set_page_expiry(NodeId node, Instant expiry) {
  const PageCommand command{.kind = PageCommand::Kind::kSetExpiry,
                            .node = node,
                            .length = static_cast<uint64_t>(expiry.time_since_epoch().count())};
  co_await send_page_command(command);
}

Task<bool> Notifier::run_page_command(PageCommand command) {
  command.id = ++last_command_id_;
  PendingCommand& pending = pending_commands_[command.id];
  BOOST_SCOPE_EXIT_ALL(&) { pending_commands_.erase(command.id); };
  co_await send_page_command(command);
  co_await pending.is_complete.wait();
  co_return pending.has_expired_entry;
}

Task<Error> Notifier::receive_completions(EventLoop& loop) {
  const auto watcher = loop.watch_input(page_socket_.get());
  while (true) {
    PageCompletion completion;
    const ssize_t byte_count =
        recv(page_socket_.get(), &completion, sizeof(completion), MSG_DONTWAIT);
    if (byte_count < 0 && errno == EAGAIN) {
      co_await watcher->wait_for_event();
    } else if (byte_count <= 0) {
      break;
    } else if (const auto pending = pending_commands_.find(completion.id);
               pending != pending_commands_.end()) {
      pending->second.has_expired_entry = completion.has_expired_entry != 0;
      pending->second.is_complete.set();
    }
  }
  co_return Error{ECHILD, fmt::format("FUSE notifier process {} has exited, so the kernel's caches "
                                      "can no longer be invalidated",
                                      process_id_)};
}

Task<> Notifier::send_notification(int32_t code, ByteSpan arguments, ByteSpan tail) {
  const auto length =
      static_cast<uint32_t>(sizeof(fuse_out_header) + arguments.size() + tail.size());
  Bytes message;
  append_struct(message, fuse_out_header{.len = length, .error = code});
  append_bytes(message, arguments);
  append_bytes(message, tail);
  co_await send_message(socket_, message);
}

Task<> Notifier::send_page_command(PageCommand command) {
  WaitingSender sender;
  page_senders_.push_back(sender);
  BOOST_SCOPE_EXIT_ALL(&) {
    sender.unlink();
    if (!page_senders_.empty()) {
      page_senders_.front().is_first.set();
    }
  };
  if (&page_senders_.front() != &sender) {
    co_await sender.is_first.wait();
  }
  co_await send_message(page_socket_, get_struct_bytes(command));
}

Task<> Notifier::send_message(const FileDescriptor& socket, ByteSpan message) const {
  while (send(socket.get(), message.data(), message.size(), MSG_DONTWAIT | MSG_NOSIGNAL) < 0) {
    co_await sleep_for(kFullQueueRetryInterval);
  }
}

}  // namespace tandemfs
