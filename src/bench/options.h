#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

namespace tandemfs::bench {

enum class Layout : uint32_t { kHot, kSpread, kRace, kMaildirs };
enum class Method { kPosix, kPut };
enum class SizeDistribution : uint32_t { kFixed, kMixed, kMail };

// Everything that determines the path and the body of each delivery. Stored in a record file.
struct WorkloadOptions {
  bool has_many_mailboxes() const {
    return layout == Layout::kSpread || layout == Layout::kMaildirs;
  }

  uint64_t run_id = 0;
  uint64_t start_unix_seconds = 0;
  Layout layout = Layout::kHot;
  SizeDistribution sizes = SizeDistribution::kFixed;
  uint32_t fixed_size_bytes = 4096;
  uint32_t mailbox_count = 1000;
  uint32_t race_name_count = 16;
  double race_percent = 0;
  double zipf_exponent = 1;
  bool deliver_by_link = false;
  // Relative to each mount.
  std::string directory;
};

// Generators on several machines that produce one load together. See generator_group.h.
struct GroupOptions {
  // Returns how many of `total_count` items this generator takes.
  uint64_t get_share(uint64_t total_count) const { return (total_count + size - 1 - index) / size; }

  // Empty if there is no group.
  std::string name;
  uint32_t size = 1;
  uint32_t index = 0;
};

struct BenchOptions {
  // The mounts of a group are numbered through, in the order of its generators.
  uint16_t get_host(size_t mount_index) const {
    return mounts_per_host == 0 || workload.layout == Layout::kRace
               ? 0
               : 1 + (group.index * mounts.size() + mount_index) / mounts_per_host;
  }
  bool has_fixed_count() const { return delivery_count != 0 || mount_delivery_count != 0; }
  bool is_measured(size_t mount_index) const {
    return std::ranges::count(unmeasured_mounts, mounts[mount_index]) == 0;
  }

  WorkloadOptions workload;
  GroupOptions group;
  Method method = Method::kPosix;
  std::vector<std::string> mounts;
  // Some of `mounts`, whose deliveries are verified but not measured.
  std::vector<std::string> unmeasured_mounts;
  // Empty, or for each of `mounts` the CPU that runs its threads.
  std::vector<uint32_t> cpus;
  // Saves the address space switches between the mounts of one CPU. It is off because it is part
  // of a set-up: use it where one CPU runs the load of many nodes. See journal/address-spaces.md.
  bool has_process_per_cpu = false;
  uint32_t threads_per_mount = 4;
  uint32_t mounts_per_host = 0;  // 0: all names have one host name.
  uint32_t consumers_per_mount = 0;
  uint32_t readers_per_mount = 1;
  uint64_t prefill_count = 0;
  // Deliveries a second over all mounts; 0 selects the closed loop.
  double rate = 0;
  double duration_seconds = 10;
  double warmup_seconds = 0;
  double interval_seconds = 1;  // Of the timeline.
  // If not 0, replaces duration_seconds.
  uint64_t delivery_count = 0;
  // So does this: the deliveries that each mount starts after the warm-up.
  uint64_t mount_delivery_count = 0;
  bool reports_mounts = false;
  bool uses_directory_descriptors = false;
  bool skip_fsync = false;
  bool fsync_directory = false;
  bool consumers_rename = false;
  bool tolerate_mount_failure = false;
  bool cleanup = false;
  bool show_progress = true;
  std::string record_path;
  std::string verify_path;
};

}  // namespace tandemfs::bench
