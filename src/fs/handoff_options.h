#pragma once

namespace tandemfs {

// Each flag turns off one technique for moving locks between nodes, so that its effect can be
// measured alone. Set one only for a measurement. All give the same results; what each costs is in
// journal/hot-directories.md, listings.md and whole-workloads.md.
struct HandoffOptions {
  bool disables_contention_split = false;
  bool disables_exclusive_grant = false;
  bool disables_flushless_handoff = false;
  bool disables_orphan_batching = false;
  bool disables_prefetch = false;
  bool disables_prompt_return = false;
  bool disables_snapshot_listing = false;
  bool disables_value_block = false;
};

}  // namespace tandemfs
