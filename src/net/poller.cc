#include "net/poller.h"

#include <sys/epoll.h>

#include <array>
#include <span>

#include "base/check.h"
#include "base/counter.h"

namespace tandemfs {
namespace {
Counter epoll_wait_count("net.epoll_wait_calls");
}  // namespace

Poller::Watcher::Watcher(Poller& poller, int fd, uint32_t events) : poller_(poller), fd_(fd) {
  epoll_event event{.events = events | EPOLLET, .data = {.ptr = this}};
  CHECK(epoll_ctl(poller_.epoll_.get(), EPOLL_CTL_ADD, fd_, &event) == 0);
}

Poller::Watcher::~Watcher() { epoll_ctl(poller_.epoll_.get(), EPOLL_CTL_DEL, fd_, nullptr); }

Poller::Poller() : epoll_(epoll_create1(EPOLL_CLOEXEC)) { CHECK(epoll_); }

void Poller::flush_outputs() {
  while (!deferred_outputs_.empty()) {
    DeferredOutput& output = deferred_outputs_.front();
    deferred_outputs_.pop_front();
    output.flush();
  }
  has_urgent_output_ = false;
}

bool Poller::dispatch_events(bool should_block) {
  std::array<epoll_event, 512> events;
  // SIGCONT causes EINTR. Retrying lets a resumed process see its input before its timeouts.
  const auto event_count = TEMP_FAILURE_RETRY(
      epoll_wait(epoll_.get(), events.data(), events.size(), should_block ? -1 : 0));
  CHECK(event_count >= 0);
  epoll_wait_count.add();
  for (const epoll_event& event : std::span(events).first(event_count)) {
    static_cast<Watcher*>(event.data.ptr)->handle_events(event.events);
  }
  return event_count > 0;
}

}  // namespace tandemfs
