// Consumers follow the deliveries in id order, as a notified mail reader would, and list the
// mailbox of each one that is still unclaimed. They divide the listed names through the shared
// kClaimed flag, so every call on an unraced name must succeed.

#include "bench/consumer.h"

#include <thread>

#include "bench/posix.h"

namespace tandemfs::bench {
namespace {

constexpr std::chrono::milliseconds kPollInterval{5};

class Consumer {
 public:
  Consumer(RunState& state, size_t mount_index) : state_(state), mount_index_(mount_index) {}

  void consume_deliveries() {
    while (!state_.mounts[mount_index_].has_failed) {
      const uint64_t id = state_.get_counters().next_consumer_id++;
      if (!wait_for_delivery(id)) {
        return;
      }
      if (state_.deliveries[id].has_flag(Delivery::kAcknowledged) && !is_claimed(id)) {
        state_.report_status(mount_index_, consume_mailbox(id));
      }
    }
  }

 private:
  bool is_claimed(uint64_t id) const {
    return state_.deliveries[state_.workload.get_name_id(id)].has_flag(Delivery::kClaimed);
  }

  // Returns false if delivery `id` will never start.
  bool wait_for_delivery(uint64_t id) const {
    while (id < state_.get_delivery_limit()) {
      const bool are_producers_finished = state_.are_producers_finished();
      if (state_.deliveries[id].has_flag(Delivery::kFinished)) {
        return true;
      }
      if (are_producers_finished) {
        break;
      }
      std::this_thread::sleep_for(kPollInterval);
    }
    return false;
  }

  Status consume_mailbox(uint64_t acknowledged_id) {
    const Workload& workload = state_.workload;
    TRY(list_directory(workload.get_mailbox_path(workload.get_mailbox(acknowledged_id)) + "/new",
                       [&](std::string_view name) {
                         const auto name_id = workload.parse_name(name);
                         return name_id && *name_id < state_.get_started_count()
                                    ? claim_message(*name_id)
                                    : Status{};
                       }));
    if (!workload.is_raced(acknowledged_id) && !is_claimed(acknowledged_id)) {
      state_.report_mismatch(mount_index_, Mismatch::kMissing,
                             workload.get_delivered_path(acknowledged_id),
                             "absent from a listing that started after its delivery");
    }
    return {};
  }

  Status claim_message(uint64_t name_id) {
    Delivery& delivery = state_.deliveries[name_id];
    if (!delivery.set_flag(Delivery::kClaimed)) {
      return {};
    }
    delivery.consumer_mount_index = mount_index_;
    if (!state_.workload.is_raced(name_id)) {
      return consume_message(name_id);
    }
    // The other racer can create the name again, and an older listing can still show it.
    TRY(ignore_error(consume_message(name_id), ENOENT));
    delivery.flags &= ~Delivery::kClaimed;
    return {};
  }

  Status consume_message(uint64_t name_id) {
    std::string path = state_.workload.get_delivered_path(name_id);
    if (state_.options.consumers_rename) {
      const std::string source = std::exchange(path, state_.workload.get_claimed_path(name_id));
      TRY(rename_file(source, path));
    }
    state_.verify_content(mount_index_, name_id, path, TRY(read_file(path, buffer_)));
    TRY(unlink_file(path));
    state_.get_counters().backlog -=
        state_.deliveries[name_id].set_flag(Delivery::kConsumed) ? 1 : 0;
    ++state_.get_counters().consumed_count;
    return {};
  }

  RunState& state_;
  const size_t mount_index_;
  Bytes buffer_;
};

}  // namespace

void run_consumer(RunState& state, size_t mount_index) {
  Consumer(state, mount_index).consume_deliveries();
}

void run_reader(RunState& state, size_t mount_index) {
  Bytes buffer;
  for (uint64_t index = mount_index;
       !state.are_producers_finished() && !state.mounts[mount_index].has_failed; ++index) {
    const uint64_t name_id = index % state.options.workload.race_name_count;
    if (!state.deliveries[name_id].has_flag(Delivery::kAcknowledged)) {
      std::this_thread::sleep_for(kPollInterval);
      continue;
    }
    const std::string path = state.workload.get_delivered_path(name_id);
    state.report_status(mount_index, read_file(path, buffer).map([&](ByteSpan content) {
      state.verify_content(mount_index, name_id, path, content);
      ++state.get_counters().read_count;
    }));
  }
}

}  // namespace tandemfs::bench
