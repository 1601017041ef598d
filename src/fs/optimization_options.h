#pragma once

namespace tandemfs {

// Each flag turns off one optimization, so that its effect can be measured alone. Set one only for
// a measurement. All give the same results; what each costs is in journal/delivery-cost.md,
// directory-cache.md, hot-directories.md, listings.md, one-name.md, time-slices.md and
// whole-workloads.md.
struct OptimizationOptions {
  bool disables_contention_split = false;
  bool disables_cpu_placement = false;
  bool disables_deferred_return = false;
  bool disables_directory_cache = false;
  bool disables_early_create_reply = false;
  bool disables_listing_pacing = false;
  bool disables_orphan_batching = false;
  bool disables_prefetch = false;
  bool disables_rename_prediction = false;
  bool disables_server_priority = false;
  bool disables_rename_coalescing = false;
  bool disables_snapshot_listing = false;
  bool disables_spare_cpu_polling = false;
  bool disables_time_slices = false;
};

}  // namespace tandemfs
