#pragma once

// Edge-triggered epoll. A descriptor is registered once, so waiting for it costs no system call.
// See journal/event-loop.md for the comparison with Asio's reactor.

#include "base/file_descriptor.h"
#include "runtime/wait.h"

namespace tandemfs {

class Poller {
 public:
  // Receives the events of one descriptor, which must stay open for the watcher's lifetime.
  class Watcher {
   public:
    Watcher(Poller& poller, int fd, uint32_t events);
    Watcher(const Watcher&) = delete;
    Watcher& operator=(const Watcher&) = delete;
    virtual ~Watcher();

    // Waits for the next event: the state at registration, or a later change of readiness.
    WaitAwaiter wait_for_event() { return waiters_.wait(); }

    // May wake coroutines. Must not destroy a watcher.
    virtual void handle_events(uint32_t /*events*/) { waiters_.notify_all(); }

   private:
    Poller& poller_;
    int fd_;
    WaitQueue waiters_;
  };

  // Output that is sent when no coroutine is ready.
  struct DeferredOutput : ListHook {
    virtual ~DeferredOutput() = default;
    virtual void flush() = 0;
  };

  Poller();

  // Unless `may_be_held`, it ends a hold of all outputs; see send_batcher.h.
  void schedule_flush(DeferredOutput& output, bool may_be_held) {
    has_urgent_output_ |= !may_be_held;
    if (!output.is_linked()) {
      deferred_outputs_.push_back(output);
    }
  }
  bool has_outputs() const { return !deferred_outputs_.empty(); }
  bool has_urgent_output() const { return has_urgent_output_; }
  void flush_outputs();

  // Passes pending events to their watchers, and returns whether there were any.
  bool dispatch_events(bool should_block);

 private:
  FileDescriptor epoll_;
  IntrusiveList<DeferredOutput> deferred_outputs_;
  bool has_urgent_output_ = false;
};

}  // namespace tandemfs
