#pragma once

// Excludes the previous owner's host from a volume. Its lease stops its process, but not the writes
// that its kernel or its path to the array holds, nor a machine that was stopped with its clock.

#include "block/storage/owner_record.h"

namespace tandemfs {

// Succeeds once no write of the named host can reach the volume, queued ones included. The name is
// empty if the owner record is corrupt.
using HostFenceFunction = std::function<Status(const std::string& host_name)>;

// False only for a regular file on a filesystem that is known to be local.
bool is_shared_storage(const File& image);

// Fences the host in `owner` by preempting its reservation, or else by `fence_host`, which may be
// empty. Does nothing for a copy in a local file, which that host cannot reach. Blocks.
Status fence_previous_owner(File& image, const OwnerRecord& owner, const OwnerRecord& local,
                            const HostFenceFunction& fence_host);

}  // namespace tandemfs
