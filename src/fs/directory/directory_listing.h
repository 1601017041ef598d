#pragma once

#include "fs/node/session_supervisor.h"

namespace tandemfs {

// DirectoryListing states the guarantees, and directory_listing.cc the protocol.
std::unique_ptr<DirectoryListing> create_directory_listing(SessionSupervisor& supervisor,
                                                           InodeId directory);

}  // namespace tandemfs
