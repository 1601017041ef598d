#pragma once

// LOOKUP.

#include "fuse/handlers/moved_directories.h"

namespace tandemfs {

class LookupHandler {
 public:
  LookupHandler(MountContext& context, MovedDirectories& moved_directories)
      : context_(context), moved_directories_(moved_directories) {}

  Task<Status> serve_lookup(Request& request);

 private:
  // These two reply if and only if they succeed, and the second then takes over the reference that
  // came with `attributes`.
  Task<Status> look_up_entry(Request& request, Credentials& caller, EntryName entry,
                             NodeTable::Clock::time_point start_time);
  Task<Status> reply_to_lookup(Request& request, EntryName entry, const Attributes& attributes,
                               NodeTable::Clock::time_point start_time);

  MountContext& context_;
  MovedDirectories& moved_directories_;
};

}  // namespace tandemfs
