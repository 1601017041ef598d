#pragma once

// The kernel looks up a rename's source and then its target, and decides EEXIST for
// RENAME_NOREPLACE from those two replies. If another node performs the same rename in between,
// the caller would get EEXIST where a local disk gives ENOENT.
//
// The detector recognizes a thread whose consecutive lookups find an inode with one link under two
// names. The adapter answers the second with ESTALE, on which the kernel restarts the system call.
// That is harmless for any call, but the kernel does it only once, so a thread gets no second
// ESTALE until its call has evidently ended.

#include <sys/types.h>

#include <array>
#include <string_view>

#include "fs/types.h"

namespace tandemfs {

class RenameRaceDetector {
 public:
  // Records a successful lookup. Returns whether it must be answered with ESTALE instead.
  bool record_found_name(pid_t thread_id, InodeId directory, std::string_view name,
                         const Attributes& attributes) {
    ThreadState& state = get_thread_state(thread_id);
    const size_t name_hash = std::hash<std::string_view>()(name) + directory.number;
    const bool has_one_name = attributes.id.is_directory || attributes.link_count == 1;
    const bool has_moved = state.inode == attributes.id && state.name_hash != name_hash;
    // Callers outside the daemon's PID namespace all have ID 0.
    if (has_moved && has_one_name && !state.is_restarted && thread_id != 0) {
      record_restart(thread_id);
      return true;
    }
    state.inode = attributes.id;
    state.name_hash = name_hash;
    state.failure_count = 0;
    return false;
  }

  void record_failed_lookup(pid_t thread_id) {
    ThreadState& state = get_thread_state(thread_id);
    // The kernel repeats a failed revalidation as a fresh lookup within the same call.
    if (++state.failure_count == 2) {
      state = {.thread_id = thread_id};
    }
  }

  void record_restart(pid_t thread_id) {
    get_thread_state(thread_id) = {.thread_id = thread_id, .is_restarted = true};
  }

  void record_other_request(pid_t thread_id) {
    get_thread_state(thread_id) = {.thread_id = thread_id};
  }

 private:
  struct ThreadState {
    pid_t thread_id = 0;
    bool is_restarted = false;
    uint8_t failure_count = 0;
    InodeId inode;
    size_t name_hash = 0;
  };

  ThreadState& get_thread_state(pid_t thread_id) {
    ThreadState& state = states_[static_cast<size_t>(thread_id) % states_.size()];
    if (state.thread_id != thread_id) {
      state = {.thread_id = thread_id};
    }
    return state;
  }

  std::array<ThreadState, 1024> states_;  // Direct-mapped by thread ID.
};

}  // namespace tandemfs
