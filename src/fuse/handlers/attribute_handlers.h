#pragma once

// GETATTR, SETATTR, READLINK and STATFS.

#include "fuse/coherence/directory_attributes.h"
#include "fuse/handlers/moved_directories.h"
#include "fuse/names/listing_barrier.h"

namespace tandemfs {

class GetattrHandler {
 public:
  GetattrHandler(MountContext& context, MovedDirectories& moved_directories,
                 ListingBarrier& listing_barrier)
      : context_(context),
        moved_directories_(moved_directories),
        listing_barrier_(listing_barrier),
        directory_attributes_(context.file_system, context.check_detector) {}

  HandlerResult serve_getattr(Request& request);

 private:
  Task<Status> get_directory_attributes(Request& request, NodeId node);
  Task<Status> get_file_attributes(Request& request, NodeId node, bool has_handle);

  MountContext& context_;
  MovedDirectories& moved_directories_;
  ListingBarrier& listing_barrier_;
  DirectoryAttributes directory_attributes_;
};

Task<Status> set_attributes(MountContext& context, Request& request);
Task<Status> read_link(MountContext& context, Request& request);
Task<Status> get_statistics(MountContext& context, Request& request);

}  // namespace tandemfs
