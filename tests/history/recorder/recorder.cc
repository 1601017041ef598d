#include "history/recorder/recorder.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <filesystem>
#include <numeric>
#include <set>
#include <thread>

#include "bench/posix.h"
#include "history/recorder/jobs.h"
#include "history/recorder/layout.h"
#include "history/recorder/workload.h"
#include "history/stop_signal.h"

namespace tandemfs::history {
namespace {

using bench::Clock;
using Seconds = std::chrono::duration<double>;

Clock::time_point get_deadline(double seconds) {
  return Clock::now() + std::chrono::round<Clock::duration>(Seconds(seconds));
}

// The working directory pins one instance of the mount, so all calls of a session reach one daemon.
Status change_directory(const std::string& path) {
  return bench::check_call(::chdir(path.c_str()), "chdir", path);
}

// Returns false if the deadline passes or a stop is requested before the mount shows the layout.
bool start_session(LogWriter& log, const std::string& mount, Clock::time_point deadline) {
  while (!is_stop_requested && Clock::now() < deadline) {
    if (change_directory(mount) && ::access(kReadyPath, F_OK) == 0) {
      log.append_record({.start = get_wall_time(), .duration_us = 0, .kind = Kind::kSession});
      return true;
    }
    // Lets the dead mount be unmounted.
    std::ignore = change_directory("/");
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  return false;
}

// Runs `worker` on each thread, with a Client of its own, and waits for all of them.
void run_clients(LogWriter& log, uint32_t thread_count, std::atomic<bool>& has_mount_failed,
                 const std::function<void(Client&, uint32_t thread_index)>& worker) {
  const sigset_t stop_signals = install_stop_handler();
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (uint32_t thread_index = 0; thread_index < thread_count; ++thread_index) {
    threads.emplace_back([&, thread_index] {
      ::pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);
      Client client(log, has_mount_failed);
      worker(client, thread_index);
    });
  }
}

// A thread that repeats `run_step`, with random pauses.
struct WorkloadThread {
  double steps_per_second;
  std::function<void(Client&, std::mt19937_64&)> run_step;
};

// Returns when the mount fails, a stop is requested or `end_time` passes.
void run_threads(LogWriter& log, const std::vector<WorkloadThread>& threads, uint64_t seed,
                 Clock::time_point end_time) {
  std::atomic<bool> has_mount_failed = false;
  const uint64_t session_index = log.reserve_index();
  const auto is_running = [&] {
    return !has_mount_failed && !is_stop_requested && Clock::now() < end_time;
  };
  run_clients(log, threads.size(), has_mount_failed, [&](Client& client, uint32_t thread_index) {
    const WorkloadThread& thread = threads[thread_index];
    std::seed_seq seeds{seed, session_index, uint64_t{log.get_node()}, uint64_t{thread_index}};
    std::mt19937_64 random(seeds);
    while (is_running()) {
      thread.run_step(client, random);
      const Clock::time_point next_time =
          get_deadline(std::exponential_distribution<>(thread.steps_per_second)(random));
      while (is_running() && Clock::now() < next_time) {
        std::this_thread::sleep_until(std::min(next_time, get_deadline(0.05)));
      }
    }
  });
}

std::vector<WorkloadThread> list_unlocked_threads(const RecorderOptions& options) {
  using Random = std::mt19937_64;
  const uint64_t group_count = options.group_count;
  const bool is_writer = options.id < options.writer_count;
  const auto run_step = is_writer ? run_random_step : run_observer_step;
  std::vector<WorkloadThread> threads(
      options.thread_count,
      {options.steps_per_second / options.thread_count,
       [=](Client& client, Random& random) { run_step(client, random, group_count); }});
  threads.insert(threads.end(), is_writer ? 2 : 0,
                 {options.steps_per_second / 4, run_unsynced_step});
  for (uint32_t index = 0; index < options.watcher_count; ++index) {
    const auto watcher = std::make_shared<NameWatcher>();
    for (const double rate : NameWatcher::kPollsPerSecond) {
      threads.push_back({rate, [=](Client& client, Random& random) {
                           watcher->poll_name(client, random, group_count);
                         }});
    }
  }
  for (uint32_t index = 0; index < options.job_reader_count; ++index) {
    threads.push_back({options.steps_per_second,
                       std::bind_front(&JobWorker::read_job, std::make_shared<JobWorker>())});
    if (is_writer && index % 2 == 0) {
      threads.push_back({JobWorker::kMovesPerSecond,
                         std::bind_front(&JobWorker::move_job, std::make_shared<JobWorker>())});
    }
  }
  // A fault seldom hits a large listing unless a thread does nothing else.
  if (options.padding_count > 0) {
    constexpr double kListingsPerSecond = 50;
    threads.push_back(
        {kListingsPerSecond, [](Client& client, Random&) { client.list_tokens({}); }});
  }
  threads.push_back({is_writer ? TreeWatcher::kPollsPerSecond : options.steps_per_second / 4,
                     std::bind_front(&TreeWatcher::poll_path, std::make_shared<TreeWatcher>())});
  if (is_writer && options.id < kMaxRacingRecorderCount) {
    threads.push_back({threads.front().steps_per_second, [](Client& client, Random& random) {
                         run_racing_rename(client, random);
                         run_polled_burst(client);
                       }});
  }
  return threads;
}

// Takes file locks in a child process, and replaces one that the node has killed for a lost lock.
// Returns whether the last one has succeeded.
bool supervise_lock_holders(LogWriter& log, const RecorderOptions& options,
                            Clock::time_point end_time) {
  while (true) {
    const pid_t child = ::fork();
    if (child < 0) {
      return false;
    }
    if (child == 0) {
      ::prctl(PR_SET_PDEATHSIG, SIGKILL);
      const WorkloadThread thread{options.steps_per_second / 100, run_locked_step};
      run_threads(log, {thread, thread}, options.seed, end_time);
      ::_exit(0);
    }
    int wait_status = 0;
    while (::waitpid(child, &wait_status, WNOHANG) == 0) {
      if (is_stop_requested) {
        ::kill(child, SIGTERM);
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
    if (!WIFSIGNALED(wait_status) || WTERMSIG(wait_status) != SIGKILL) {
      return wait_status == 0;
    }
    log.append_record({.start = get_wall_time(), .duration_us = 0, .kind = Kind::kSeeHolderKill});
  }
}

Status run_session(LogWriter& log, const RecorderOptions& options, Clock::time_point end_time) {
  const pid_t child = ::fork();
  TRY(bench::check_call(child, "fork", "the recorder"));
  if (child == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    ::_exit(supervise_lock_holders(log, options, end_time) ? 0 : 1);
  }
  run_threads(log, list_unlocked_threads(options), options.seed, end_time);
  ::kill(child, SIGTERM);
  int wait_status = 0;
  TRY(bench::check_call(TEMP_FAILURE_RETRY(::waitpid(child, &wait_status, 0)), "waitpid",
                        "the recorder"));
  if (wait_status != 0) {
    return make_error(ECHILD,
                      fmt::format("the recorder's child ended with wait status {}", wait_status));
  }
  return {};
}

Error make_mount_timeout_error(const RecorderOptions& options) {
  return {ETIMEDOUT, fmt::format("{:?} did not show {} within {} s", options.mount, kReadyPath,
                                 options.mount_timeout_seconds)};
}

// Returns each name of the shared groups and each name that a delivery in the logs targeted.
Result<std::vector<std::pair<uint64_t, uint8_t>>> find_audited_names(
    const RecorderOptions& options) {
  std::set<std::pair<uint64_t, uint8_t>> names;
  for (uint64_t index = 0; index < options.group_count * kNamesPerGroup; ++index) {
    names.emplace(index / kNamesPerGroup, index % kNamesPerGroup);
  }
  std::vector<std::string> paths = options.audited_log_paths;
  paths.push_back(options.log_path);
  for (const std::string& path : paths) {
    const Log log = TRY(read_log(path));
    for (const Record& record : log.records) {
      if (record.kind == Kind::kDeliver || record.kind == Kind::kLink) {
        names.emplace(record.key, record.target);
      }
    }
  }
  return std::vector(names.begin(), names.end());
}

}  // namespace

Status run_recorder(const RecorderOptions& options) {
  const auto log = TRY(LogWriter::open(options.log_path, options.id, options.count));
  const std::string mount = std::filesystem::absolute(options.mount);
  install_stop_handler();
  if (options.id == 0 && !log->has_operations()) {
    TRY(change_directory(mount));
    TRY(create_layout(options.padding_count));
  }
  if (!start_session(*log, mount, get_deadline(options.mount_timeout_seconds))) {
    return tl::unexpected(make_mount_timeout_error(options));
  }
  const Clock::time_point end_time = get_deadline(options.duration_seconds);
  do {
    TRY(run_session(*log, options, end_time));
  } while (start_session(*log, mount, end_time));
  return {};
}

Status run_audit(const RecorderOptions& options) {
  const auto log = TRY(LogWriter::open(options.log_path, options.id, options.count));
  const auto names = TRY(find_audited_names(options));
  if (!start_session(*log, std::filesystem::absolute(options.mount),
                     get_deadline(options.mount_timeout_seconds))) {
    return tl::unexpected(make_mount_timeout_error(options));
  }
  std::atomic<bool> has_mount_failed = false;
  std::atomic<size_t> next_index = 0;
  run_clients(*log, options.thread_count, has_mount_failed, [&](Client& client, uint32_t) {
    for (size_t index = 0; (index = next_index++) < names.size();) {
      client.read_name(names[index].first, names[index].second);
    }
  });
  Client client(*log, has_mount_failed);
  std::vector<uint64_t> tokens(kTokenCount);
  std::iota(tokens.begin(), tokens.end(), 0);
  client.list_tokens(tokens);
  for (uint64_t index = 0; index < kPolledDirectoryCount; ++index) {
    client.stat_directory(kPolledKeyBase + index);
  }
  for (uint64_t key = 0; key < kRegisterCount; ++key) {
    client.get_register(key);
  }
  client.audit_directories();
  return has_mount_failed ? make_error(ENOTCONN, "the mount failed during the audit") : Status{};
}

}  // namespace tandemfs::history
