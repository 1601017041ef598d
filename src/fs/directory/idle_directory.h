#pragma once

#include "fs/types.h"
#include "lock/lock_client.h"

namespace tandemfs {

// See FileSystem::is_directory_idle.
bool is_idle_directory(LockClient& locks, InodeId directory);

}  // namespace tandemfs
