#include "bench/producer.h"

#include <thread>

#include "base/thread_times.h"
#include "bench/message.h"
#include "library/tandemfs.h"

namespace tandemfs::bench {
namespace {

void raise_maximum(std::atomic<int64_t>& maximum, int64_t value) {
  int64_t current = maximum.load();
  while (current < value && !maximum.compare_exchange_weak(current, value)) {
  }
}

Result<File> open_parent(const std::string& path) {
  return File::open(path.substr(0, path.rfind('/') + 1), O_PATH);
}

class Producer {
 public:
  Producer(RunState& state, size_t mount_index, const Schedule& schedule)
      : state_(state),
        options_(state.options),
        mount_index_(mount_index),
        mount_(state.mounts[mount_index]),
        schedule_(schedule),
        is_measured_(state.options.is_measured(mount_index)) {}

  void run_deliveries() {
    Counters& counters = state_.get_counters();
    std::this_thread::sleep_until(schedule_.start);
    while (!mount_.has_failed && !counters.is_stop_requested &&
           counters.next_id < state_.get_delivery_limit()) {
      const Clock::time_point scheduled_time = take_scheduled_time();
      if (std::max(scheduled_time, Clock::now()) >= schedule_.end ||
          (options_.mount_delivery_count != 0 && scheduled_time >= schedule_.warmup_end &&
           mount_.started_count++ >= options_.mount_delivery_count)) {
        break;
      }
      std::this_thread::sleep_until(scheduled_time);
      const uint64_t id = counters.next_id++;
      if (id < state_.get_delivery_limit()) {
        run_delivery(id, scheduled_time);
      }
    }
    if (initial_times_) {
      const ThreadTimes times = read_thread_times();
      mount_.cpu_ns += (times.cpu_time - initial_times_->cpu_time).count();
      mount_.run_queue_ns += (times.run_queue_time - initial_times_->run_queue_time).count();
    }
  }

 private:
  struct Directories {
    File temporary;
    File delivered;
  };

  // In the open loop, evenly spaced start times are assigned to the mounts round-robin.
  Clock::time_point take_scheduled_time() {
    if (options_.rate == 0) {
      return Clock::now();
    }
    const uint64_t index = mount_.next_schedule_index++ * options_.mounts.size() + mount_index_;
    return schedule_.start +
           std::chrono::nanoseconds(std::llround(static_cast<double>(index) * 1e9 / options_.rate));
  }

  void run_delivery(uint64_t id, Clock::time_point scheduled_time) {
    Delivery& delivery = state_.deliveries[id];
    delivery.mount_index = mount_index_;
    for (const uint64_t name_id : {id, state_.workload.get_name_id(id)}) {
      uint16_t unset_host = 0;
      state_.deliveries[name_id].host.compare_exchange_strong(unset_host,
                                                              options_.get_host(mount_index_));
      uint32_t unset_seconds = 0;
      state_.name_seconds[name_id].compare_exchange_strong(unset_seconds, std::time(nullptr));
    }
    const ByteSpan body =
        encode_message(options_.workload.run_id, id, state_.workload.get_size_bytes(id), buffer_);
    const Clock::time_point start_time = Clock::now();
    step_end_time_ = start_time;
    if (state_.report_status(mount_index_, deliver_message(id, body))) {
      record_completion(scheduled_time, start_time, body.size());
    } else if (!mount_.has_failed) {
      const std::string temporary_path = state_.workload.get_temporary_path(id);
      state_.report_status(mount_index_, ignore_error(unlink_file(temporary_path), ENOENT));
    }
    delivery.flags |= Delivery::kFinished;
  }

  Status deliver_message(uint64_t id, ByteSpan body) {
    const std::string delivered_path = state_.workload.get_delivered_path(id);
    const Delivery::Flag outcome =
        TRY(options_.method == Method::kPut ? put_message(id, delivered_path, body)
                                            : write_message(id, delivered_path, body));
    if (options_.fsync_directory) {
      TRY(sync_directory(delivered_path.substr(0, delivered_path.rfind('/'))));
      finish_step(Step::kFsyncDirectory);
    }
    Counters& counters = state_.get_counters();
    state_.deliveries[id].first_later_id = counters.next_id;
    state_.deliveries[id].flags |= outcome;
    if (outcome == Delivery::kAcknowledged) {
      ++counters.acknowledged_count;
      Delivery& name = state_.deliveries[state_.workload.get_name_id(id)];
      counters.backlog += name.set_flag(Delivery::kNameAcknowledged) ? 1 : 0;
    }
    return {};
  }

