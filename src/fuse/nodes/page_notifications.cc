#include "fuse/nodes/page_notifications.h"

#include <linux/fuse.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/timerfd.h>

#include <array>
#include <deque>
#include <map>
#include <ranges>
#include <set>

#include "base/check.h"
#include "base/file_descriptor.h"
#include "fuse/nodes/expired_page_dropper.h"
#include "fuse/process/thread_group.h"
#include "fuse/protocol/notifications.h"

namespace tandemfs {
namespace {

constexpr uint64_t kNanosecondsPerSecond = 1'000'000'000;
constexpr int kRetryIntervalMs = 250;

// Only a store raises the kernel's size. It does so before it copies the data, which is made to
// fail with EFAULT: the byte could otherwise overwrite one that a mapping has just changed.
void extend_size(int device, NodeId node, uint64_t size) {
  write_notification(device, FUSE_NOTIFY_STORE,
                     fuse_notify_store_out{.nodeid = node, .offset = size - 1, .size = 1},
                     {nullptr, 1});
}

// Unlike a full invalidation, this keeps the mounts and working directories below the entry.
bool expire_entry(int device, NodeId parent, char* name, uint32_t name_bytes) {
  return write_notification(device, FUSE_NOTIFY_INVAL_ENTRY,
                            fuse_notify_inval_entry_out{
                                .parent = parent, .namelen = name_bytes, .flags = FUSE_EXPIRE_ONLY},
                            {name, name_bytes + size_t{1}});
}

void run_command(int socket, int device, PageCommand command) {
  PageCompletion completion{command.id};
  if (command.kind == PageCommand::Kind::kDropPages) {
    drop_kernel_pages(device, command.node, command.offset, command.length);
  } else if (command.kind == PageCommand::Kind::kExtendSize) {
    extend_size(device, command.node, command.length);
  } else if (expire_entry(device, command.node, command.name, command.length)) {
    completion.has_expired_entry = 1;
  }
  send(socket, &completion, sizeof(completion), MSG_NOSIGNAL);
}

// The times at which the kernel's pages lose the protection of the daemon's lease.
class ExpiryTimer {
 public:
  ExpiryTimer() { CHECK(timer_); }

  int get_descriptor() const { return timer_.get(); }

  void set_expiry(NodeId node, uint64_t time_ns) {
    queue_.erase({times_ns_[node], node});
    if (time_ns == 0) {
      times_ns_.erase(node);
    } else {
      queue_.emplace(times_ns_[node] = time_ns, node);
    }
    const uint64_t next_ns = queue_.empty() ? 0 : queue_.begin()->first;
    const itimerspec setting{.it_value = {static_cast<time_t>(next_ns / kNanosecondsPerSecond),
                                          static_cast<int64_t>(next_ns % kNanosecondsPerSecond)}};
    CHECK(timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0);
  }

  auto list_nodes() const { return std::views::keys(times_ns_); }

  // Requires that the descriptor is readable.
  NodeId take_expired_node() {
    const NodeId node = queue_.begin()->second;
    set_expiry(node, 0);
    return node;
  }

 private:
  FileDescriptor timer_{timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC)};
  std::map<NodeId, uint64_t> times_ns_;
  std::set<std::pair<uint64_t, NodeId>> queue_;
};

}  // namespace

void serve_page_commands(int socket, int device) {
  ExpiryTimer timer;
  ExpiredPageDropper dropper(device);
  ThreadGroup threads;
  std::deque<PageCommand> unstarted_commands;
  while (true) {
    while (!unstarted_commands.empty() &&
           threads.start_thread(run_command, socket, device, unstarted_commands.front())) {
      unstarted_commands.pop_front();
    }
    std::array events = {pollfd{socket, POLLIN}, pollfd{timer.get_descriptor(), POLLIN}};
    if (poll(events.data(), events.size(), unstarted_commands.empty() ? -1 : kRetryIntervalMs) ==
        0) {
      spdlog::warn("a change of the kernel's cache is delayed: cannot start a thread");
    }
    if (events[1].revents != 0) {
      dropper.add_node(timer.take_expired_node());
    } else if (events[0].revents != 0) {
      PageCommand command;
      if (recv(socket, &command, sizeof(command), 0) != sizeof(command)) {
        break;
      }
      if (command.kind == PageCommand::Kind::kSetExpiry) {
        timer.set_expiry(command.node, command.length);
      } else {
        unstarted_commands.push_back(command);
      }
    }
  }
  // The daemon has exited, and its mappings must not go on showing their pages.
  for (const NodeId node : timer.list_nodes()) {
    dropper.add_node(node);
  }
}

}  // namespace tandemfs
