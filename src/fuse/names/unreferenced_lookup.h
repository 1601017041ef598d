#pragma once

#include "fs/node/file_system.h"

namespace tandemfs {

// A lookup for the adapter's own use: it checks no permission, and adds no reference.
inline Task<Result<Attributes>> look_up_unreferenced(FileSystem& file_system, InodeId directory,
                                                     std::string name) {
  const Credentials root_credentials;
  Result<Attributes> attributes = co_await file_system.lookup(root_credentials, directory, name);
  if (attributes) {
    file_system.drop_references(attributes->id, 1);
  }
  co_return attributes;
}

}  // namespace tandemfs
