#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "bench/options.h"

namespace tandemfs::bench {

std::string format_host_name(uint64_t host);

// Derives the size and the paths of each delivery from its id, so that no process has to store or
// exchange them. Deliveries that race have one name id, which is the smallest of their ids.
// Paths are relative to a mount.
class Workload {
 public:
  // Who has made the names with an id, and when.
  struct NameOrigin {
    uint16_t host = 0;          // 0 for the default host.
    uint32_t unix_seconds = 0;  // 0 for the start of the run.
  };
  using OriginFunction = std::function<NameOrigin(uint64_t id)>;

  explicit Workload(WorkloadOptions options, OriginFunction get_origin = {});

  const WorkloadOptions& get_options() const { return options_; }
  uint32_t get_mailbox_count() const;
  size_t get_size_bytes(uint64_t id) const;
  bool is_raced(uint64_t id) const;
  uint64_t get_name_id(uint64_t id) const;
  uint32_t get_mailbox(uint64_t id) const;

  std::string get_mailbox_path(uint32_t mailbox) const;
  std::string get_temporary_path(uint64_t id) const;
  std::string get_delivered_path(uint64_t id) const;
  // Where a consumer that renames moves the message.
  std::string get_claimed_path(uint64_t id) const;
  // Returns the id in a file name of this run.
  std::optional<uint64_t> parse_name(std::string_view name) const;

 private:
  enum class Draw : uint64_t { kRace, kMailbox, kSizeRadius, kSizeAngle };

  // Uniform in (0, 1).
  double draw_uniform(Draw draw, uint64_t id) const;
  std::string format_path(std::string_view subdirectory, uint64_t id) const;

  WorkloadOptions options_;
  OriginFunction get_origin_;
  std::string run_text_;  // Between the time and the id of a name.
  std::vector<double> cumulative_mailbox_weights_;
};

}  // namespace tandemfs::bench
