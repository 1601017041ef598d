#include "bench/verifier.h"

#include <fmt/format.h>

#include <unordered_map>

#include "bench/phase.h"
#include "bench/posix.h"

namespace tandemfs::bench {
namespace {

constexpr uint64_t kInvalidId = UINT64_MAX;

// The acknowledged deliveries to one name.
struct NameSummary {
  uint64_t acknowledged_count = 0;
  uint64_t last_acknowledged_id = 0;
};

class Verifier {
 public:
  Verifier(RunState& state, const std::vector<bool>& was_mount_lost,
           std::vector<size_t> live_mounts)
      : state_(state),
        workload_(state.workload),
        was_mount_lost_(was_mount_lost),
        live_mounts_(std::move(live_mounts)),
        started_count_(state.get_started_count()),
        is_mailbox_used_(workload_.get_mailbox_count()) {
    for (uint64_t id = 0; id < started_count_; ++id) {
      is_mailbox_used_[workload_.get_mailbox(id)] = true;
      acknowledged_count_ += state.deliveries[id].has_flag(Delivery::kAcknowledged) ? 1 : 0;
      if (workload_.is_raced(id)) {
        add_delivery(raced_names_[workload_.get_name_id(id)], id);
      }
    }
  }

  // Fails with ENOTCONN if a mount failed before it had verified its share.
  Status verify_all() {
    Counters& counters = state_.get_counters();
    counters.verified_count = 0;
    std::vector<std::atomic<uint64_t>> next_ids(state_.options.mounts.size());
    TRY(run_on_mounts(
        state_, live_mounts_, state_.options.threads_per_mount,
        [&](size_t mount_index, size_t) { verify_share(mount_index, next_ids[mount_index]); },
        create_progress_printer(state_, "verify", counters.verified_count,
                                counters.acknowledged_count)));
    if (std::ranges::any_of(live_mounts_,
                            [&](size_t index) { return state_.mounts[index].has_failed.load(); })) {
      return make_error(ENOTCONN, "a mount failed during verification");
    }
    if (counters.failure_count == 0 && counters.verified_count != acknowledged_count_) {
      return make_error(EIO, fmt::format("verified {} of {} acknowledged deliveries",
                                         counters.verified_count.load(), acknowledged_count_));
    }
    return distribute_items(state_, live_mounts_, "list tmp", workload_.get_mailbox_count(),
                            [&](size_t mount_index, uint64_t mailbox) {
                              return is_mailbox_used_[mailbox]
                                         ? verify_temporary_names(mount_index, mailbox)
                                         : Status{};
                            });
  }

 private:
  void add_delivery(NameSummary& summary, uint64_t id) const {
    if (state_.deliveries[id].has_flag(Delivery::kAcknowledged)) {
      ++summary.acknowledged_count;
      summary.last_acknowledged_id = id;
    }
  }

  NameSummary summarize_name(uint64_t name_id) const {
    if (workload_.is_raced(name_id)) {
      return raced_names_.at(name_id);
    }
    NameSummary summary;
    add_delivery(summary, name_id);
    return summary;
  }

  // Never the mount that delivered the message, unless it is the only one.
  size_t select_mount(uint64_t id) const {
    const size_t index = id % live_mounts_.size();
    return live_mounts_[index] != state_.deliveries[id].mount_index
               ? live_mounts_[index]
               : live_mounts_[(index + 1) % live_mounts_.size()];
  }

  void verify_share(size_t mount_index, std::atomic<uint64_t>& next_id) {
    constexpr uint64_t kBatchSize = 1024;
    Bytes buffer;
    for (uint64_t first = 0; (first = next_id.fetch_add(kBatchSize)) < started_count_;) {
      for (uint64_t id = first; id < std::min(first + kBatchSize, started_count_); ++id) {
        if (select_mount(id) == mount_index && workload_.get_name_id(id) == id &&
            !state_.mounts[mount_index].has_failed) {
          state_.report_status(mount_index, verify_name(mount_index, id, buffer));
        }
      }
    }
  }

  // Returns the id of the message at `path`, or nullopt if the name is absent.
  // A mismatch in the content is reported and yields kInvalidId.
  Result<std::optional<uint64_t>> read_message(size_t mount_index, uint64_t name_id,
                                               const std::string& path, Bytes& buffer) {
    const Result<ByteSpan> content = read_file(path, buffer);
    if (!content && content.error().code == ENOENT) {
      return std::nullopt;
    }
    return state_.verify_content(mount_index, name_id, path, TRY(content)).value_or(kInvalidId);
  }

