#pragma once

// What the node remembers of a thread's system call from one request to the next. It has no
// pointers, because the next process inherits it (restart/call_table.h). Add any further state that
// a later reply relies on here.
//
// A system call that sends only lookups has no visible end, so the lookups may belong to earlier
// calls.

#include <boost/static_string.hpp>
#include <climits>

#include "fuse/nodes/node_table.h"
#include "fuse/process/coarse_clock.h"

namespace tandemfs {

struct CallState {
  struct Lookup {
    NodeId parent = 0;
    boost::static_string<NAME_MAX + 1> name;  // A longer one is truncated, and stays too long.
    NodeId node = 0;                          // 0 if the lookup failed.
    InodeId inode;
    uint32_t mode = 0;
    int64_t change_time_ns = 0;
    uint64_t number = 0;  // Its position among the mount's lookups.

    EntryName get_entry_name() const { return {parent, {name.data(), name.size()}}; }
    void set_entry_name(EntryName entry) {
      parent = entry.parent;
      const std::string_view prefix = entry.name.substr(0, name.capacity());
      name.assign(prefix.data(), prefix.size());
    }
  };

  // See handlers/restarted_create.h. The call can end without a further request, so this may be of
  // an earlier call.
  struct RestartedCreate {
    uint32_t mode = 0;           // Of the CREATE. Is 0 unless one has been restarted.
    uint64_t register_hash = 0;  // Of /proc/TID/syscall.
    // Otherwise a later call with equal registers can have another mode, so that `mode` applies
    // only to the CREATE's entry, and only until `expiry`.
    bool is_mode_in_registers = false;
    size_t entry_hash = 0;
    Instant expiry;
    // The thread's latest GETATTR was the permission check for a creation.
    bool is_creation_checked = false;
    // Of the directory's inode before that check, and whether it then permitted the creation.
    int64_t directory_change_time_ns = 0;
    bool was_permitted = false;
    std::optional<InodeId> inode;  // That the thread's latest LOOKUP has created. Referenced.
  };

  // See names/deferred_lookup_error.h.
  struct DeferredError {
    NodeId directory = 0;
    int code = 0;
    // A thread that is killed sends no GETATTR, and a later one can reuse its ID.
    uint64_t thread_start_ticks = 0;
  };

  Lookup current;
  Lookup previous;
  NodeId second_previous_node = 0;
  NodeId repeated_node = 0;           // The earlier reply, if is_repeated.
  NodeId checked_directory = 0;       // Of the latest permission check since `current`, or 0.
  bool is_repeated = false;           // `current` has been requested twice in a row.
  bool is_rename_target = false;      // `current` is, and `previous` is the source.
  bool has_unknown_previous = false;  // No permission check has preceded `current`.
  bool is_restarted = false;
  bool may_restart = true;
  bool has_symbolic_link = false;
  // ESTALE has only failed a revalidation, so the fresh lookup that follows needs it again.
  bool is_restart_pending = false;
  // Of the thread's latest request, and of the one before that.
  CoarseClock::time_point request_time;
  CoarseClock::time_point previous_request_time;
  // The earliest use of the source, if `current` is a target.
  CoarseClock::time_point source_time;
  // The source and the target's parent of a rename that was restarted for their ancestry.
  NodeId restarted_source = 0;
  NodeId restarted_parent = 0;
  // Where the target's path starts, of a rename that may have been restarted at its source.
  NodeId restarted_directory = 0;
  RestartedCreate restarted_create;
  DeferredError deferred_error;  // Of the thread's next GETATTR.
};

}  // namespace tandemfs
