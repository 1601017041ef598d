#pragma once

// GETATTR, SETATTR, READLINK and STATFS.

#include "fuse/coherence/directory_attributes.h"
#include "fuse/handlers/moved_directories.h"

namespace tandemfs {

class GetattrHandler {
 public:
  GetattrHandler(MountContext& context, MovedDirectories& moved_directories)
      : context_(context),
        moved_directories_(moved_directories),
        directory_attributes_(context.file_system) {}

  void start_getattr(fuse_req_t request, NodeId node, bool has_handle);

 private:
  Task<Status> get_attributes(fuse_req_t request, NodeId node, bool has_handle);

  MountContext& context_;
  MovedDirectories& moved_directories_;
  DirectoryAttributes directory_attributes_;
};

// Adds the callbacks other than GETATTR.
void add_attribute_operations(fuse_lowlevel_ops& operations);

}  // namespace tandemfs