  Status verify_name(size_t mount_index, uint64_t name_id, Bytes& buffer) {
    const Delivery& name = state_.deliveries[name_id];
    const NameSummary summary = summarize_name(name_id);
    const bool is_raced = workload_.is_raced(name_id);
    const bool is_consumed = name.has_flag(Delivery::kConsumed);
    const bool is_claimed = name.has_flag(Delivery::kClaimed);
    const std::string path = workload_.get_delivered_path(name_id);
    const auto delivered_id = TRY(read_message(mount_index, name_id, path, buffer));
    std::optional<uint64_t> claimed_id;
    if (is_claimed || is_consumed) {
      claimed_id =
          TRY(read_message(mount_index, name_id, workload_.get_claimed_path(name_id), buffer));
    }
    if (delivered_id == kInvalidId || claimed_id == kInvalidId) {
      return {};
    }
    const auto report = [&](Mismatch kind, std::string_view detail) {
      state_.report_mismatch(mount_index, kind, path, detail);
    };
    if (!delivered_id && !claimed_id && !is_claimed && !is_consumed &&
        summary.acknowledged_count > 0) {
      report(Mismatch::kMissing, "its delivery was acknowledged");
    } else if (!is_raced && delivered_id && claimed_id) {
      report(Mismatch::kDuplicate, "exists in both new and cur");
    } else if (!is_raced && is_consumed && (delivered_id || claimed_id) &&
               !was_mount_lost_[name.consumer_mount_index]) {
      report(Mismatch::kDuplicate, "exists after a consumer unlinked it");
    } else if (delivered_id && !is_claimed && !is_consumed &&
               is_superseded(*delivered_id, summary)) {
      report(Mismatch::kWrongMessage, fmt::format("holds message {}, which message {} replaced",
                                                  *delivered_id, summary.last_acknowledged_id));
    } else {
      state_.get_counters().verified_count += summary.acknowledged_count;
    }
    return {};
  }

  bool is_superseded(uint64_t id, const NameSummary& summary) const {
    const Delivery& delivery = state_.deliveries[id];
    return delivery.has_flag(Delivery::kAcknowledged) &&
           summary.last_acknowledged_id >= delivery.first_later_id;
  }

  bool may_leave_temporary_name(uint64_t id) const {
    const Delivery& delivery = state_.deliveries[id];
    return id < started_count_ && was_mount_lost_[delivery.mount_index] &&
           (workload_.get_options().deliver_by_link || !delivery.has_flag(Delivery::kAcknowledged));
  }

  Status verify_temporary_names(size_t mount_index, uint32_t mailbox) {
    const std::string path = workload_.get_mailbox_path(mailbox) + "/tmp";
    return list_directory(path, [&](std::string_view name) {
      const auto id = workload_.parse_name(name);
      if (id && !may_leave_temporary_name(std::min(*id, kMaxDeliveryCount - 1))) {
        state_.report_mismatch(mount_index, Mismatch::kTemporaryName,
                               fmt::format("{}/{}", path, name), "remains after its delivery");
      }
      return Status{};
    });
  }

  RunState& state_;
  const Workload& workload_;
  const std::vector<bool>& was_mount_lost_;
  const std::vector<size_t> live_mounts_;
  const uint64_t started_count_;
  uint64_t acknowledged_count_ = 0;
  std::vector<bool> is_mailbox_used_;
  std::unordered_map<uint64_t, NameSummary> raced_names_;
};

}  // namespace

std::vector<size_t> find_live_mounts(RunState& state) {
  std::vector<size_t> live_mounts;
  for (size_t index = 0; index < state.options.mounts.size(); ++index) {
    const Status status =
        File::open(state.options.mounts[index] + "/" + state.options.workload.directory, O_RDONLY)
            .map([](const File&) {});
    if (!state.options.tolerate_mount_failure) {
      state.report_status(index, status);
    }
    state.mounts[index].has_failed = !status;
    if (status) {
      live_mounts.push_back(index);
    }
  }
  return live_mounts;
}

Status verify_deliveries(RunState& state, const std::vector<bool>& was_mount_lost) {
  Status status;
  // Each repetition follows the failure of a mount.
  for (size_t attempt = 0; attempt <= state.options.mounts.size(); ++attempt) {
    std::vector<size_t> live_mounts = find_live_mounts(state);
    if (live_mounts.empty()) {
      return make_error(ENOTCONN, fmt::format("no mount shows the directory {:?}",
                                              state.options.workload.directory));
    }
    status = Verifier(state, was_mount_lost, std::move(live_mounts)).verify_all();
    if (status || !is_mount_failure(status.error().code)) {
      break;
    }
  }
  return status;
}

}  // namespace tandemfs::bench
