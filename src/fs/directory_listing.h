#pragma once

#include "fs/session_supervisor.h"

namespace tandemfs {

std::unique_ptr<DirectoryListing> create_directory_listing(SessionSupervisor& supervisor,
                                                           InodeId directory);

}  // namespace tandemfs
