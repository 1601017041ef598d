#include "bench/phase.h"

#include <fmt/format.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <map>
#include <thread>

#include "bench/posix.h"

namespace tandemfs::bench {
namespace {

using namespace std::chrono_literals;

Status bind_to_cpu(uint32_t cpu) {
  cpu_set_t cpus{};
  CPU_SET(cpu, &cpus);
  return check_call(::sched_setaffinity(0, sizeof(cpus), &cpus), "bind to CPU",
                    std::to_string(cpu));
}

// The working directory pins this mount: after its daemon dies, calls fail with ENOTCONN even if
// the mount point has been detached or mounted again.
Status enter_mount(const BenchOptions& options, size_t mount_index) {
  const std::string& mount = options.mounts[mount_index];
  if (options.has_process_per_cpu) {
    // Gives this thread, and those that it starts, their own working directory.
    TRY(check_call(::unshare(CLONE_FS), "unshare for", mount));
  }
  TRY(check_call(::chdir(mount.c_str()), "chdir", mount));
  return options.cpus.empty() ? Status() : bind_to_cpu(options.cpus[mount_index]);
}

void run_mount_threads(RunState& state, size_t mount_index, size_t thread_count,
                       const Worker& worker) {
  if (!state.report_status(mount_index, enter_mount(state.options, mount_index))) {
    state.mounts[mount_index].has_failed = true;
  }
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (size_t thread_index = 0; thread_index < thread_count; ++thread_index) {
    threads.emplace_back(worker, mount_index, thread_index);
  }
}

[[noreturn]] void run_process(RunState& state, const std::vector<size_t>& mount_indexes,
                              size_t thread_count, const Worker& worker) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (state.options.has_process_per_cpu) {
    std::vector<std::jthread> threads;
    threads.reserve(mount_indexes.size());
    for (const size_t mount_index : mount_indexes) {
      threads.emplace_back(run_mount_threads, std::ref(state), mount_index, thread_count, worker);
    }
  } else {
    run_mount_threads(state, mount_indexes.front(), thread_count, worker);
  }
  ::_exit(0);
}

}  // namespace

Status run_on_mounts(RunState& state, const std::vector<size_t>& mount_indexes, size_t thread_count,
                     const Worker& worker, const std::function<void()>& poll) {
  Status status;
  std::vector<pid_t> children;
  std::map<size_t, std::vector<size_t>> mounts_by_process;
  for (const size_t index : mount_indexes) {
    mounts_by_process[state.options.has_process_per_cpu ? state.options.cpus[index] : index]
        .push_back(index);
  }
  for (const auto& [key, indexes] : mounts_by_process) {
    const pid_t child = ::fork();
    if (child == 0) {
      run_process(state, indexes, thread_count, worker);
    }
    status = check_call(child, "fork for", state.options.mounts[indexes.front()]);
    if (!status) {
      break;
    }
    children.push_back(child);
  }
  while (!children.empty()) {
    std::this_thread::sleep_for(10ms);
    std::erase_if(children, [&](pid_t child) {
      // Workers wait for each other, so none can finish once one is missing.
      if (!status) {
        ::kill(child, SIGKILL);
      }
      int wait_status = 0;
      const bool has_exited = ::waitpid(child, &wait_status, WNOHANG) != 0;
      if (wait_status != 0 && status) {
        status = make_error(
            ECHILD, fmt::format("worker process {} ended with status {:#x}", child, wait_status));
      }
      return has_exited;
    });
    poll();
  }
  return status;
}

std::function<void()> create_progress_printer(const RunState& state, std::string_view label,
                                              const std::atomic<uint64_t>& done_count,
                                              uint64_t total_count) {
  return [&state, label, &done_count, total_count, next_time = Clock::now() + 1s]() mutable {
    if (state.options.show_progress && Clock::now() >= next_time) {
      next_time += 1s;
      fmt::print(stderr, "{}: {} of {}\n", label, std::min(done_count.load(), total_count),
                 total_count);
    }
  };
}

Status distribute_items(
    RunState& state, const std::vector<size_t>& mount_indexes, std::string_view label,
    uint64_t item_count,
    const std::function<Status(size_t mount_index, uint64_t item)>& process_item) {
  if (item_count == 0) {
    return {};
  }
  SharedArray<std::atomic<int>> error_code(1);
  std::atomic<uint64_t>& next_item = state.get_counters().next_item;
  next_item = 0;
  const auto worker = [&](size_t mount_index, size_t /*thread_index*/) {
    while (error_code[0] == 0 && !state.mounts[mount_index].has_failed) {
      const uint64_t item = next_item++;
      if (item >= item_count) {
        return;
      }
      const Status status = process_item(mount_index, item);
      if (!state.report_status(mount_index, status)) {
        error_code[0] = status.error().code;
      }
    }
  };
  TRY(run_on_mounts(state, mount_indexes, state.options.threads_per_mount, worker,
                    create_progress_printer(state, label, next_item, item_count)));
  if (error_code[0] != 0 || next_item < item_count) {
    const int code = error_code[0] != 0 ? error_code[0].load() : ENOTCONN;
    return make_error(code,
                      fmt::format("{} failed: {}", label, std::generic_category().message(code)));
  }
  return {};
}

}  // namespace tandemfs::bench
