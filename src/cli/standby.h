#pragma once

// What a block server with a second host does before it serves.

#include "block/image_server.h"
#include "cli/settings.h"

namespace tandemfs {

// A management controller can take a minute to confirm that its machine is off.
inline constexpr Duration kHostFenceTimeout = std::chrono::minutes(5);

// Returns the first address of block_server that this host has, and on which it can listen.
Result<Endpoint> select_local_address(const ClusterConfig& config);

// Fails unless all of the volume's state is on a device that a second host can see.
Status require_shareable_volume(const Settings& settings, const std::filesystem::path& image_path);

// Returns true once this host owns the volume, and false on SIGINT or SIGTERM. Fails at once if it
// has no way to fence the other host. A signal that arrives during an acquisition stays with
// `loop`.
Result<bool> wait_as_standby(EventLoop& loop, const Settings& settings,
                             const BlockServerOptions& options);

}  // namespace tandemfs
