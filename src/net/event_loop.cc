// One iteration runs posted functions and ready coroutines, sends each stream's output with one
// system call, and polls. A request and its reply thus cost each side an epoll_wait, a recv and
// a send. Signals and name resolution are rare, and run on Asio threads that post their results.

#include "net/event_loop.h"

#include <gnutls/crypto.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <boost/asio/signal_set.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/scope_exit.hpp>
#include <deque>
#include <map>
#include <mutex>
#include <thread>

#include "base/check.h"
#include "base/counter.h"
#include "net/cpu_load.h"
#include "net/host_addresses.h"
#include "net/send_batcher.h"
#include "net/socket_stream.h"
#include "net/tcp.h"
#include "runtime/latency_histogram.h"

namespace tandemfs {
namespace {

Counter timer_update_count("net.timerfd_settime_calls");
Counter wakeup_count("net.eventfd_write_calls");
LatencyHistogram hold_latency("net.send_hold");

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// Ends a blocking poll at a deadline. A deadline that moves later, as a timeout does with every
// reply, leaves the timer as it is and costs one early wakeup instead of a system call each time.
class DeadlineTimer {
 public:
  explicit DeadlineTimer(Poller& poller) : watcher_(poller, timer_.get(), EPOLLIN) {}

  // `deadline` is after `now`.
  void expire_no_later_than(Instant deadline, Instant now) {
    if (expiry_ > now && expiry_ <= deadline) {
      return;
    }
    expiry_ = deadline;
    const auto [seconds, nanoseconds] = std::lldiv(deadline.time_since_epoch().count(), 1000000000);
    const itimerspec setting{.it_value = {.tv_sec = seconds, .tv_nsec = nanoseconds}};
    CHECK(timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0);
    timer_update_count.add();
  }

 private:
  FileDescriptor timer_{timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC)};
  Poller::Watcher watcher_;
  Instant expiry_ = Instant::min();
};

// Functions posted by any thread. Posting makes a system call only if the loop is blocked.
class PostQueue {
 public:
  explicit PostQueue(Poller& poller) : watcher_(poller, wakeup_.get(), EPOLLIN) {}

  void push(std::function<void()> function) {
    const std::lock_guard lock(mutex_);
    posted_.push_back(std::move(function));
    is_empty_ = false;
    // Written under the mutex, because running the function may lead to the loop's destruction.
    if (is_loop_blocked_.exchange(false)) {
      eventfd_write(wakeup_.get(), 1);
      wakeup_count.add();
    }
  }

  bool empty() const { return is_empty_.load(std::memory_order_relaxed); }

  // Returns whether the loop may block, in which case the next push wakes it.
  bool prepare_to_block() {
    is_loop_blocked_ = true;
    return is_empty_;
  }

  void run_functions() {
    is_loop_blocked_.store(false, std::memory_order_relaxed);
    if (empty()) {
      return;
    }
    {
      const std::lock_guard lock(mutex_);
      is_empty_ = true;
      running_.swap(posted_);
    }
    for (const auto& function : running_) {
      function();
    }
    running_.clear();
  }

 private:
  FileDescriptor wakeup_{eventfd(0, EFD_CLOEXEC)};
  Poller::Watcher watcher_;
  std::vector<std::function<void()>> running_;
  std::mutex mutex_;
  std::vector<std::function<void()>> posted_;  // Guarded by mutex_.
  // Each side sets its flag and then reads the other, so one of them sees both.
  std::atomic<bool> is_loop_blocked_ = false;
  std::atomic<bool> is_empty_ = true;
};

class TerminationSignals {
 public:
  explicit TerminationSignals(PostQueue& post_queue) : post_queue_(post_queue) {
    forward_next_signal();
  }
  ~TerminationSignals() {
    thread_.stop();
    thread_.join();
  }

  Task<int> wait() {
    while (received_.empty()) {
      co_await waiters_.wait();
    }
    const int signal_number = received_.front();
    received_.pop_front();
    co_return signal_number;
  }

 private:
  void forward_next_signal() {
    signals_.async_wait([this](const boost::system::error_code& error, int signal_number) {
      if (error) {
        return;
      }
      post_queue_.push([this, signal_number] {
        received_.push_back(signal_number);
        waiters_.notify_all();
      });
      forward_next_signal();
    });
  }

  PostQueue& post_queue_;
  std::deque<int> received_;
  WaitQueue waiters_;
  boost::asio::thread_pool thread_{1};
  boost::asio::signal_set signals_{thread_, SIGINT, SIGTERM};
};

}  // namespace

struct EventLoop::State {
  explicit State(const ClusterKey& key) : tls_context(key) {}

  HostAddresses& get_host(const Endpoint& endpoint) {
    return hosts
        .try_emplace(endpoint.to_string(), endpoint, std::bind_front(&PostQueue::push, &post_queue))
        .first->second;
  }

  Task<Result<FileDescriptor>> connect_by_name(Endpoint endpoint) {
    HostAddresses& host = get_host(endpoint);
    const std::vector<Endpoint> addresses = CO_TRY(co_await host.resolve_addresses());
    Result<FileDescriptor> descriptor = make_error(EHOSTUNREACH);
    for (auto address = addresses.begin(); !descriptor && address != addresses.end(); ++address) {
      // Also runs if the caller's timeout cancels this coroutine.
      BOOST_SCOPE_EXIT_ALL(&) {
        if (!descriptor) {
          host.record_failure(*address);
        }
      };
      descriptor = co_await connect_socket(poller, *address);
    }
    co_return descriptor;
  }

