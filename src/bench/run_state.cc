#include "bench/run_state.h"

#include <fmt/format.h>

#include "bench/message.h"
#include "bench/posix.h"

namespace tandemfs::bench {

void RunState::log_failure(size_t mount_index, std::string_view description) {
  constexpr uint64_t kMaxLoggedFailures = 20;
  if (get_counters().failure_count++ < kMaxLoggedFailures) {
    fmt::print(stderr, "bench: mount {:?}: {}\n", options.mounts[mount_index], description);
  }
}

bool RunState::report_status(size_t mount_index, const Status& status) {
  if (status) {
    return true;
  }
  const Error& error = status.error();
  if (is_mount_failure(error.code)) {
    const bool had_failed = mounts[mount_index].has_failed.exchange(true);
    if (options.tolerate_mount_failure) {
      if (!had_failed) {
        fmt::print(stderr, "bench: mount {:?} has failed; stopping its workers\n",
                   options.mounts[mount_index]);
      }
      return false;
    }
  }
  auto& errors = get_counters().errors_by_errno;
  ++errors[std::min<size_t>(error.code, errors.size() - 1)];
  log_failure(mount_index, error.to_string());
  return false;
}

void RunState::report_mismatch(size_t mount_index, Mismatch kind, std::string_view path,
                               std::string_view detail) {
  const auto index = static_cast<size_t>(kind);
  ++get_counters().mismatches[index];
  log_failure(mount_index, fmt::format("{} {:?}: {}", kMismatchNames[index], path, detail));
}

std::optional<uint64_t> RunState::verify_content(size_t mount_index, uint64_t name_id,
                                                 std::string_view path, ByteSpan content) {
  const Result<uint64_t> id = decode_message(options.workload.run_id, content);
  if (!id) {
    report_mismatch(mount_index, Mismatch::kCorrupt, path, id.error().message);
    return std::nullopt;
  }
  if (*id >= get_started_count() || workload.get_name_id(*id) != name_id ||
      deliveries[*id].has_flag(Delivery::kRejected)) {
    report_mismatch(mount_index, Mismatch::kWrongMessage, path,
                    fmt::format("message {} was not delivered to this name", *id));
    return std::nullopt;
  }
  return *id;
}

}  // namespace tandemfs::bench
