#include "block/storage/write_lease.h"

#include <poll.h>
#include <unistd.h>

#include <csignal>
#include <ctime>
#include <mutex>

#include "base/check.h"
#include "base/file_descriptor.h"

namespace tandemfs {

Instant WriteLease::read_clock() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return Instant(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

void WriteLease::revoke(Error cause) {
  std::call_once(revocation_flag_, [&] {
    cause_ = std::move(cause);
    is_revoked_ = true;
  });
}

bool WriteLease::wait_until_valid() const {
  while (!is_valid()) {
    if (is_revoked_) {
      return false;
    }
    poll(nullptr, 0, /*timeout=*/1);
  }
  return true;
}

Status WriteLease::run_write(const std::function<Status()>& write) {
  static std::once_flag handler_flag;
  std::call_once(handler_flag, [] {
    struct sigaction action{};
    action.sa_flags = SA_SIGINFO | SA_RESTART;
    action.sa_sigaction = [](int, siginfo_t* signal, void*) {
      const int saved_errno = errno;
      const auto* const lease = static_cast<const WriteLease*>(signal->si_value.sival_ptr);
      if (signal->si_code == SI_TIMER && !lease->wait_until_valid()) {
        const std::string& message = lease->cause_.message;
        std::ignore = ::write(STDERR_FILENO, message.data(), message.size());
        std::ignore = ::write(STDERR_FILENO, "\n", 1);
        _exit(EXIT_FAILURE);
      }
      errno = saved_errno;
    };
    CHECK(sigaction(SIGRTMIN, &action, nullptr) == 0);
  });
  if (!wait_until_valid()) {
    return check_not_revoked();
  }

  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = SIGRTMIN;
  event.sigev_value.sival_ptr = this;
  event._sigev_un._tid = gettid();  // glibc 2.36 lacks sigev_notify_thread_id.
  timer_t timer{};
  if (timer_create(CLOCK_BOOTTIME, &event, &timer) != 0) {
    return make_system_error(errno, "cannot create the timer of the write lease");
  }
  const auto [seconds, nanoseconds] =
      std::lldiv(expiry_time_.load().time_since_epoch().count(), std::nano::den);
  const itimerspec setting{.it_value = {.tv_sec = seconds, .tv_nsec = nanoseconds}};
  CHECK(timer_settime(timer, TIMER_ABSTIME, &setting, nullptr) == 0);
  // A timer that is armed after its expiry fires with a short delay.
  const Status status = wait_until_valid() ? write() : check_not_revoked();
  timer_delete(timer);
  if (!status && status.error().code == EBADE) {
    revoke({EBUSY, "another host has preempted the reservation: " + status.error().to_string()});
  }
  return status;
}

}  // namespace tandemfs