  TlsContext tls_context;
  Poller poller;
  DeadlineTimer timer{poller};
  PostQueue post_queue{poller};
  Duration polling_duration{};
  std::optional<CpuLoad> cpu_load;  // Set if polling needs spare CPUs.
  std::function<size_t()> count_waiting_clients;
  SendBatcher send_batcher;
  std::array<uint64_t, 128> random_values{};
  size_t unused_random_count = 0;
  std::optional<TerminationSignals> termination_signals;
  std::map<std::string, HostAddresses> hosts;
};

EventLoop::EventLoop(const ClusterKey& key) : state_(std::make_unique<State>(key)) {}

EventLoop::~EventLoop() = default;

void EventLoop::run_until_set(const bool& is_finished) {
  while (true) {
    state_->post_queue.run_functions();
    run_ready_coroutines();
    if (is_finished) {
      state_->poller.flush_outputs();
      return;
    }
    if (should_yield_before_send()) {
      std::this_thread::yield();
      state_->poller.dispatch_events(/*should_block=*/false);
    } else {
      state_->poller.flush_outputs();
      wait_for_events();
    }
  }
}

bool EventLoop::should_yield_before_send() {
  if (!state_->count_waiting_clients) {
    return false;
  }
  const Instant now = get_iteration_time();
  if (state_->poller.has_outputs() && !state_->poller.has_urgent_output() &&
      state_->send_batcher.try_yield(now, state_->count_waiting_clients())) {
    return true;
  }
  if (const std::optional<Duration> duration = state_->send_batcher.end_hold(now)) {
    hold_latency.record(*duration);
  }
  return false;
}

void EventLoop::wait_for_events() {
  Instant now = get_time();
  const Instant deadline = get_next_deadline().value_or(Instant::max());
  if (has_ready_coroutines() || deadline <= now) {
    state_->poller.dispatch_events(/*should_block=*/false);
    return;
  }
  const bool may_poll = !state_->cpu_load || state_->cpu_load->has_spare_cpus(now);
  for (const Instant end = now + state_->polling_duration; may_poll && now < end;) {
    if (!state_->post_queue.empty() || state_->poller.dispatch_events(/*should_block=*/false)) {
      return;
    }
    std::this_thread::yield();
    now = get_time();
    if (deadline <= now) {
      return;
    }
  }
  if (deadline != Instant::max()) {
    state_->timer.expire_no_later_than(deadline, now);
  }
  state_->poller.dispatch_events(state_->post_queue.prepare_to_block());
}

void EventLoop::post(std::function<void()> function) {
  state_->post_queue.push(std::move(function));
}

std::unique_ptr<Poller::Watcher> EventLoop::watch_input(int fd) {
  return std::make_unique<Poller::Watcher>(state_->poller, fd, EPOLLIN);
}

Task<int> EventLoop::wait_for_termination_signal() {
  if (!state_->termination_signals) {
    state_->termination_signals.emplace(state_->post_queue);
  }
  co_return co_await state_->termination_signals->wait();
}

std::unique_ptr<Stream> EventLoop::adopt_socket(int fd) {
  return create_socket_stream(state_->poller, state_->tls_context, TlsRole::kServer,
                              FileDescriptor(fd), get_socket_peer_name(fd));
}

void EventLoop::set_polling_duration(Duration duration) { state_->polling_duration = duration; }

void EventLoop::set_spare_cpu_polling_duration(Duration duration) {
  set_polling_duration(duration);
  state_->cpu_load.emplace();
}

void EventLoop::enable_send_batching(std::function<size_t()> count_waiting_clients) {
  state_->count_waiting_clients = std::move(count_waiting_clients);
}

Task<Result<std::unique_ptr<Stream>>> EventLoop::connect(Endpoint endpoint) {
  Task<Result<FileDescriptor>> connection = is_numeric_address(endpoint)
                                                ? connect_socket(state_->poller, endpoint)
                                                : state_->connect_by_name(endpoint);
  FileDescriptor descriptor = CO_TRY(co_await connection);
  co_return create_socket_stream(state_->poller, state_->tls_context, TlsRole::kClient,
                                 std::move(descriptor), endpoint.to_string());
}

Task<> EventLoop::resolve_host_name(Endpoint endpoint) {
  if (!endpoint.host.empty() && !is_numeric_address(endpoint)) {
    std::ignore = co_await state_->get_host(endpoint).resolve_addresses();
  }
}

Result<std::unique_ptr<Listener>> EventLoop::listen(const Endpoint& endpoint) {
  return create_listener(state_->poller, endpoint, [this](FileDescriptor descriptor) {
    return adopt_socket(descriptor.release());
  });
}

Instant EventLoop::get_time() { return Instant(read_clock(CLOCK_BOOTTIME)); }

int64_t EventLoop::get_wall_time_ns() { return read_clock(CLOCK_REALTIME).count(); }

uint64_t EventLoop::generate_random() {
  auto& values = state_->random_values;
  if (state_->unused_random_count == 0) {
    CHECK(gnutls_rnd(GNUTLS_RND_RANDOM, values.data(), sizeof(values)) == 0);
    state_->unused_random_count = values.size();
  }
  return values[--state_->unused_random_count];
}

}  // namespace tandemfs
