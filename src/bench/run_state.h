#pragma once

#include <array>
#include <atomic>

#include "base/result.h"
#include "bench/histogram.h"
#include "bench/options.h"
#include "bench/shared_array.h"
#include "bench/workload.h"

namespace tandemfs::bench {

inline constexpr size_t kMaxSmallBodyBytes = 65536;

inline constexpr uint64_t kMaxDeliveryCount = 1'000'000'000;
inline constexpr size_t kMaxMountCount = 4096;

// What the generator knows of one delivery.
struct Delivery {
  enum Flag : uint16_t {
    // The delivery's calls have ended. Without kAcknowledged or kRejected, its outcome is unknown.
    kFinished = 1,
    kAcknowledged = 2,
    // Its link failed with EEXIST, because the other racer held the name.
    kRejected = 4,
    // The remaining flags are set on the delivery whose id is the name id.
    kClaimed = 8,
    kConsumed = 16,
    kNameAcknowledged = 32,
  };

  bool has_flag(Flag flag) const { return (flags.load() & flag) != 0; }
  // Returns false if the flag was set already.
  bool set_flag(Flag flag) { return (flags.fetch_or(flag) & flag) == 0; }

  // Deliveries with this id or a higher one started after this one was acknowledged.
  uint32_t first_later_id;
  std::atomic<uint16_t> flags;
  uint16_t mount_index;
  uint16_t consumer_mount_index;
  std::atomic<uint16_t> host;  // In the names with this id. It is set before their first use.
};

enum class Step : size_t { kCreate, kWrite, kFsync, kClose, kRename, kFsyncDirectory, kPut };
inline constexpr std::array kStepNames = {"create", "write",           "fsync", "close",
                                          "rename", "fsync_directory", "put"};

enum class Mismatch : size_t { kMissing, kCorrupt, kWrongMessage, kDuplicate, kTemporaryName };
inline constexpr std::array kMismatchNames = {"missing", "corrupt", "wrong_message", "duplicate",
                                              "temporary_name"};

// In microseconds.
struct Latencies {
  void add_counts(Latencies& other) {
    delivery.add_counts(other.delivery);
    for (size_t step = 0; step < steps.size(); ++step) {
      steps[step].add_counts(other.steps[step]);
    }
  }

  Histogram delivery;
  std::array<Histogram, kStepNames.size()> steps;
};

struct alignas(64) MountState {
  std::atomic<bool> has_failed;
  std::atomic<uint64_t> next_schedule_index;
  std::atomic<int64_t> last_completion_ns;
  // The remaining members exclude the warm-up.
  std::atomic<int64_t> longest_stall_ns;
  std::atomic<int64_t> max_latency_ns;
  std::atomic<uint64_t> delivered_bytes;
  std::atomic<uint64_t> started_count;
  std::atomic<uint64_t> latency_total_ns;
  // Of the delivering threads.
  std::atomic<uint64_t> cpu_ns;
  std::atomic<uint64_t> run_queue_ns;
  std::array<std::atomic<uint64_t>, kStepNames.size()> step_total_ns;
  Latencies latencies;
  Histogram small_latency_us;  // Of the bodies up to kMaxSmallBodyBytes.
};

struct Counters {
  std::atomic<uint64_t> next_id;
  std::atomic<uint64_t> next_consumer_id;
  // Work items taken in the current preparation, verification or cleanup phase.
  std::atomic<uint64_t> next_item;
  std::atomic<uint64_t> finished_producer_count;
  std::atomic<bool> is_stop_requested;
  std::atomic<uint64_t> acknowledged_count;
  std::atomic<uint64_t> consumed_count;
  // Acknowledged names minus consumed names.
  std::atomic<int64_t> backlog;
  std::atomic<uint64_t> read_count;
  std::atomic<uint64_t> verified_count;
  // Errors plus mismatches.
  std::atomic<uint64_t> failure_count;
  std::array<std::atomic<uint64_t>, 256> errors_by_errno;
  std::array<std::atomic<uint64_t>, kMismatchNames.size()> mismatches;
};

// The state of one run. The counters and arrays are shared by all processes of the run.
class RunState {
 public:
  explicit RunState(const BenchOptions& run_options)
      : options(run_options), workload(run_options.workload, [this](uint64_t id) {
          return Workload::NameOrigin{deliveries[id].host, name_seconds[id]};
        }) {}

  Counters& get_counters() const { return counters_.front(); }
  uint64_t get_delivery_limit() const {
    return options.delivery_count != 0 ? options.delivery_count : kMaxDeliveryCount;
  }
  uint64_t get_started_count() const {
    return std::min(get_counters().next_id.load(), get_delivery_limit());
  }
  bool are_producers_finished() const {
    return get_counters().finished_producer_count ==
           options.mounts.size() * options.threads_per_mount;
  }

  // Counts a failed status as an error, unless it is a tolerated failure of the mount.
  // Returns status.has_value().
  bool report_status(size_t mount_index, const Status& status);
  void report_mismatch(size_t mount_index, Mismatch kind, std::string_view path,
                       std::string_view detail);

  // Returns the id of the message in `content`, which was read from a path of `name_id`.
  // Reports a mismatch unless it is whole and belongs to a started delivery to that name.
  std::optional<uint64_t> verify_content(size_t mount_index, uint64_t name_id,
                                         std::string_view path, std::span<const uint8_t> content);

  const BenchOptions options;
  const Workload workload;
  SharedArray<Delivery> deliveries{kMaxDeliveryCount};
  // The time in the names with each id. It is set before their first use.
  SharedArray<std::atomic<uint32_t>> name_seconds{kMaxDeliveryCount};
  SharedArray<MountState> mounts{kMaxMountCount};

 private:
  void log_failure(size_t mount_index, std::string_view description);

  SharedArray<Counters> counters_{1};
};

}  // namespace tandemfs::bench
