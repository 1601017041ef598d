#pragma once

// Kills a node's process at a chosen step. It uses ptrace, so the program is the released one.

#include <linux/fuse.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <bit>
#include <boost/noncopyable.hpp>
#include <future>
#include <map>
#include <thread>

#include "cluster/local_cluster.h"

namespace tandemfs {

struct CrashPoint {
  enum class Kind : uint8_t {
    kBeforeReply,
    kAfterReply,
    kAfterSend,        // To a server.
    kAfterHelperCall,  // An open or rename by another thread than the event loop's.
  };

  Kind kind = Kind::kBeforeReply;
  fuse_in_header request{};  // The one that is answered, and otherwise the latest.
};

class CrashInjector : boost::noncopyable {
 public:
  // Is called on another thread, while the thread that has reached the point is stopped.
  using Selector = std::function<bool(const CrashPoint&)>;

  // Kills the process at the first point for which `selector` returns true.
  CrashInjector(pid_t process_id, Selector selector)
      : process_id_(process_id), selector_(std::move(selector)) {
    std::promise<int> attached;
    std::future<int> error = attached.get_future();
    tracer_ = std::jthread([this, attached = std::move(attached)](const auto& stop) mutable {
      const bool is_attached =
          ptrace(PTRACE_SEIZE, process_id_, 0, PTRACE_O_TRACECLONE | PTRACE_O_TRACESYSGOOD) == 0 &&
          ptrace(PTRACE_INTERRUPT, process_id_, 0, 0) == 0;
      attached.set_value(is_attached ? 0 : errno);
      while (is_attached && !stop.stop_requested() && trace_next_stop()) {
      }
    });
    if (const int code = error.get(); code != 0) {
      throw std::system_error(code, std::generic_category(), "ptrace");
    }
  }

  bool has_killed() const { return has_killed_; }
  // Ends the tracing, and returns has_killed.
  bool detach() {
    tracer_ = {};
    return has_killed_;
  }

 private:
  using Kind = CrashPoint::Kind;
  struct Call {
    uint64_t number = 0;
    uint64_t descriptor = 0;
    uint64_t buffer_address = 0;
  };

  // Returns false once the process is killed.
  bool trace_next_stop() {
    int status = 0;
    const pid_t thread_id = waitpid(-1, &status, __WALL | __WNOTHREAD);
    if (thread_id < 0 || !WIFSTOPPED(status)) {
      return thread_id >= 0 || errno == EINTR;
    }
    const bool is_system_call = WSTOPSIG(status) == (SIGTRAP | 0x80);
    if (const auto point = is_system_call ? find_crash_point(thread_id) : std::nullopt;
        point && selector_(*point)) {
      has_killed_ = kill(process_id_, SIGKILL) == 0;
      return false;
    }
    const bool is_signal = !is_system_call && status >> 16 == 0;
    ptrace(PTRACE_SYSCALL, thread_id, 0, is_signal ? WSTOPSIG(status) : 0);
    return true;
  }

  std::optional<CrashPoint> find_crash_point(pid_t thread_id) {
    __ptrace_syscall_info info{};
    ptrace(PTRACE_GET_SYSCALL_INFO, thread_id, sizeof(info), &info);
    const bool is_entry = info.op == PTRACE_SYSCALL_INFO_ENTRY;
    Call& call = calls_[thread_id];
    if (is_entry) {
      call = {info.entry.nr, info.entry.args[0], info.entry.args[1]};
    }
    if (thread_id != process_id_) {
      const bool is_step = call.number == SYS_openat || call.number == SYS_renameat ||
                           call.number == SYS_renameat2 || call.number == SYS_open_by_handle_at;
      return is_step && !is_entry ? std::optional(CrashPoint{Kind::kAfterHelperCall, last_request_})
                                  : std::nullopt;
    }
    if ((call.number == SYS_sendto || call.number == SYS_sendmsg) && !is_entry) {
      return CrashPoint{Kind::kAfterSend, last_request_};
    }
    if (call.number == SYS_read && !is_entry && info.exit.rval > 0 && is_on_fuse_device(call)) {
      last_request_ = read_memory<fuse_in_header>(call.buffer_address);
      requests_[last_request_.unique] = last_request_;
    } else if ((call.number == SYS_write || call.number == SYS_writev) && is_on_fuse_device(call)) {
      const uint64_t address =
          call.number == SYS_write
              ? call.buffer_address
              : std::bit_cast<uint64_t>(read_memory<iovec>(call.buffer_address).iov_base);
      if (const uint64_t id = read_memory<fuse_out_header>(address).unique; id != 0) {
        return CrashPoint{is_entry ? Kind::kBeforeReply : Kind::kAfterReply, requests_[id]};
      }
    }
    return std::nullopt;
  }

  bool is_on_fuse_device(const Call& call) const {
    std::error_code ignored;
    return std::filesystem::read_symlink(
               "/proc/" + std::to_string(process_id_) + "/fd/" + std::to_string(call.descriptor),
               ignored) == "/dev/fuse";
  }

  template <typename T>
  T read_memory(uint64_t address) const {
    T value{};
    const iovec local{&value, sizeof(value)};
    const iovec remote{std::bit_cast<void*>(address), sizeof(value)};
    process_vm_readv(process_id_, &local, 1, &remote, 1, 0);
    return value;
  }

  const pid_t process_id_;
  const Selector selector_;
  std::map<pid_t, Call> calls_;
  std::map<uint64_t, fuse_in_header> requests_;
  fuse_in_header last_request_{};
  std::atomic<bool> has_killed_ = false;
  std::jthread tracer_;
};

}  // namespace tandemfs
