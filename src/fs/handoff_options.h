#pragma once

namespace tandemfs {

// Each flag turns off one technique for moving locks between nodes, so that its effect can be
// measured alone. All give the same results, and none is faster when set on the workloads of
// journal/hot-directories.md, which has the figures.
struct HandoffOptions {
  bool disables_contention_split = false;
  bool disables_exclusive_grant = false;
  bool disables_flushless_handoff = false;
  bool disables_prompt_return = false;
  bool disables_value_block = false;
};

}  // namespace tandemfs