  Result<Delivery::Flag> write_message(uint64_t id, const std::string& delivered_path,
                                       ByteSpan body) {
    const std::string temporary_path = state_.workload.get_temporary_path(id);
    if (options_.uses_directory_descriptors && !directories_) {
      File temporary = TRY(open_parent(temporary_path));
      File delivered = TRY(open_parent(delivered_path));
      directories_.emplace(Directories{std::move(temporary), std::move(delivered)});
    }
    constexpr int kFlags = O_WRONLY | O_CREAT | O_EXCL;
    File file = TRY(directories_ ? File::open_in(directories_->temporary, temporary_path, kFlags)
                                 : File::open(temporary_path, kFlags));
    finish_step(Step::kCreate);
    TRY(file.write_all(body));
    finish_step(Step::kWrite);
    if (!options_.skip_fsync) {
      TRY(file.sync());
      finish_step(Step::kFsync);
    }
    TRY(file.close());
    finish_step(Step::kClose);
    Result<Delivery::Flag> outcome = Delivery::kAcknowledged;
    if (options_.workload.deliver_by_link) {
      outcome = TRY(convert_to_outcome(id, link_file(temporary_path, delivered_path)));
      TRY(unlink_file(temporary_path));
    } else if (directories_) {
      TRY(rename_between(directories_->temporary, temporary_path, directories_->delivered,
                         delivered_path));
    } else {
      TRY(rename_file(temporary_path, delivered_path));
    }
    finish_step(Step::kRename);
    return outcome;
  }

  // A layout with one mailbox keeps its channel open.
  Result<Delivery::Flag> put_message(uint64_t id, const std::string& delivered_path,
                                     ByteSpan body) {
    constexpr mode_t kMode = 0600;  // As of mail.
    const char* const name = &delivered_path[delivered_path.rfind('/') + 1];
    const unsigned flags = options_.workload.deliver_by_link ? TANDEMFS_NOREPLACE : 0;
    Status status;
    if (channel_) {
      status = check_call(
          tandemfs_channel_put(channel_.get(), name, body.data(), body.size(), kMode, flags),
          "tandemfs_channel_put", delivered_path);
    } else {
      const File directory = TRY(open_parent(delivered_path));
      status = check_call(
          tandemfs_put(directory.get_descriptor(), name, body.data(), body.size(), kMode, flags),
          "tandemfs_put", delivered_path);
      if (!options_.workload.has_many_mailboxes()) {
        channel_.reset(tandemfs_open_channel(directory.get_descriptor()));
      }
    }
    finish_step(Step::kPut);
    return convert_to_outcome(id, status);
  }

  Result<Delivery::Flag> convert_to_outcome(uint64_t id, const Status& status) const {
    const bool may_lose_race = options_.workload.deliver_by_link && state_.workload.is_raced(id);
    TRY(may_lose_race ? ignore_error(status, EEXIST) : status);
    return status ? Delivery::kAcknowledged : Delivery::kRejected;
  }

  void finish_step(Step step) {
    const Clock::time_point now = Clock::now();
    step_durations_[static_cast<size_t>(step)] = now - std::exchange(step_end_time_, now);
  }

  void record_completion(Clock::time_point scheduled_time, Clock::time_point start_time,
                         size_t size_bytes) {
    if (!is_measured_) {
      return;
    }
    const int64_t now_ns = step_end_time_.time_since_epoch().count();
    const int64_t previous_ns = mount_.last_completion_ns.exchange(now_ns);
    if (step_end_time_ < schedule_.warmup_end) {
      return;
    }
    const int64_t latency_ns = (step_end_time_ - scheduled_time).count();
    if (!initial_times_) {
      initial_times_ = read_thread_times();
    }
    mount_.latency_total_ns += latency_ns;
    mount_.latencies.delivery.record_value(latency_ns / 1000);
    if (size_bytes <= kMaxSmallBodyBytes) {
      mount_.small_latency_us.record_value(latency_ns / 1000);
    }
    raise_maximum(mount_.max_latency_ns, latency_ns);
    raise_maximum(mount_.longest_stall_ns,
                  now_ns - std::max<int64_t>(previous_ns, start_time.time_since_epoch().count()));
    mount_.delivered_bytes += size_bytes;
    for (size_t step = 0; step < step_durations_.size(); ++step) {
      if (const int64_t step_ns = step_durations_[step].count(); step_ns > 0) {
        mount_.step_total_ns[step] += step_ns;
        mount_.latencies.steps[step].record_value(step_ns / 1000);
      }
    }
  }

  RunState& state_;
  const BenchOptions& options_;
  const size_t mount_index_;
  MountState& mount_;
  const Schedule schedule_;
  const bool is_measured_;
  Bytes buffer_;
  std::optional<Directories> directories_;  // With uses_directory_descriptors.
  std::unique_ptr<tandemfs_channel, void (*)(tandemfs_channel*)> channel_{nullptr,
                                                                          tandemfs_close_channel};
  std::optional<ThreadTimes> initial_times_;  // At the end of the first measured delivery.
  Clock::time_point step_end_time_;
  std::array<std::chrono::nanoseconds, kStepNames.size()> step_durations_{};
};

}  // namespace

void run_producer(RunState& state, size_t mount_index, const Schedule& schedule) {
  Producer(state, mount_index, schedule).run_deliveries();
  ++state.get_counters().finished_producer_count;
}

}  // namespace tandemfs::bench
